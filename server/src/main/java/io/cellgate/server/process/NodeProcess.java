package io.cellgate.server.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.node.Node;
import io.cellgate.node.NodeLimits;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.NodeReplication;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.replication.disk.DiskErrors;
import io.cellgate.replication.disk.FileSystemDisk;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.StartupSpace;
import io.cellgate.sql.program.ProgramDecoder;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.storage.EngineResources;
import io.cellgate.storage.RocksEngine;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.NettyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the replicas of one node on a real disk, clock and network. */
public final class NodeProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);

  /** Damage that keeps returning is a failing disk, which a rebuild does not repair. */
  private static final int MAX_REBUILD_COUNT = 3;

  private final ProcessContext context;
  private final Path stateDirectory;
  private final Path engineDirectory;
  private final Path creationMarker;
  private final DamagedState damagedState;
  private final PositionClock clock;
  private final EngineResources engineResources;
  private @Nullable NodeReplication openReplication;

  private NodeProcess(ProcessContext context) {
    this.context = context;
    this.stateDirectory = context.directory().getPath().resolve("state");
    this.engineDirectory = stateDirectory.resolve("engine");
    this.creationMarker = context.directory().getCreationMarker();
    this.damagedState = new DamagedState(stateDirectory);
    this.clock = context.createClock();
    this.engineResources =
        new EngineResources(
            (long) context.config().getSettings().nodeCacheMebibytes() << 20,
            context.config().getTopology().getHostedReplicas(context.process().id()).size());
  }

  /** Runs the node {@code id} until the process is stopped. */
  public static void run(ClusterConfig config, String id) throws IOException, InterruptedException {
    NodeProcess process = new NodeProcess(ProcessContext.open(config, id, "node"));
    new StartupSpace(process.context.directory().getPath()).reclaimOrFail(process.engineDirectory);
    for (int rebuildCount = 0; rebuildCount <= MAX_REBUILD_COUNT; rebuildCount++) {
      process.runUntilCorrupted();
    }
    throw new CommandException(
        "the data in "
            + process.stateDirectory
            + " was corrupted again after "
            + MAX_REBUILD_COUNT
            + " rebuilds; check the disk");
  }

  /** Returns with the corrupted log and engine set aside, so that the next run starts empty. */
  private void runUntilCorrupted() throws IOException, InterruptedException {
    BlockingQueue<Throwable> corruption = new LinkedBlockingQueue<>();
    EventLoops loops =
        new EventLoops(
            "node",
            1,
            error -> {
              if (isCorruption(error)) {
                corruption.add(error);
              } else {
                ProcessContext.haltProcess(error);
              }
            });
    List<Engine> engines = new ArrayList<>();
    Throwable cause;
    try {
      cause = serveUntilCorrupted(loops.getLoops().getFirst(), engines, corruption);
    } catch (IOException | RuntimeException e) {
      if (!isCorruption(e)) {
        throw e;
      }
      cause = e;
    }
    LOGGER.error("Rebuilding this replica from its peers, because its data is corrupted", cause);
    context.counters().getCounter("node_rebuilds_total").increment();
    DurableFiles.deleteTree(creationMarker);
    // Before anything is closed, so that a crash cannot leave a log without its engine.
    damagedState.moveAside();
    loops.close();
    engines.forEach(Engine::close);
    if (openReplication != null) {
      openReplication.close();
    }
    DurableFiles.deleteTree(stateDirectory);
  }

  /** A replica that has its node's id keeps the paths of format 1. */
  private static Path getReplicaDirectory(Path nodeDirectory, ReplicaSpec spec) {
    return spec.id().equals(spec.nodeId())
        ? nodeDirectory
        : nodeDirectory.resolve("replicas").resolve(spec.id());
  }

  private static boolean isCorruption(Throwable error) {
    return error instanceof LogCorruptedException
        || error instanceof EngineCorruptedException
        || DiskErrors.isMediaError(error);
  }

  private Throwable serveUntilCorrupted(
      NettyEventLoop loop, List<Engine> engines, BlockingQueue<Throwable> corruption)
      throws IOException, InterruptedException {
    Topology topology = context.config().getTopology();
    String nodeId = context.process().id();
    NettyNetwork network = new NettyNetwork(loop, context.credentials());
    context.enablePacing(loop);
    Path rollbackRecordDirectory = context.directory().createRollbackRecordDirectory();
    NodeLimits limits = NodeLimits.createDefault(Runtime.getRuntime().maxMemory());
    Node node =
        loop.callAndWait(() ->
            new Node(
                topology,
                nodeId,
                loop,
                network,
                clock,
                new ProgramDecoder(),
                limits,
                context.counters()));
    List<ReplicaSpec> specs = topology.getHostedReplicas(nodeId);
    DelayedDisk logDisk = new DelayedDisk(new FileSystemDisk(stateDirectory.resolve("log")));
    NodeReplication.Environment environment =
        new NodeReplication.Environment(
            topology,
            nodeId,
            loop,
            clock,
            logDisk,
            new FileSystemDisk(rollbackRecordDirectory),
            context.counters());
    boolean createCluster = Files.exists(creationMarker);
    NodeReplication replication =
        loop.callAndWait(() ->
            NodeReplication.open(
                environment, ReplicationOptions.createDefault(specs.size()), createCluster));
    openReplication = replication;
    for (ReplicaSpec spec : specs) {
      Path directory = getReplicaDirectory(stateDirectory, spec);
      Engine engine = RocksEngine.open(directory.resolve("engine"), engineResources);
      engines.add(engine);
      loop.callAndWait(() ->
          node.startReplica(
              spec, engine, endpoint -> replication.createLogFactory(spec, endpoint)));
    }
    // The log now records the creation. From here on, an empty disk is a lost one.
    DurableFiles.deleteTree(creationMarker);
    ProcessController controller =
        new ProcessController(
            context, loop, new NodeServer(node, specs, logDisk), Map.of(loop, network));
    Supervisor supervisor = new Supervisor(context, controller);
    supervisor.startListening(loop, network, Map.of());
    while (true) {
      Throwable cause = corruption.poll(1, SECONDS);
      if (cause != null) {
        return cause;
      }

      supervisor.runChecks();
      context.directory().repairRollbackRecordDirectory(rollbackRecordDirectory);
      if (damagedState.isAwaitingRebuild()
          && loop.callAndWait(() ->
              node.getReplicas().values().stream()
                  .allMatch(replica -> replica.getStatus().replication().verified()))) {
        damagedState.markRebuilt();
      }
    }
  }
}
