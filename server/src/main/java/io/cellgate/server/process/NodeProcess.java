package io.cellgate.server.process;

import static io.cellgate.server.process.ReplicaStarter.MAX_REBUILD_COUNT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.CheckedFiles;
import io.cellgate.core.error.DiskErrors;
import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.node.Node;
import io.cellgate.node.NodeLimits;
import io.cellgate.replication.HistoryConflictException;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.NodeReplication;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.replication.disk.FileSystemDisk;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DurableFiles;
<<<<<<< HEAD
import io.cellgate.server.config.Hosts;
||||||| 8202c94b
=======
import io.cellgate.server.config.PlacementMap;
>>>>>>> patch
import io.cellgate.server.config.StartupSpace;
import io.cellgate.server.process.StoredInstances.StaleInstanceException;
import io.cellgate.sql.program.ProgramDecoder;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.NettyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
<<<<<<< HEAD
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
||||||| 8202c94b
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
=======
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
>>>>>>> patch
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the replicas of one node on a real disk, clock and network. */
public final class NodeProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);
  private static final Duration MEDIA_ERROR_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration REOPEN_DELAY = Duration.ofSeconds(1);
  private static final int UNCONFIRMED_WARNING_SECONDS = 5;
  private static final int ELIGIBILITY_CHECK_SECONDS = 10;

  private static final long CHECK_INTERVAL_NANOS = SECONDS.toNanos(1);
  private static final long STARTING_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  private final ProcessContext context;
  private final Path stateDirectory;
  private final int expectedReplicaCount;
  private final Path creationMarker;
  private final DamagedState damagedState;
  private final RebuildGuard rebuildGuard;
  private final PositionClock clock;
<<<<<<< HEAD
  private final Set<ReplicaSpec> ineligibleSpecs = new HashSet<>();
||||||| 8202c94b
=======
  private final SlowDiskFault slowDisk = new SlowDiskFault();
>>>>>>> patch

  private @Nullable NodeReplication openReplication;

  private NodeProcess(ProcessContext context) {
    this.context = context;
    this.stateDirectory = context.directory().getPath().resolve("state");
    this.expectedReplicaCount = context.config().estimateReplicaCount(context.process().id());
    this.creationMarker = context.directory().getCreationMarker();
    this.damagedState = new DamagedState(stateDirectory);
    this.rebuildGuard = new RebuildGuard(context);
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
<<<<<<< HEAD
    StoredInstances instances = new StoredInstances(process.context.directory(), id);
    int rebuildCount = 0;
    while (rebuildCount <= MAX_REBUILD_COUNT) {
      if (process.runUntilCorrupted(instances)) {
        rebuildCount++;
||||||| 8202c94b
    for (int rebuildCount = 0; rebuildCount <= MAX_REBUILD_COUNT; rebuildCount++) {
      process.runUntilCorrupted();
=======
    for (int rebuildCount = 0; rebuildCount <= MAX_REBUILD_COUNT; rebuildCount++) {
      if (!process.runUntilCorrupted()) {
        return;
>>>>>>> patch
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
<<<<<<< HEAD
   * Returns with the corrupted log and engine set aside, so that the next run starts empty, or with
   * its data intact, to run as a new instance or to retry after a media error.
   *
   * @return whether it began a rebuild that counts toward the limit
   */
  private boolean runUntilCorrupted(StoredInstances instances)
      throws IOException, InterruptedException {
    BlockingQueue<Throwable> corruption = new LinkedBlockingQueue<>();
||||||| 8202c94b
  /** Returns with the corrupted log and engine set aside, so that the next run starts empty. */
  private void runUntilCorrupted() throws IOException, InterruptedException {
    BlockingQueue<Throwable> corruption = new LinkedBlockingQueue<>();
=======
   * Returns with the corrupted log and engine set aside, so that the next run starts empty; or
   * false once the node is removed.
   */
  private boolean runUntilCorrupted() throws IOException {
    Queue<Throwable> corruption = new ConcurrentLinkedQueue<>();
    Thread mainThread = Thread.currentThread();
>>>>>>> patch
    EventLoops loops =
        new EventLoops(
            "node",
            1,
            error -> {
              if (isCorruption(error)
                  || DiskErrors.isMediaError(error)
                  || error instanceof StaleInstanceException) {
                corruption.add(error);
                LockSupport.unpark(mainThread);
              } else {
                ProcessContext.haltProcess(error);
              }
            });
    NodeEngines engines =
        new NodeEngines(
            stateDirectory,
<<<<<<< HEAD
            context.config().getTopology().getClusterId(),
            specs,
            (long) context.config().getSettings().nodeCacheMebibytes() << 20);
||||||| 8202c94b
            specs,
            (long) context.config().getSettings().nodeCacheMebibytes() << 20);
=======
            expectedReplicaCount,
            (long) context.config().getSettings().nodeCacheMebibytes() << 20,
            slowDisk);
>>>>>>> patch
    Throwable cause;
    try {
      cause = serveUntilCorrupted(loops.getLoops().getFirst(), instances, engines, corruption);
    } catch (IOException | RuntimeException e) {
      if (!isCorruption(e) && !DiskErrors.isMediaError(e)) {
        throw e;
      }
      cause = e;
    }
<<<<<<< HEAD
    if (cause instanceof StaleInstanceException) {
      LOGGER.warn("Restarting as a new instance, unverified: {}", cause.getMessage());
      closeResources(loops, engines);
      instances.beginNewInstance();
      return false;
    }
    if (!isCorruption(cause)) {
      LOGGER.error(
          "Keeping the data in {} and opening it again: {}", stateDirectory, cause.toString());
      closeResources(loops, engines);
      waitBeforeReopen();
      return false;
    }
    if (DiskErrors.isMediaError(cause) && !rebuildGuard.selectReplaceable(specs).equals(specs)) {
      LOGGER.error(
          "Keeping the data in {} and opening it again, because fewer than three other replicas of one of its shards are running with data: {}",
          stateDirectory,
          cause.toString());
      closeResources(loops, engines);
      ineligibleSpecs.addAll(specs);
      waitBeforeReopen();
      return false;
    }
    LOGGER.error(
        "Rebuilding all replicas of this node from their peers, because its data is corrupted",
        cause);
    boolean isNewDamage = ReplicaStarter.isNewDamage(cause, damagedState.isAwaitingRebuild());
    // Before anything is closed, so that a crash cannot leave a log without its engine.
    boolean isMoved =
        tryDiskOperation(() -> {
          DurableFiles.deleteTree(creationMarker);
          damagedState.moveAside();
        });
    closeResources(loops, engines);
    if (!isMoved || !isNewDamage) {
      waitBeforeReopen();
    }
    if (!isMoved) {
      ineligibleSpecs.addAll(specs);
      return false;
    }
    context.counters().getCounter("node_rebuilds_total").increment();
    while (!tryDiskOperation(() -> DurableFiles.deleteTree(stateDirectory))) {
      waitBeforeReopen();
    }
    ineligibleSpecs.clear();
    return isNewDamage;
  }

  private void waitBeforeReopen() throws InterruptedException {
    Thread.sleep(REOPEN_DELAY);
    LogOpener.waitForDevice(() -> Files.readAttributes(stateDirectory, BasicFileAttributes.class));
  }

  private interface DiskOperation {
    void run() throws IOException;
  }

  /** Returns false if {@code operation} has a media error. Any other error is thrown. */
  private boolean tryDiskOperation(DiskOperation operation) throws IOException {
    try {
      operation.run();
      return true;
    } catch (IOException | RuntimeException e) {
      if (!DiskErrors.isMediaError(e)) {
        throw e;
      }
      LOGGER.error("Cannot close or remove the data in {}: {}", stateDirectory, e.toString());
      return false;
    }
  }

  private void closeResources(EventLoops loops, NodeEngines engines) throws IOException {
||||||| 8202c94b
    LOGGER.error(
        "Rebuilding all replicas of this node from their peers, because its data is corrupted",
        cause);
    context.counters().getCounter("node_rebuilds_total").increment();
    DurableFiles.deleteTree(creationMarker);
    // Before anything is closed, so that a crash cannot leave a log without its engine.
    damagedState.moveAside();
=======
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
>>>>>>> patch
    loops.close();
    engines.close();
    if (openReplication != null) {
      tryDiskOperation(openReplication::close);
    }
<<<<<<< HEAD
||||||| 8202c94b
    DurableFiles.deleteTree(stateDirectory);
=======
    DurableFiles.deleteTree(stateDirectory);
    return cause != null;
>>>>>>> patch
  }

  /** Returns whether {@code error} shows that the data of all of this node's replicas is lost. */
  private boolean isCorruption(Throwable error) {
    if (error instanceof LogCorruptedException corruption) {
      return corruption.getShard() < 0 || specs.size() == 1;
    }
    return specs.size() == 1
        && (error instanceof EngineCorruptedException
            || (error instanceof HistoryConflictException conflict && conflict.isLossAccepted()));
  }

<<<<<<< HEAD
  private Throwable serveUntilCorrupted(
      NettyEventLoop loop,
      StoredInstances instances,
      NodeEngines engines,
      BlockingQueue<Throwable> corruption)
      throws IOException, InterruptedException {
    Topology topology = context.config().getTopology();
||||||| 8202c94b
  private Throwable serveUntilCorrupted(
      NettyEventLoop loop, NodeEngines engines, BlockingQueue<Throwable> corruption)
      throws IOException, InterruptedException {
    Topology topology = context.config().getTopology();
=======
  /** Returns the corruption, or null once the node is removed. */
  private @Nullable Throwable serveUntilCorrupted(
      NettyEventLoop loop, NodeEngines engines, Queue<Throwable> corruption) throws IOException {
    ClusterConfig config = context.getCurrentConfig();
    Topology topology = config.getTopology();
>>>>>>> patch
    String nodeId = context.process().id();
    NettyNetwork network = new NettyNetwork(loop, context.credentials(), instances);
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
<<<<<<< HEAD
    boolean createCluster = CheckedFiles.isPresent(creationMarker);
||||||| 8202c94b
    boolean createCluster = Files.exists(creationMarker);
=======
    boolean createCluster = Files.exists(creationMarker);
    List<ReplicaSpec> specs = topology.getHostedReplicas(nodeId);
    // An earlier release stored no placement, and its replicas are the initial ones.
    if (createCluster
        || (!specs.isEmpty()
            && Set.copyOf(engines.listStored(config, nodeId)).equals(Set.copyOf(specs)))) {
      context.placement().markComplete();
    }
>>>>>>> patch
    NodeReplication replication =
<<<<<<< HEAD
        LogOpener.openWithRetries(
            () ->
                loop.callAndWait(() ->
                    NodeReplication.open(
                        environment,
                        ReplicationOptions.createDefault(specs.size()),
                        createCluster)),
            MEDIA_ERROR_TIMEOUT);
||||||| 8202c94b
        loop.callAndWait(() ->
            NodeReplication.open(
                environment, ReplicationOptions.createDefault(specs.size()), createCluster));
=======
        loop.callAndWait(() ->
            NodeReplication.openWithShards(
                environment,
                ReplicationOptions.createDefault(expectedReplicaCount),
                createCluster,
                specs.stream().map(ReplicaSpec::shard).toList()));
>>>>>>> patch
    openReplication = replication;
<<<<<<< HEAD
    ReplicaStarter starter =
        new ReplicaStarter(
            loop,
            node,
            replication,
            engines,
            specs,
            rebuildGuard,
            ineligibleSpecs,
            context.counters());
    InitialCounters.registerNodeCounters(context.counters(), specs);
    starter.startAll(openErrors);
||||||| 8202c94b
    ReplicaStarter starter =
        new ReplicaStarter(loop, node, replication, engines, specs, context.counters());
    starter.startAll(openErrors);
=======
    HostedReplicas hosted = new HostedReplicas(context, loop, node, replication, engines);
    reconcileReplicas(hosted);
>>>>>>> patch
    // The log now records the creation. From here on, an empty disk is a lost one.
    DurableFiles.deleteTree(creationMarker);
<<<<<<< HEAD
    ProcessController controller =
        new ProcessController(
            context,
            loop,
            new NodeServer(node, specs, logDisk, starter::getStopReasons),
            Map.of(loop, network));
    Supervisor supervisor = new Supervisor(context, controller);
    checkInstance(instances, starter, 0);
    supervisor.startListening(loop, network, Map.of());
    for (long checkCount = 1; ; checkCount++) {
      Throwable cause = corruption.poll(1, SECONDS);
      if (cause != null) {
        return cause;
||||||| 8202c94b
    ProcessController controller =
        new ProcessController(
            context, loop, new NodeServer(node, specs, logDisk), Map.of(loop, network));
    Supervisor supervisor = new Supervisor(context, controller);
    supervisor.startListening(loop, network, Map.of());
    while (true) {
      Throwable cause = corruption.poll(1, SECONDS);
      if (cause != null) {
        return cause;
=======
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
>>>>>>> patch
      }
      return corruption.poll();
    } finally {
      subscription.cancel();
    }
  }

<<<<<<< HEAD
      supervisor.runChecks();
      checkInstance(instances, starter, checkCount);
      context.directory().repairRollbackRecordDirectory(rollbackRecordDirectory);
      starter.runRebuilds();
      if (checkCount % ELIGIBILITY_CHECK_SECONDS == 0) {
        starter.restoreEligibility();
      }
      if (damagedState.isAwaitingRebuild() && specs.stream().allMatch(starter::isVerified)) {
        damagedState.markRebuilt();
      }
||||||| 8202c94b
      supervisor.runChecks();
      context.directory().repairRollbackRecordDirectory(rollbackRecordDirectory);
      starter.runRebuilds();
      if (damagedState.isAwaitingRebuild() && specs.stream().allMatch(starter::isVerified)) {
        damagedState.markRebuilt();
      }
=======
  /** The placement is stored first, so that a restart knows every replica that has run. */
  private void reconcileReplicas(HostedReplicas hosted) throws IOException {
    if (context.placement().isComplete()) {
      ClusterConfig config = context.getCurrentConfig();
      context.placement().tryStore();
      hosted.reconcile(config);
>>>>>>> patch
    }
  }

  private void checkInstance(StoredInstances instances, ReplicaStarter starter, long seconds) {
    if (!instances.wasVerified() && specs.stream().anyMatch(starter::isVerified)) {
      instances.markVerified();
    }
    if (instances.isUnconfirmed() && seconds % 60 == UNCONFIRMED_WARNING_SECONDS) {
      LOGGER.warn(
          "No peer has connected to this process at {}, so it does not replicate. Its peers are down, or that address reaches another process",
          Hosts.formatAddress(context.process().host(), context.process().port()));
    }
  }
}
