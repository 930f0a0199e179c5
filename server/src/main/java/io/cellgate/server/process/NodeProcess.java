package io.cellgate.server.process;

import static io.cellgate.server.process.ReplicaStarter.MAX_REBUILD_COUNT;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.CheckedFiles;
import io.cellgate.core.error.DiskErrors;
import io.cellgate.core.position.PositionClock;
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
import io.cellgate.server.config.Hosts;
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
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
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

  private final ProcessContext context;
  private final Path stateDirectory;
  private final List<ReplicaSpec> specs;
  private final Path creationMarker;
  private final DamagedState damagedState;
  private final RebuildGuard rebuildGuard;
  private final PositionClock clock;
  private final Set<ReplicaSpec> ineligibleSpecs = new HashSet<>();

  private @Nullable NodeReplication openReplication;

  private NodeProcess(ProcessContext context) {
    this.context = context;
    this.stateDirectory = context.directory().getPath().resolve("state");
    this.specs = context.config().getTopology().getHostedReplicas(context.process().id());
    this.creationMarker = context.directory().getCreationMarker();
    this.damagedState = new DamagedState(stateDirectory);
    this.rebuildGuard = new RebuildGuard(context);
    this.clock = context.createClock();
  }

  /** Runs the node {@code id} until the process is stopped. */
  public static void run(ClusterConfig config, String id) throws IOException, InterruptedException {
    NodeProcess process = new NodeProcess(ProcessContext.open(config, id, "node"));
    new StartupSpace(process.context.directory().getPath())
        .reclaimOrFail(
            process.specs.stream()
                .map(spec -> NodeEngines.getDirectory(process.stateDirectory, spec))
                .toList());
    StoredInstances instances = new StoredInstances(process.context.directory(), id);
    int rebuildCount = 0;
    while (rebuildCount <= MAX_REBUILD_COUNT) {
      if (process.runUntilCorrupted(instances)) {
        rebuildCount++;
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
   * Returns with the corrupted log and engine set aside, so that the next run starts empty, or with
   * its data intact, to run as a new instance or to retry after a media error.
   *
   * @return whether it began a rebuild that counts toward the limit
   */
  private boolean runUntilCorrupted(StoredInstances instances)
      throws IOException, InterruptedException {
    BlockingQueue<Throwable> corruption = new LinkedBlockingQueue<>();
    EventLoops loops =
        new EventLoops(
            "node",
            1,
            error -> {
              if (isCorruption(error)
                  || DiskErrors.isMediaError(error)
                  || error instanceof StaleInstanceException) {
                corruption.add(error);
              } else {
                ProcessContext.haltProcess(error);
              }
            });
    NodeEngines engines =
        new NodeEngines(
            stateDirectory,
            context.config().getTopology().getClusterId(),
            specs,
            (long) context.config().getSettings().nodeCacheMebibytes() << 20);
    Throwable cause;
    try {
      cause = serveUntilCorrupted(loops.getLoops().getFirst(), instances, engines, corruption);
    } catch (IOException | RuntimeException e) {
      if (!isCorruption(e) && !DiskErrors.isMediaError(e)) {
        throw e;
      }
      cause = e;
    }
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
    loops.close();
    engines.close();
    if (openReplication != null) {
      tryDiskOperation(openReplication::close);
    }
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

  private Throwable serveUntilCorrupted(
      NettyEventLoop loop,
      StoredInstances instances,
      NodeEngines engines,
      BlockingQueue<Throwable> corruption)
      throws IOException, InterruptedException {
    Topology topology = context.config().getTopology();
    String nodeId = context.process().id();
    NettyNetwork network = new NettyNetwork(loop, context.credentials(), instances);
    context.enablePacing(loop);
    Path rollbackRecordDirectory = context.directory().createRollbackRecordDirectory();
    Map<ReplicaSpec, RuntimeException> openErrors = engines.openAll();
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
    boolean createCluster = CheckedFiles.isPresent(creationMarker);
    NodeReplication replication =
        LogOpener.openWithRetries(
            () ->
                loop.callAndWait(() ->
                    NodeReplication.open(
                        environment,
                        ReplicationOptions.createDefault(specs.size()),
                        createCluster)),
            MEDIA_ERROR_TIMEOUT);
    openReplication = replication;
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
    // The log now records the creation. From here on, an empty disk is a lost one.
    DurableFiles.deleteTree(creationMarker);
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
      }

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
