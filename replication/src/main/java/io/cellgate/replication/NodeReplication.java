package io.cellgate.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.PartitionedLoop;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.replication.clock.ClockAlarm;
import io.cellgate.replication.clock.ClockMonitor;
import io.cellgate.replication.copy.NodeCopies;
import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.health.HealthMonitor;
import io.cellgate.replication.log.ReaderLeases;
import io.cellgate.replication.log.RollbackRecord;
import io.cellgate.replication.log.SharedLog;
import io.cellgate.replication.peer.ClosedPositionExchange;
import io.cellgate.replication.peer.NodeRoutes;
import io.cellgate.transport.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** What all {@link RaftLog}s of a node share: the log, its rollback detection and the clocks. */
public final class NodeReplication {
  /**
   * What a node's replication needs from its process.
   *
   * @param logDisk a directory that only the log uses
   * @param rollbackRecordDisk a directory that outlives the process but not the boot (tmpfs), and
   *     that is never backed up or restored; its age is measured on {@code loop}'s clock, which on
   *     Linux is the same for all processes of a boot
   * @param generationEpoch the lowest {@link RecoveryEpoch} that a shard may start in the process's
   *     active cluster generation
   */
  public record Environment(
      Topology topology,
      String nodeId,
      PartitionedLoop loop,
      PositionClock clock,
      Disk logDisk,
      Disk rollbackRecordDisk,
      Counters counters,
      LongSupplier generationEpoch) {}

  private static final long CHECK_INTERVAL_NANOS = SECONDS.toNanos(2);

  final ReplicationOptions options;
  final SharedLog log;
  final PollScheduler scheduler;
  final RollbackRecord rollbackRecord;
  final ClockMonitor clockMonitor;
  final NodeRoutes routes = new NodeRoutes();
  final NodeCopies copies = new NodeCopies();
  final HealthMonitor health;
  final RetentionMonitor retention;
  final ReaderLeases readerLeases;
  private final Environment environment;
  private final ClosedPositionExchange closedPositions;
  private final Map<Integer, RaftLog> raftLogsByShard = new LinkedHashMap<>();

  /** The alarms of the replicas that were verified, but not running, when the alarm was raised. */
  private final Map<Integer, ClockAlarm> pendingAlarmsByShard = new HashMap<>();

  private BiConsumer<ReplicaSpec, HistoryConflictException> conflictHandler =
      (_, conflict) -> {
        throw conflict;
      };

  /**
   * Reads the log, on the event loop.
   *
   * @param createCluster whether an empty disk is that of a new cluster, rather than a lost one; it
   *     must be true only at a node's very first start
   * @throws LogCorruptedException if the log is corrupted
   */
  public static NodeReplication open(
      Environment environment, ReplicationOptions options, boolean createCluster) {
    List<Integer> shards =
        environment.topology().getHostedReplicas(environment.nodeId()).stream()
            .map(ReplicaSpec::shard)
            .toList();
    return openLog(environment, options, createCluster, shards, /* acceptsOtherShards= */ false);
  }

  /**
   * Like {@link #open}, for a node whose replicas change. It expects to host {@code shards}, which
   * may be none, and keeps what the log has of others until {@link #discardShard}.
   */
  public static NodeReplication openWithShards(
      Environment environment,
      ReplicationOptions options,
      boolean createCluster,
      List<Integer> shards) {
    return openLog(environment, options, createCluster, shards, /* acceptsOtherShards= */ true);
  }

  private static NodeReplication openLog(
      Environment environment,
      ReplicationOptions options,
      boolean createCluster,
      List<Integer> shards,
      boolean acceptsOtherShards) {
    try {
      NodeReplication replication =
          new NodeReplication(environment, options, createCluster, shards, acceptsOtherShards);
      replication.runPeriodicChecks();
      replication.health.start();
      return replication;
    } catch (IOException error) {
      throw new UncheckedIOException("cannot open the log of " + environment.nodeId(), error);
    }
  }

  private NodeReplication(
      Environment environment,
      ReplicationOptions options,
      boolean createCluster,
      List<Integer> shards,
      boolean acceptsOtherShards)
      throws IOException {
    this.environment = environment;
    this.options = options;
    PartitionedLoop loop = environment.loop();
    scheduler =
        new PollScheduler(
            loop,
            environment.topology().getShardCount(),
            options.busyPollsPerSecond(),
            environment.counters());
    rollbackRecord = new RollbackRecord(environment.rollbackRecordDisk());
    log =
        new SharedLog(
            loop,
            environment.logDisk(),
            environment.topology().getClusterId(),
            shards,
            options,
            environment.counters(),
            rollbackRecord::onFrame);
    if (acceptsOtherShards) {
      log.acceptOtherShards();
    }
    log.recover(createCluster);
    readerLeases = new ReaderLeases(loop, environment.clock(), environment.logDisk());
    readerLeases.recover();
    rollbackRecord.discardStopRecords(environment.logDisk());
    // Before the monitor starts, which would take this jump for a suspension.
    environment.clock().observe(log.getLastPosition());
    clockMonitor =
        new ClockMonitor(
            loop, environment.clock(), rollbackRecord.verifyLog(loop.nanoTime()), this::onAlarm);
    clockMonitor.restoreSamples(rollbackRecord.readSamples(clockMonitor.getClockId()));
    closedPositions =
        new ClosedPositionExchange(
            environment.topology().getShardCount(),
            loop,
            environment.clock(),
            clockMonitor,
            routes,
            options.idleIntervalNanos());
    health =
        new HealthMonitor(
            loop,
            routes,
            log,
            () -> raftLogsByShard.values().forEach(RaftLog::requestPoll),
            environment.counters());
    retention = new RetentionMonitor(loop, options, log, health, raftLogsByShard.values());
  }

  public RetentionStatus getRetentionStatus() {
    return retention.getStatus();
  }

  private void runPeriodicChecks() {
    routes.sendToAll(clockMonitor::createRequest);
    retention.takeSample();
    environment.loop().schedule(CHECK_INTERVAL_NANOS, this::runPeriodicChecks);
  }

  /**
   * Returns the factory of the log of the replica {@code spec}, which uses {@code network}. Its
   * {@code start} throws {@link LogCorruptedException} if the state machine is older than the log.
   */
  public ReplicatedLog.Factory createLogFactory(ReplicaSpec spec, Network network) {
    return createLogFactory(spec, environment.topology().getReplicas(spec.shard()), network);
  }

  /**
   * Like {@link #createLogFactory(ReplicaSpec, Network)}, for a replica that the topology may lack.
   * A shard that is new on this node starts as an empty disk.
   *
   * @param knownVoters the five voters of any committed configuration of the shard, or none; they
   *     apply only until the replica's own data has a configuration entry
   */
  public ReplicatedLog.Factory createLogFactory(
      ReplicaSpec spec, List<ReplicaSpec> knownVoters, Network network) {
    return (listener, snapshots, stored) -> {
      ReplicationEnvironment replicaEnvironment =
          new ReplicationEnvironment(
              spec,
              knownVoters,
              environment.loop(),
              network,
              environment.clock(),
              closedPositions,
              environment.counters(),
              environment.generationEpoch());
      clockMonitor.checkClocks();
      ClockAlarm pendingAlarm = pendingAlarmsByShard.get(spec.shard());
      RaftLog raftLog =
          new RaftLog(this, replicaEnvironment, listener, snapshots, stored, pendingAlarm);
      raftLogsByShard.put(spec.shard(), raftLog);
      pendingAlarmsByShard.remove(spec.shard());
      raftLog.start();
      return raftLog;
    };
  }

  /**
   * Stops the log of the replica {@code spec} if it runs, and empties it: its next start finds an
   * empty disk. After a crash it may instead find its old log, and is then unverified.
   */
  public void discardReplica(ReplicaSpec spec) {
    discardShard(spec.shard());
  }

  /** Returns the shards of which the log has data, whether or not their replicas run. */
  public List<Integer> listStoredShards() {
    return log.listStoredShards();
  }

  /** Does {@link #discardReplica} for whichever replica of {@code shard} this node has or had. */
  public void discardShard(int shard) {
    stopShard(shard);
    log.getStore(shard).discard();
  }

  /** Stops the log of {@code spec} if it runs, and keeps its entries. It restarts unverified. */
  public void stopReplica(ReplicaSpec spec) {
    stopShard(spec.shard());
  }

  private void stopShard(int shard) {
    suspendShard(shard);
    clockMonitor.checkClocks();
    pendingAlarmsByShard.remove(shard);
    rollbackRecord.setVerified(shard, false);
    rollbackRecord.update(environment.loop().nanoTime(), clockMonitor);
  }

  /**
   * Stops the log of {@code spec} if it runs, as a crash of the process would: it restarts with its
   * entries, and verified if the rollback-detection record still says so.
   */
  public void suspendReplica(ReplicaSpec spec) {
    suspendShard(spec.shard());
  }

  private void suspendShard(int shard) {
    RaftLog raftLog = raftLogsByShard.remove(shard);
    if (raftLog != null) {
      raftLog.stop();
    }
  }

  /** Returns whether the stopped replica {@code spec} can start again with its entries. */
  public boolean prepareRestart(ReplicaSpec spec) {
    return log.getStore(spec.shard()).tryDetach();
  }

  /** Returns the commits that the log records of {@code spec}, which need not run. */
  public CommittedHistory readCommittedHistory(ReplicaSpec spec) {
    return log.getStore(spec.shard()).readCommittedHistory();
  }

  /** Returns whether the log of {@code spec} lacks {@code entry}, and has not purged it either. */
  public boolean lacksEntry(ReplicaSpec spec, EntryId entry) {
    return log.getStore(spec.shard()).lacksEntry(entry);
  }

  /**
   * Sets what happens once a replica has found a conflict with its primary. {@code handler} must
   * stop or discard it. The default is to fail the event loop.
   */
  public void setConflictHandler(BiConsumer<ReplicaSpec, HistoryConflictException> handler) {
    conflictHandler = handler;
  }

  void reportConflict(ReplicaSpec spec, RaftLog raftLog, HistoryConflictException conflict) {
    if (raftLog.equals(raftLogsByShard.get(spec.shard()))) {
      conflictHandler.accept(spec, conflict);
    }
  }

  private void onAlarm(ClockAlarm alarm) {
    pendingAlarmsByShard.replaceAll((_, earlier) -> alarm.mergeWith(earlier));
    for (int shard : rollbackRecord.listVerifiedShards()) {
      if (!raftLogsByShard.containsKey(shard)) {
        pendingAlarmsByShard.put(shard, alarm);
      }
    }
    // A process that dies during the alarm must not hand its trust to the next.
    rollbackRecord.clear();
    raftLogsByShard.values().forEach(raftLog -> raftLog.onAlarm(alarm));
    routes.sendToAll(clockMonitor::createRequest);
  }

  /** Closes the files. The event loop and its blocking work must have stopped. */
  public void close() throws IOException {
    log.close();
    rollbackRecord.closeFile();
  }
}
