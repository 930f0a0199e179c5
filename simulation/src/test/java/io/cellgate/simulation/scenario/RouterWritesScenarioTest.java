package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.Operation;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A read without a token sees the writes that its router has acknowledged. */
final class RouterWritesScenarioTest extends Scenario {
  private static final Row OTHER_ROW = new Row(0, 2);

  @ParameterizedTest
  @EnumSource(names = {"GET", "SCAN"})
  void readSeesEachWriteAtOnceWhileTheSiteCutIsBehind(Kind kind) {
    holdSiteCutBack();
    for (int writeCount = 1; writeCount <= 10; writeCount++) {
      run("a", planWrite(X));
      assertThat(countSeenWrites(run("a", SessionPlan.create(Mode.CUT, Statement.create(kind, X)))))
          .containsExactly(writeCount);
    }
  }

  @Test
  void readSeesEachCrossShardWriteAtOnce() {
    for (int writeCount = 1; writeCount <= 10; writeCount++) {
      run("a", planWrite(X, Y));
      assertThat(countSeenWrites(run("a", planRead(Mode.CUT, Y)))).containsExactly(writeCount);
    }
  }

  /** A locking read that changes nothing stands for an UPDATE that finds its value stored. */
  @ParameterizedTest
  @CsvSource({"LOCK,", "SCAN_FOR_UPDATE,", "LOCK, 0", "LOCK, 1"})
  void readSeesWhatAStatementFoundAlreadyWritten(Kind kind, Integer writtenShard) {
    holdSiteCutBack();
    run("b", planWrite(X));
    Map<Integer, List<Operation>> operations = new TreeMap<>();
    operations.put(0, new ArrayList<>(Statement.create(kind, X).operations().get(0)));
    if (writtenShard != null) {
      operations
          .computeIfAbsent(writtenShard, _ -> new ArrayList<>())
          .add(new Operation(Kind.APPEND, OTHER_ROW.key()));
    }
    Statement statement = new Statement(operations, 0, Integer.MAX_VALUE, false);
    assertThat(run("a", SessionPlan.create(Mode.AUTOCOMMIT, statement)).getError()).isNull();

    assertThat(countSeenWrites(run("a", planRead(Mode.CUT, X)))).containsExactly(1);
  }

  @Test
  void readOfOtherKeysStaysAtTheSiteCut() {
    holdSiteCutBack();
    long position = run("a", planWrite(X)).getPosition();

    assertThat(run("a", planRead(Mode.CUT, OTHER_ROW)).getPosition()).isLessThan(position);
  }

  @Test
  void transactionCoversWritesThatItsFirstStatementDoesNotTouch() {
    holdSiteCutBack();
    run("a", planWrite(X));
    SessionPlan plan =
        SessionPlan.create(
            Mode.CUT, Statement.create(Kind.GET, OTHER_ROW), Statement.create(Kind.GET, X));

    assertThat(countSeenWrites(run("a", plan))).containsExactly(0, 1);
  }

  @Test
  void restartedRouterSeesItsEarlierWrites() {
    holdSiteCutBack();
    run("a", planWrite(X));
    // The new router hears of the lagging shard first, so its site cut starts below the write.
    Set<Machine> replicas = SimulatedCluster.getMachines(cluster.getNodes(0));
    Set<Machine> routers = SimulatedCluster.getMachines(cluster.getRouters());
    Cancellable partition =
        cluster
            .getNetwork()
            .partition(
                (sender, receiver) -> replicas.contains(sender) && routers.contains(receiver));
    runForMillis(100);
    getRouter("a").crash();
    getRouter("a").start();
    runForMillis(300);
    partition.cancel();

    assertThat(countSeenWrites(run("a", planRead(Mode.CUT, X)))).containsExactly(1);
    // That was a strong read. Later ones rely on the start cut.
    runForMillis(200);
    assertThat(getMonitor("a").getRecentWrites().hasStartCut()).isTrue();
    assertThat(countSeenWrites(run("a", planRead(Mode.CUT, X)))).containsExactly(1);
  }

  @Test
  void restartedRouterThatCannotReachAPrimaryMissesNoWrite() {
    cluster.getReplicas(1).forEach(replica -> delayApply(replica, 3));
    runForMillis(4000);
    Machine router = getRouter("c").getMachine();
    Machine primary = getReplica(0, 0).getMachine();
    run("c", planWrite(X));
    addFault(
        cluster
            .getNetwork()
            .partition((sender, receiver) -> sender.equals(router) && receiver.equals(primary)));
    getRouter("c").crash();
    getRouter("c").start();
    runForMillis(300);

    SessionRecord read = run("c", planRead(Mode.CUT, X));
    if (read.isSuccessful()) {
      assertThat(countSeenWrites(read)).containsExactly(1);
    } else {
      assertFailedWith(read, ClusterError.NO_PRIMARY, ClusterError.NOT_FRESH);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void guaranteeHoldsWhileAShardWithAPrimaryStalls(boolean isItsTrackerPaused) {
    if (isItsTrackerPaused) {
      addFault(getRouter("b").pause());
    }
    cluster.getReplicas(1).forEach(replica -> delayApply(replica, 3));
    runForMillis(1500);
    run("c", planWrite(X));

    assertThat(countSeenWrites(run("c", planRead(Mode.CUT, X)))).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 90})
  void guaranteeHoldsThroughAShortPauseOfAPrimaryWhoseTrackerIsDown(int phaseMillis) {
    getRouter("b").crash();
    runForMillis(1000 + phaseMillis);
    scheduler.schedule(MILLISECONDS.toNanos(300), getNode(1, 0).pause()::cancel);
    assertReadsSeeWritesDuring(600, "a");
  }

  @Test
  void heldReplyDoesNotWaitForAShardThatIsFarBehind() {
    getMonitor("a").getHoldPolicy().forceHolding();
    holdSiteCutBack();
    assertThat(getDurationMillis(run("a", planWrite(X)))).isLessThan(150);
    assertThat(countSeenWrites(run("a", planRead(Mode.CUT, X, Y)))).containsExactly(1, 0);
  }

  /** Ten statements with 10 ms between them, and a commit of 40 ms plus its hold. */
  @Test
  void statementsOfAnOpenTransactionAreNotHeld() {
    getMonitor("a").getHoldPolicy().forceHolding();
    Statement[] statements = new Statement[10];
    Arrays.fill(statements, Statement.create(Kind.APPEND, X).withDelay(MILLISECONDS.toNanos(10)));
    runForMillis(1000);
    SessionPlan plan = SessionPlan.create(Mode.COMMIT, statements);
    SessionRecord transaction = start("a", plan.withIsolation(IsolationLevel.READ_COMMITTED));
    while (!transaction.isFinished()) {
      start("a", planWrite(OTHER_ROW));
      start("b", planWrite(Y));
      runForMillis(10);
    }

    assertThat(transaction.getError()).isNull();
    assertThat(getDurationMillis(transaction)).isLessThan(220);
  }

  @Test
  @OneReplicaPerNode
  void readSeesWhatAStatementFoundAlreadyWrittenWhileRepliesAreHeld() {
    getMonitor("a").getHoldPolicy().forceHolding();
    for (int writeCount = 1; writeCount <= 10; writeCount++) {
      Cancellable pause = getNode(1, 0).pause();
      run("b", planWrite(X));
      scheduler.schedule(MILLISECONDS.toNanos(30), pause::cancel);
      Mode mode = writeCount % 2 == 0 ? Mode.AUTOCOMMIT : Mode.COMMIT;
      SessionPlan plan = SessionPlan.create(mode, Statement.create(Kind.LOCK, X));
      assertThat(run("a", plan.withIsolation(IsolationLevel.READ_COMMITTED)).getError()).isNull();

      assertThat(countSeenWrites(run("a", planRead(Mode.CUT, X)))).containsExactly(writeCount);
      runForMillis(300);
    }
  }

  @Test
  void guaranteeHoldsInAFailover() {
    addFault(getNode(1, 0).pause());
    runForMillis(500);
    run("c", planWrite(X));

    assertThat(countSeenWrites(run("c", planRead(Mode.CUT, X)))).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void guaranteeHoldsForWritesAtEveryMomentOfAFailover(boolean raisesWhenClosed) {
    getMonitor("c").setRaisingWhenClosed(raisesWhenClosed);
    addFault(getNode(1, 0).pause());
    assertReadsSeeWritesDuring(2000, "c");
  }

  @ParameterizedTest
  @CsvSource({"false, AUTOCOMMIT", "true, AUTOCOMMIT", "false, COMMIT"})
  void commitInAFailoverDelaysNoRead(boolean raisesWhenClosed, Mode mode) {
    getMonitor("c").setRaisingWhenClosed(raisesWhenClosed);
    run("c", planWrite(X));
    runForMillis(200);
    addFault(getNode(1, 0).pause());
    runForMillis(300);
    SessionRecord write = start("c", SessionPlan.create(mode, Statement.create(Kind.APPEND, X)));
    runForMillis(200);
    SessionRecord readInFailover =
        run("c", SessionPlan.create(Mode.CUT, Statement.create(Kind.SCAN, X, Y)));

    assertThat(write.isFinished()).isFalse();
    assertThat(countSeenWrites(readInFailover)).containsExactly(1, 0);
    assertThat(getDurationMillis(readInFailover)).isLessThan(10);

    simulation.waitForSessions();
    assertThat(write.getError()).isNull();
    assertThat(countSeenWrites(run("c", planRead(Mode.CUT, X, Y)))).containsExactly(2, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {450, 1000})
  @OneReplicaPerNode
  void primaryWithASlowDiskDelaysNoCommitOfAnotherShard(int latencyMillis) {
    Machine machine = getNode(1, 0).getMachine();
    long originalNanos = machine.getDiskLatencyNanos();
    machine.setDiskLatencyNanos(MILLISECONDS.toNanos(latencyMillis));
    addFault(() -> machine.setDiskLatencyNanos(originalNanos));

    for (int round = 0; round < 100; round++) {
      if (round % 10 == 0) {
        start("b", planWrite(Y));
      }
      // A commit takes one round trip of 40 ms, and the shortest delay adds 20 ms.
      assertThat(getDurationMillis(run("a", planWrite(X)))).isLessThan(50);
    }
    assertThat(countSeenWrites(run("a", planRead(Mode.CUT, X)))).containsExactly(100);
  }

  @Test
  @OneReplicaPerNode
  void shardWithoutAQuorumDelaysOtherCommitsNoLongerThanAnElection() {
    cluster.getNodes(1).forEach(node -> addFault(node.pause()));
    runForMillis(300);

    assertThat(getDurationMillis(run("c", planWrite(X)))).isLessThan(1300);
    assertThat(getDurationMillis(run("c", planWrite(X)))).isLessThan(200);
    assertThat(countSeenWrites(run("c", planRead(Mode.CUT, X)))).containsExactly(2);
  }

  @Test
  @OneReplicaPerNode
  void readThatWaitsForClosedPositionsEndsWhenNoReplicaReports() {
    getMonitor("a").setRaisingWhenClosed(true);
    cluster.getNodes(1).forEach(node -> addFault(node.pause()));
    run("a", planWrite(X));
    cluster.getNodes(0).forEach(node -> addFault(node.pause()));

    SessionRecord read = run("a", SessionPlan.create(Mode.CUT, Statement.create(Kind.SCAN, X)));
    assertFailedWith(read, ClusterError.NOT_FRESH);
  }

  @Test
  void guaranteeHoldsWhileAPausedPrimaryHasItsLease() {
    addFault(getNode(1, 0).pause());
    runForMillis(500);
    run("c", planWrite(X));
    SessionRecord reader = start("c", planRead(Mode.CUT, X, Y));
    heal();
    simulation.waitForSessions();

    assertThat(countSeenWrites(reader)).containsExactly(1, 0);
  }

  @Test
  void guaranteeHoldsWhileAShardWithAPrimaryDoesNotAdvance() {
    cluster.getReplicas(1).forEach(replica -> delayApply(replica, 3));
    runForMillis(2000);
    run("a", planWrite(X));

    assertThat(countSeenWrites(run("a", planRead(Mode.CUT, X, Y)))).containsExactly(1, 0);
  }

  @Test
  void readThatWaitsForEveryShardOnARouterThatIsCutOffEnds() {
    holdSiteCutBack();
    getMonitor("a").setRaisingWhenClosed(true);
    run("a", planWrite(X));
    Machine router = getRouter("a").getMachine();
    addFault(cluster.getNetwork().partition((_, receiver) -> receiver.equals(router)));

    assertFailedWith(run("a", planRead(Mode.CUT, X)), ClusterError.NOT_FRESH);
  }

  @Test
  void restartedRouterWaitsForAPrimaryThatAnswersLate() {
    run("c", planWrite(X));
    getRouter("c").crash();
    Machine primary = getReplica(0, 0).getMachine();
    Machine router = getRouter("c").getMachine();
    addFault(
        cluster
            .getNetwork()
            .partition((sender, receiver) -> sender.equals(primary) && receiver.equals(router)));
    getRouter("c").start();
    runForMillis(2500);
    SessionRecord reader = start("c", planRead(Mode.CUT, X));
    runForMillis(1000);
    assertThat(reader.isFinished()).isFalse();
    heal();
    simulation.waitForSessions();

    assertThat(countSeenWrites(reader)).containsExactly(1);
  }

  @Test
  void guaranteeHoldsWhenAnotherSitesRouterOrThisRouterPauses() {
    addFault(getRouter("b").pause());
    runForMillis(1000);
    Cancellable pause = getRouter("a").pause();
    runForMillis(2000);
    pause.cancel();

    assertReadsSeeWritesDuring(1000, "a");
  }

  @Test
  @OneReplicaPerNode
  void guaranteeHoldsOnceTheSiteCutHasLeftAShardBehind() {
    cluster.getNodes(1).forEach(node -> addFault(node.pause()));
    runForMillis(4500);
    run("a", planWrite(X));

    assertThat(countSeenWrites(run("a", planRead(Mode.CUT, X)))).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 20})
  void lateLookupOfAStatementIsNotRefused(int delaySeconds) {
    SessionRecord reader =
        start(
            "a",
            SessionPlan.create(
                Mode.LATE_LOOKUPS,
                Statement.create(Kind.GET, X),
                Statement.create(Kind.GET, Y).withDelay(SECONDS.toNanos(delaySeconds))));
    for (int round = 0; round < 10 * delaySeconds; round++) {
      runForMillis(100);
      start("b", planWrite(Y));
    }
    simulation.waitForSessions();

    assertThat(countSeenWrites(reader)).containsExactly(0, 0);
  }

  /** Writes {@link #X} every 50 ms, and reads it with {@link #Y} every 10 ms. */
  private void assertReadsSeeWritesDuring(int millis, String site) {
    List<SessionRecord> writes = new ArrayList<>();
    List<SessionRecord> reads = new ArrayList<>();
    for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis += 10) {
      if (elapsedMillis % 50 == 0) {
        writes.add(start(site, planWrite(X)));
      }
      reads.add(start(site, planRead(Mode.CUT, X, Y)));
      runForMillis(10);
    }
    simulation.waitForSessions();
    for (SessionRecord read : reads) {
      long acknowledgedCount =
          writes.stream().filter(write -> write.isAcknowledgedBefore(read.getStartTime())).count();
      assertThat((long) countSeenWrites(read).getFirst()).isGreaterThanOrEqualTo(acknowledgedCount);
    }
  }

  private ClusterMonitor getMonitor(String site) {
    return getRouter(site).findGateway().cluster().getClient().getMonitor();
  }

  /** Keeps the site cut below new writes of shard 0, although that shard has closed them. */
  private void holdSiteCutBack() {
    cluster.getReplicas(1).forEach(replica -> delayApply(replica, 2));
    runForMillis(3000);
  }
}
