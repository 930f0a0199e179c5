package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
    simulation.waitUntilSolved(
        () -> getMonitor("a").getRecentWrites().hasStartCut() ? null : "no start cut");
    assertThat(countSeenWrites(run("a", planRead(Mode.CUT, X)))).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void guaranteeYieldsOnlyWhileAShardHasNoPrimary(boolean raisesWhenClosed) {
    getMonitor("c").setRaisingWhenClosed(raisesWhenClosed);
    run("c", planWrite(X));
    runForMillis(200);
    getNode(1, 0).crash();
    runForMillis(500);
    run("c", planWrite(X));
    SessionRecord readInFailover =
        run("c", SessionPlan.create(Mode.CUT, Statement.create(Kind.SCAN, X, Y)));

    assertThat(countSeenWrites(readInFailover)).containsExactly(1, 0);
    assertThat(getDurationMillis(readInFailover)).isLessThan(10);
    assertThat(cluster.getCounters().getValues().get("router_reads_behind_own_writes_total"))
        .isEqualTo(1);

    runUntilSuccessful("c", planWrite(Y));
    runForMillis(100);
    run("c", planWrite(X));
    assertThat(countSeenWrites(run("c", planRead(Mode.CUT, X, Y)))).containsExactly(3, 1);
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
  void guaranteeHoldsForATokenThatIsAheadOfTheShardWithoutAPrimary() {
    getNode(1, 0).crash();
    runForMillis(500);
    long token = run("c", planWrite(OTHER_ROW)).getPosition();
    run("c", planWrite(X));
    assertThat(getMonitor("c").getFailoverLimit()).isLessThan(token);

    assertThat(countSeenWrites(run("c", planRead(Mode.CUT, X).withToken(token))))
        .containsExactly(1);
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

    for (int round = 0; round < 100; round++) {
      runForMillis(10);
      assertThat(getMonitor("a").getFailoverLimit()).isEqualTo(Long.MAX_VALUE);
    }
  }

  @Test
  @OneReplicaPerNode
  void guaranteeResumesOnceTheSiteCutHasLeftAShardBehind() {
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

  private ClusterMonitor getMonitor(String site) {
    return getRouter(site).findGateway().cluster().getMonitor();
  }

  /** Keeps the site cut below new writes of shard 0, although that shard has closed them. */
  private void holdSiteCutBack() {
    cluster.getReplicas(1).forEach(replica -> delayApply(replica, 2));
    runForMillis(3000);
  }
}
