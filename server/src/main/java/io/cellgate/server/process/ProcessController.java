package io.cellgate.server.process;

import io.cellgate.core.error.CheckedFiles;
import io.cellgate.node.Replica;
import io.cellgate.replication.EntryId;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.AdminReply;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.PlacementReport;
import io.cellgate.server.admin.ProcessAddress;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.admin.ResizeLock;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.Faults;
import io.cellgate.server.config.Json;
import io.cellgate.server.config.Placement;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.transport.netty.ClusterGeneration;
import io.cellgate.transport.netty.Credentials;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.NettyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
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
  private final PlacementAgent agent;

  private final ResizeLock.Grant resizeGrant = new ResizeLock.Grant(System::nanoTime);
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
      PlacementAgent agent,
      Map<NettyEventLoop, NettyNetwork> networks) {
    this.context = context;
    this.loop = loop;
    this.server = server;
    this.agent = agent;
    this.networks = networks;
    context
        .addresses()
        .setChangeListener(() ->
            networks.forEach(
                (networkLoop, network) -> networkLoop.execute(network::closeOutdatedConnections)));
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
        context.generations().getState(),
        context.credentials().version().getState(),
        context.counters().getValues(),
        server.readStatus(loop));
  }

  AdminReply executeRequest(String peerId, AdminRequest request) {
    if (context.getCurrentConfig().getState(peerId) == PlacementMap.State.REMOVED) {
      return answerRemovedPeer(peerId, request);
    }
    if (!(request instanceof AdminRequest.FromAnyMember)) {
      if (!peerId.equals(Credentials.OPERATOR_ID)) {
        throw new CommandException("only the operator may change a process");
      }
      LOGGER.info("Executing the operator's request {}", request);
    }
    if (request instanceof AdminRequest.UnderLock underLock) {
      resizeGrant.requireLastOwner(underLock);
    }
    switch (request) {
      case AdminRequest.GetStatus _ -> {}
      case AdminRequest.ConfirmCatalog(long generation, long position) -> {
        if (!(server instanceof RouterServer router
            && router.sqlServer().requestCatalog(generation, position))) {
          throw new CommandException("this process lacks catalog generation " + generation);
        }
      }
      case AdminRequest.ReadActivity read -> {
        if (!(server instanceof RouterServer router)) {
          throw new CommandException("only a router has connections and statements");
        }
        return new AdminReply(
            null, "", 0, null, null, router.sqlServer().readActivity(read.tables()));
      }
      case AdminRequest.SyncPlacement sync -> {
        if (!peerId.equals(Credentials.OPERATOR_ID) && !peerId.equals(context.process().id())) {
          agent.recordSync();
        }
        return createPlacementReply(syncPlacement(sync));
      }
      case AdminRequest.StartMoves(List<PlacementMap.Shard> proposals) -> {
        requireNode().placement().startMoves(proposals);
        return createPlacementReply(null);
      }
      case AdminRequest.DeleteReplicas deletion -> {
        requireNode().placement().permitDeletion(deletion.ids());
        requireNode().placement().stopConflicting(deletion.conflictingIds());
        return createPlacementReply(null);
      }
      case AdminRequest.CompareHistories(List<PlacementReport.History> histories) -> {
        return new AdminReply(
            null,
            "",
            context.placement().getView().getDigest(),
            null,
            requireNode().placement().compareHistories(histories),
            null);
      }
      case AdminRequest.SetResizeLock lock -> resizeGrant.executeRequest(lock);
      case AdminRequest.Repair _ -> agent.requestRepair();
      case AdminRequest.SetFaults(Faults faults) -> receiveFaults(faults);
      case AdminRequest.SetDraining(boolean newDraining) -> setDraining(newDraining);
      case AdminRequest.SetAddress(ProcessAddress address, _) -> replacePeer(address);
      case AdminRequest.TransferPrimary(int shard, int replicaIndex) -> {
        Objects.checkIndex(replicaIndex, Placement.REPLICA_COUNT);
        executeOnReplicas(Set.of(shard), replica -> replica.transferPrimary(replicaIndex));
      }
      case AdminRequest.PrepareGeneration(ClusterGeneration parent, ClusterGeneration child, _) -> {
        context.generations().prepareGeneration(parent, child);
        closeFencedConnections();
      }
      case AdminRequest.ActivateGeneration(ClusterGeneration generation, _) -> {
        context.generations().activateGeneration(generation);
        closeFencedConnections();
      }
      case AdminRequest.RaiseVersions(int required, int active) -> raiseVersions(required, active);
      case AdminRequest.DiscardCommitVotes _ -> {
        if (server instanceof NodeServer node) {
          runAndWait(loop, node.node()::discardCommitVotes);
        }
      }
      case AdminRequest.AcceptDataLoss acceptance -> acceptDataLoss(acceptance);
    }
    return new AdminReply(getStatus(), "", context.placement().getView().getDigest(), null);
  }

  private void acceptDataLoss(AdminRequest.AcceptDataLoss request) {
    request
        .newestLastByShard()
        .forEach((shard, last) -> {
          EntryId completeLast = request.completeLastByShard().getOrDefault(shard, last);
          executeOnReplicas(
              Set.of(shard),
              replica -> {
                replica.abandonGapAbove(completeLast, last.position());
                replica.acceptDataLoss(last, request.minRecoveryEpoch());
              });
        });
  }

  /** A removed process can only read the placement, from which it learns that it must stop. */
  private AdminReply answerRemovedPeer(String peerId, AdminRequest request) {
    if (request instanceof AdminRequest.SyncPlacement sync) {
      return createPlacementReply(
          syncPlacement(new AdminRequest.SyncPlacement(PlacementMap.EMPTY, sync.digest(), null)));
    }
    throw new CommandException("'" + peerId + "' was removed from the cluster");
  }

  private AdminReply createPlacementReply(@Nullable PlacementReport report) {
    return new AdminReply(null, "", context.placement().getView().getDigest(), report);
  }

  private PlacementReport syncPlacement(AdminRequest.SyncPlacement request) {
    context.placement().getView().merge(request.updates());
    if (server instanceof NodeServer node) {
      NodePlacement.Survey survey = node.placement().surveyReplicas();
      return node.placement()
          .createReport(
              survey, findMapUnless(request.digest()), context.placement().tryStore(), draining);
    }
    return new PlacementReport(
        findMapUnless(request.digest()),
        context.placement().tryStore(),
        false,
        false,
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of());
  }

  private @Nullable PlacementMap findMapUnless(long digest) {
    PlacementMap map = context.getCurrentConfig().getPlacementMap();
    return map.computeDigest() == digest ? null : map;
  }

  /** Runs about once a second. */
  void runChecks() {
    try {
      reloadFaults();
    } catch (CommandException e) {
      LOGGER.warn("Keeping the previous faults: {}", e.getMessage());
    }
    agent.runChecks();
  }

  /** Applies the faults file if it has changed. A paused process misses the request itself. */
  private synchronized void reloadFaults() {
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
    context.credentials().links().setBlockedLinks(faults.blockedLinks());
    long lagNanos = faults.lagNanosById().getOrDefault(context.process().id(), 0L);
    loop.execute(() -> server.setLag(lagNanos, faults.lagNanosById()));
    if (server instanceof NodeServer node) {
      long diskDelayNanos = faults.syncDelayNanosById().getOrDefault(context.process().id(), 0L);
      node.slowDisk().setDelay(diskDelayNanos);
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
  }

  private void raiseVersions(int required, int active) {
    try {
      context.credentials().version().raiseVersions(required, active);
    } catch (IOException | IllegalArgumentException e) {
      throw new CommandException("cannot raise the cluster version: " + e.getMessage(), e);
    }
    closeFencedConnections();
  }

  private void closeFencedConnections() {
    networks.forEach(
        (networkLoop, network) -> runAndWait(networkLoop, network::closeOutdatedConnections));
  }

  private static void runAndWait(NettyEventLoop taskLoop, Runnable task) {
    taskLoop.callAndWait(() -> {
      task.run();
      return true;
    });
  }

  private void executeOnReplicas(Set<Integer> shards, Consumer<Replica> action) {
    NodeServer node = requireNode();
    loop.execute(() -> node.findReplicas(shards).forEach(action));
  }

  private NodeServer requireNode() {
    if (server instanceof NodeServer node) {
      return node;
    }
    throw new CommandException("this request is for nodes only");
  }
}
