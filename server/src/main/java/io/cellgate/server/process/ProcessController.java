package io.cellgate.server.process;

import io.cellgate.core.error.CheckedFiles;
import io.cellgate.node.Replica;
import io.cellgate.replication.EntryId;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.AdminReply;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ProcessAddress;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.Faults;
import io.cellgate.server.config.Json;
import io.cellgate.server.config.Placement;
import io.cellgate.transport.netty.Credentials;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.NettyNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes admin requests and injected faults on a {@link Server}. Its methods block, so they run
 * off the event loop.
 */
final class ProcessController {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessController.class);

  private final ProcessContext context;
  private final NettyEventLoop loop;
  private final Server server;
  private final Map<NettyEventLoop, NettyNetwork> networks;
  private final Path drainMarker;
  private final Path receivedFaultsFile;
  private volatile boolean draining;
  private Faults faultsInFile = Faults.NONE;

  /**
   * @param networks all networks of the process, by loop
   */
  ProcessController(
      ProcessContext context,
      NettyEventLoop loop,
      Server server,
      Map<NettyEventLoop, NettyNetwork> networks) {
    this.context = context;
    this.loop = loop;
    this.server = server;
    this.networks = networks;
    this.drainMarker = context.directory().getPath().resolve("draining");
    this.receivedFaultsFile = context.directory().getPath().resolve("faults.json");
    if (CheckedFiles.isPresent(drainMarker)) {
      setDraining(true);
    }
    reloadFaults();
    if (context.config().getSettings().allowFaults() && !sharesFaultsFile()) {
      Faults received = Json.readFileUnlessCorrupted(receivedFaultsFile, Faults.class);
      if (received != null) {
        applyFaults(received);
      }
    }
  }

  ProcessStatus getStatus() {
    return new ProcessStatus(
        ProcessHandle.current().pid(),
        ResourceUsage.getCpuNanos(),
        ResourceUsage.getResidentBytes(),
        ResourceUsage.getHeapAfterGcBytes(),
        ResourceUsage.getThreadCount(),
        draining,
        context.addresses().getReplacements(),
        context.counters().getValues(),
        server.readStatus(loop));
  }

  AdminReply executeRequest(String peerId, AdminRequest request) {
    if (!(request instanceof AdminRequest.GetStatus)) {
      if (!peerId.equals(Credentials.OPERATOR_ID)) {
        throw new CommandException("only the operator may change a process");
      }
      LOGGER.info("Executing the operator's request {}", request);
    }
    switch (request) {
      case AdminRequest.GetStatus _ -> {}
      case AdminRequest.SetFaults(Faults faults) -> receiveFaults(faults);
      case AdminRequest.SetDraining(boolean newDraining) -> setDraining(newDraining);
      case AdminRequest.SetAddress(ProcessAddress address) -> replacePeer(address);
      case AdminRequest.TransferPrimary(int shard, int replicaIndex) -> {
        Objects.checkIndex(replicaIndex, Placement.REPLICA_COUNT);
        executeOnReplicas(Set.of(shard), replica -> replica.transferPrimary(replicaIndex));
      }
      case AdminRequest.AcceptDataLoss(Map<Integer, EntryId> newestLastByShard) ->
          newestLastByShard.forEach((shard, last) ->
              executeOnReplicas(Set.of(shard), replica -> replica.acceptDataLoss(last)));
    }
    return new AdminReply(getStatus(), "");
  }

  /** Applies the faults file if it has changed. A paused process misses the request itself. */
  synchronized void reloadFaults() {
    if (context.config().getSettings().allowFaults()) {
      Faults faults = Faults.read(context.config());
      if (!faults.equals(faultsInFile)) {
        faultsInFile = faults;
        applyFaults(faults);
      }
    }
  }

  private void receiveFaults(Faults faults) {
    applyFaults(faults);
    if (faults.equals(Faults.NONE) || sharesFaultsFile()) {
      DurableFiles.deleteTree(receivedFaultsFile);
    } else {
      DurableFiles.writeFile(receivedFaultsFile, Json.formatIndented(faults));
    }
  }

  /** The operator writes that file beside its own topology file, which a deployed host lacks. */
  private boolean sharesFaultsFile() {
    return Files.exists(Faults.getFile(context.config()));
  }

  private synchronized void applyFaults(Faults faults) {
    if (!context.config().getSettings().allowFaults()) {
      throw new CommandException("allow_faults is false in this process's topology file");
    }
    faultsInFile = Faults.read(context.config());
    context.credentials().links().setPartitionedSites(faults.partitionedSites());
    long lagNanos = faults.lagNanosById().getOrDefault(context.process().id(), 0L);
    loop.execute(() -> server.setLag(lagNanos, faults.lagNanosById()));
    if (server instanceof NodeServer node) {
      long syncDelayNanos = faults.syncDelayNanosById().getOrDefault(context.process().id(), 0L);
      node.logDisk().setSyncDelay(syncDelayNanos);
    }
  }

  private void setDraining(boolean newDraining) {
    if (newDraining) {
      DurableFiles.writeFile(drainMarker, "");
    } else {
      DurableFiles.deleteTree(drainMarker);
    }
    draining = newDraining;
    loop.execute(() -> server.setDraining(newDraining));
  }

  private void replacePeer(ProcessAddress address) {
    if (address.id().equals(context.process().id())) {
      throw new CommandException("a running process cannot be replaced");
    }
    context.addresses().replacePeer(address);
    networks.forEach(
        (networkLoop, network) -> networkLoop.execute(network::closeOutdatedConnections));
  }

  private void executeOnReplicas(Set<Integer> shards, Consumer<Replica> action) {
    if (!(server instanceof NodeServer node)) {
      throw new CommandException("this request is for nodes only");
    }
    loop.execute(() -> node.findReplicas(shards).forEach(action));
  }
}
