package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.Cluster;
import io.cellgate.node.NodeLimits;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.simulation.Simulation;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.cluster.SimulatedRouter;
import io.cellgate.simulation.fault.CommitStep;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.simulation.workload.ListProgram;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.ClassTemplate;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * A cluster of two shards for one scripted fault. Shard 0 has replicas in the sites a, b, a, b, c
 * and shard 1 in b, c, b, c, a; the first of each is its primary. Each test runs in each {@link
 * Layout}. After it the faults end and all invariants are checked.
 */
@ClassTemplate
@ExtendWith(Layout.Provider.class)
abstract class Scenario {
  static final Row X = new Row(0, 0);
  static final Row Y = new Row(1, 0);
  private static final ClusterConfig DEFAULT_CONFIG = ClusterConfig.createDefault(2);

  final Scheduler scheduler = new Scheduler(null);
  Simulation simulation;
  SimulatedCluster cluster;
  private final ClusterConfig config;
  private final List<Cancellable> faults = new ArrayList<>();

  Scenario() {
    this(
        createConfig(
            DEFAULT_CONFIG.nodeLimits().maxEntryBytes(),
            DEFAULT_CONFIG.replication().messageBytes()));
  }

  Scenario(ClusterConfig config) {
    this.config = config;
  }

  /** Runs after the constructor, once the {@link Layout} is known. */
  final void createCluster(int nodesPerSite) {
    simulation =
        new Simulation(config.withNodesPerSite(nodesPerSite), scheduler, new SplittableRandom(1));
    cluster = simulation.getCluster();
  }

  /**
   * Keeps no old log and forgets outcomes early, so that seconds of outage cross both limits. A
   * retained snapshot is copied one key at a time.
   */
  static ClusterConfig createConfig(int maxEntryBytes, int messageBytes) {
    return createConfig(DEFAULT_CONFIG.shardCount(), maxEntryBytes, messageBytes);
  }

  static ClusterConfig createConfig(int shardCount, int maxEntryBytes, int messageBytes) {
    ReplicationOptions log = DEFAULT_CONFIG.replication();
    NodeLimits limits = DEFAULT_CONFIG.nodeLimits();
    return ClusterConfig.createDefault(shardCount)
        .withLimits(
            new ReplicationOptions(
                log.idleIntervalNanos(),
                log.failbackDelayNanos(),
                1 << 10,
                0,
                log.cachedBytes(),
                messageBytes),
            new NodeLimits(
                limits.historyNanos(),
                limits.maxPinnedHistoryNanos(),
                limits.historyBytes(),
                limits.maxTransactionBytes(),
                maxEntryBytes,
                limits.maxWaitingReads(),
                limits.maxRetainedSnapshots(),
                SECONDS.toNanos(2),
                limits.inDoubtTimeoutNanos(),
                SECONDS.toNanos(1),
                32,
                limits.keyLists()));
  }

  @BeforeEach
  void startCluster() {
    simulation.start();
    simulation.writeToEveryShard(cluster.getGateways());
    runForMillis(1000);
  }

  @AfterEach
  void checkInvariants() {
    heal();
    simulation.checkRecoveredCluster();
  }

  void addFault(Cancellable fault) {
    faults.add(fault);
  }

  void cancelFaults() {
    faults.forEach(Cancellable::cancel);
    faults.clear();
  }

  void heal() {
    cancelFaults();
    cluster.getMembers().forEach(Member::start);
  }

  void runForMillis(long millis) {
    scheduler.runFor(MILLISECONDS.toNanos(millis));
  }

  /** Writes to shard 0 until its log no longer starts at any entry that exists now. */
  void truncateLog() {
    for (int round = 0; round < 100; round++) {
      start("a", planWrite(new Row(0, 2)));
      runForMillis(150);
    }
  }

  SimulatedRouter getRouter(String site) {
    return cluster.getRouters().get(SimulatedCluster.SITES.indexOf(site));
  }

  HostedReplica getReplica(int shard, int replicaIndex) {
    return cluster.getReplicas(shard).get(replicaIndex);
  }

  SimulatedNode getNode(int shard, int replicaIndex) {
    return getReplica(shard, replicaIndex).getNode();
  }

  void delayApply(HostedReplica replica, long seconds) {
    replica.execute(node -> node.setApplyDelay(SECONDS.toNanos(seconds)));
    addFault(() -> replica.execute(node -> node.setApplyDelay(0)));
  }

  /** Cuts the node of {@code replica} off from its shard's other nodes, but not from routers. */
  void isolateFromPeers(HostedReplica replica) {
    Set<Machine> replicas = SimulatedCluster.getMachines(cluster.getNodes(replica.getShard()));
    addFault(
        cluster
            .getNetwork()
            .partition((sender, receiver) ->
                replicas.contains(sender)
                    && replicas.contains(receiver)
                    && (sender.equals(replica.getMachine())
                        || receiver.equals(replica.getMachine()))));
  }

  void injectFaultAt(CommitStep step, int count, Consumer<SimulatedProcess> action) {
    addFault(step.trigger(cluster.getNetwork(), count, action));
  }

  static SessionPlan planWrite(Row... rows) {
    return SessionPlan.create(Mode.AUTOCOMMIT, Statement.create(Kind.APPEND, rows));
  }

  static SessionPlan planRead(Mode mode, Row... rows) {
    return SessionPlan.create(mode, Statement.create(Kind.GET, rows));
  }

  SessionRecord start(String site, SessionPlan plan) {
    return simulation.getHistory().startSession(getRouter(site).findGateway(), plan);
  }

  SessionRecord run(String site, SessionPlan plan) {
    return simulation.runSession(getRouter(site).findGateway(), plan);
  }

  SessionRecord runUntilSuccessful(String site, SessionPlan plan) {
    return simulation
        .runUntilSuccessful(List.of(getRouter(site).findGateway()), List.of(plan))
        .getFirst();
  }

  /** Returns how many writes each row has on its primary. */
  List<Integer> countCommittedWrites(Row... rows) {
    return countSeenWrites(runUntilSuccessful("c", planRead(Mode.COMMIT, rows)));
  }

  static List<Integer> countSeenWrites(SessionRecord session) {
    assertThat(session.getError()).isNull();
    return session.getObservations().stream().map(read -> read.writeIds().length).toList();
  }

  /** Asks {@code replica} for all its rows at {@code position}, as a confused router could. */
  Reply readDirectly(HostedReplica replica, long position, long maxStalenessNanos) {
    ReadOptions options = new ReadOptions(position, maxStalenessNanos, SECONDS.toNanos(1));
    return callDirectly(
        replica,
        new CutRequest.Read(
            options, ListProgram.createFullScan(replica.getShard(), Integer.MAX_VALUE)));
  }

  /**
   * Returns the changes above {@code knownPosition} of a replica that has closed {@code position}.
   */
  Reply.Changes fetchChanges(HostedReplica replica, long position, long knownPosition) {
    Request request =
        new ReplicaRequest.GetChanges(
            position,
            Cluster.MAX_STALENESS_NANOS,
            List.of(new ReplicaRequest.GetChanges.Cursor(replica.getShard(), knownPosition)));
    Reply.Changes changes =
        ((Reply.ChangeBatch) callDirectly(replica, request)).shards().getFirst();
    assertThat(changes.isAvailable()).isTrue();
    return changes;
  }

  Reply callDirectly(HostedReplica replica, Request request) {
    List<Reply> replies = new ArrayList<>();
    getRouter(replica.getMachine().getSite()).call(replica, List.of(request), replies::add);
    simulation.waitUntilSolved(() -> replies.isEmpty() ? replica + " does not answer" : null);
    return replies.getFirst();
  }

  static void assertFailedWith(SessionRecord session, ClusterError... errors) {
    assertThat(session.getError()).as("the error of %s", session).isNotNull();
    assertThat(session.getError().getCode())
        .isIn(Arrays.stream(errors).map(ClusterError::getCode).toList());
  }

  static long getDurationMillis(SessionRecord session) {
    return TimeUnit.NANOSECONDS.toMillis(session.getEndTime() - session.getStartTime());
  }
}
