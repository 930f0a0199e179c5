package io.cellgate.server.process;

import static io.cellgate.server.process.ReplicaStarter.MAX_REBUILD_COUNT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Cancellable;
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
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.StartupSpace;
import io.cellgate.sql.program.ProgramDecoder;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.NettyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the replicas of one node on a real disk, clock and network. */
public final class NodeProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);

  private static final long CHECK_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long STARTING_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private final ProcessContext context;
  private final Path stateDirectory;
  private final int expectedReplicaCount;
  private final Path creationMarker;
  private final DamagedState damagedState;
  private final PositionClock clock;
  private final SlowDiskFault slowDisk = new SlowDiskFault();

  private @Nullable NodeReplication openReplication;

  private NodeProcess(ProcessContext context) {
    this.context = context;
    this.stateDirectory = context.directory().getPath().resolve("state");
    this.expectedReplicaCount = context.config().estimateReplicaCount(context.process().id());
    this.creationMarker = context.directory().getCreationMarker();
    this.damagedState = new DamagedState(stateDirectory);
    this.clock = context.createClock();
  }

  /** Runs the node {@code id} until the process is stopped or removed. */
  public static void run(ClusterConfig config, String id) throws IOException {
    NodeProcess process = new NodeProcess(ProcessContext.open(config, id, "node"));
    new StartupSpace(process.context.directory().getPath())
        .reclaimOrFail(
            config.getTopology().getHostedReplicas(id).stream()
                .map(spec -> NodeEngines.getDirectory(process.stateDirectory, spec))
                .toList());
    for (int rebuildCount = 0; rebuildCount <= MAX_REBUILD_COUNT; rebuildCount++) {
      if (!process.runUntilCorrupted()) {
        return;
      }
    }
    throw new CommandException(
        "the data in "
            + process.stateDirectory
            + " was corrupted again after "
            + MAX_REBUILD_COUNT
            + " rebuilds; check the disk");
  }

  /**
   * Returns with the corrupted log and engine set aside, so that the next run starts empty; or
   * false once the node is removed.
   */
  private boolean runUntilCorrupted() throws IOException {
    Queue<Throwable> corruption = new ConcurrentLinkedQueue<>();
    Thread mainThread = Thread.currentThread();
    EventLoops loops =
        new EventLoops(
            "node",
            1,
            error -> {
              if (isCorruption(error)) {
                corruption.add(error);
                LockSupport.unpark(mainThread);
              } else {
                ProcessContext.haltProcess(error);
              }
            });
    NodeEngines engines =
        new NodeEngines(
            stateDirectory,
            expectedReplicaCount,
            (long) context.config().getSettings().nodeCacheMebibytes() << 20,
            slowDisk);
    Throwable cause;
    try {
      cause = serveUntilCorrupted(loops.getLoops().getFirst(), engines, corruption);
    } catch (IOException | RuntimeException e) {
      if (!isCorruption(e)) {
        throw e;
      }
      cause = e;
    }
    if (cause == null) {
      LOGGER.info("Stopping, because this node was removed from the cluster");
      context.placement().tryStore();
      context.directory().deleteRollbackRecord();
    } else {
      LOGGER.error(
          "Rebuilding all replicas of this node from their peers, because its data is corrupted",
          cause);
      context.counters().getCounter("node_rebuilds_total").increment();
      DurableFiles.deleteTree(creationMarker);
      // Before anything is closed, so that a crash cannot leave a log without its engine.
      damagedState.moveAside();
    }
    loops.close();
    engines.close();
    if (openReplication != null) {
      openReplication.close();
    }
    DurableFiles.deleteTree(stateDirectory);
    return cause != null;
  }

  private static boolean isCorruption(Throwable error) {
    return error instanceof LogCorruptedException
        || error instanceof EngineCorruptedException
        || DiskErrors.isMediaError(error);
  }

  /** Returns the corruption, or null once the node is removed. */
  private @Nullable Throwable serveUntilCorrupted(
      NettyEventLoop loop, NodeEngines engines, Queue<Throwable> corruption) throws IOException {
    ClusterConfig config = context.getCurrentConfig();
    Topology topology = config.getTopology();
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

    DelayedDisk logDisk =
        new DelayedDisk(new FileSystemDisk(stateDirectory.resolve("log")), slowDisk);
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
    List<ReplicaSpec> specs = topology.getHostedReplicas(nodeId);
    // An earlier release stored no placement, and its replicas are the initial ones.
    if (createCluster
        || (!specs.isEmpty()
            && Set.copyOf(engines.listStored(config, nodeId)).equals(Set.copyOf(specs)))) {
      context.placement().markComplete();
    }
    NodeReplication replication =
        loop.callAndWait(() ->
            NodeReplication.openWithShards(
                environment,
                ReplicationOptions.createDefault(expectedReplicaCount),
                createCluster,
                specs.stream().map(ReplicaSpec::shard).toList()));
    openReplication = replication;
    HostedReplicas hosted = new HostedReplicas(context, loop, node, replication, engines);
    reconcileReplicas(hosted);
    // The log now records the creation. From here on, an empty disk is a lost one.
    DurableFiles.deleteTree(creationMarker);
    NodePlacement placement = new NodePlacement(context, loop, node, hosted);
    Thread mainThread = Thread.currentThread();
    Cancellable subscription =
        context
            .placement()
            .getView()
            .addListener(current ->
                loop.execute(() -> {
                  node.setTopology(current.getTopology());
                  LockSupport.unpark(mainThread);
                }));
    try (PlacementAgent agent = new PlacementAgent(context, placement::isController)) {
      Supervisor supervisor =
          new Supervisor(
              context,
              new ProcessController(
                  context,
                  loop,
                  new NodeServer(node, context, placement, slowDisk),
                  agent,
                  Map.of(loop, network)));
      supervisor.startListening(loop, network, Map.of());
      while (corruption.isEmpty()
          && context.getCurrentConfig().getState(nodeId) != PlacementMap.State.REMOVED) {
        boolean isComplete = context.placement().isComplete();
        supervisor.runChecks();
        context.directory().repairRollbackRecordDirectory(rollbackRecordDirectory);
        reconcileReplicas(hosted);
        if (damagedState.isAwaitingRebuild() && hosted.areAllVerified()) {
          damagedState.markRebuilt();
        }
        LockSupport.parkNanos(isComplete ? CHECK_INTERVAL_NANOS : STARTING_INTERVAL_NANOS);
      }
      return corruption.poll();
    } finally {
      subscription.cancel();
    }
  }

  /** The placement is stored first, so that a restart knows every replica that has run. */
  private void reconcileReplicas(HostedReplicas hosted) throws IOException {
    if (context.placement().isComplete()) {
      ClusterConfig config = context.getCurrentConfig();
      context.placement().tryStore();
      hosted.reconcile(config);
    }
  }
}
