package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.Cluster;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Ways in which other databases let a write appear below a position that was already read. */
final class PositionScenarioTest extends Scenario {
  /** cockroachdb/cockroach#66512. */
  @Test
  void primaryAfterSiteLossWritesAboveEveryCutServed() {
    getNode(0, 0).advanceClock(SECONDS.toNanos(60));
    SessionRecord read =
        run("a", planRead(Mode.CUT, X).withToken(run("a", planWrite(X)).getPosition()));
    cluster.getMembers("a").forEach(Member::losePower);

    assertThat(runUntilSuccessful("b", planWrite(X)).getPosition())
        .isGreaterThan(read.getPosition());
  }

  /** Figure 8 of the Raft paper: a third primary commits the entry that the second one lacks. */
  @Test
  void primaryClosesNothingBelowItsFirstEntryBeforeThatCommits() {
    run("a", planWrite(X));
    Cancellable firstPartition = cluster.isolate(cluster.getMembers("a"));
    addFault(firstPartition);
    runForMillis(5);
    start("a", planWrite(X));
    HostedReplica secondPrimary = waitForElectionOutsideSiteA();
    addFault(cluster.isolate(cluster.getMembers(secondPrimary.getMachine().getSite())));
    firstPartition.cancel();
    runForMillis(5000);
    heal();

    assertThat(countCommittedWrites(X)).containsExactly(2);
  }

  private HostedReplica waitForElectionOutsideSiteA() {
    for (int elapsedMillis = 0; elapsedMillis < 5000; elapsedMillis++) {
      runForMillis(1);
      for (int index : List.of(1, 3, 4)) {
        if (getReplica(0, index).findStatus().replication().primaryIndex() == index) {
          return getReplica(0, index);
        }
      }
    }
    throw new AssertionError("No replica outside site a was elected in 5 s");
  }

  /** cockroachdb/cockroach#63672. */
  @Test
  void writeThatWaitedForALockIsAboveCutsClosedMeanwhile() {
    start(
        "a",
        SessionPlan.create(
            Mode.ROLLBACK,
            Statement.create(Kind.LOCK, X),
            Statement.create(Kind.GET, X).withDelay(SECONDS.toNanos(3))));
    runForMillis(200);
    SessionRecord waiting = start("a", planWrite(X));
    runForMillis(2000);
    SessionRecord read = run("b", planRead(Mode.CUT, X));
    simulation.waitForSessions();

    assertThat(countSeenWrites(read)).containsExactly(0);
    assertThat(waiting.getPosition()).isGreaterThan(read.getPosition());
  }

  /** cockroachdb/cockroach#62570, #121480 and #122016. */
  @Test
  void cutsStayConsistentThroughPrimaryTransfersWithDelayedReports() {
    Set<Machine> routers = SimulatedCluster.getMachines(cluster.getRouters());
    addFault(
        cluster
            .getNetwork()
            .delay((_, receiver) -> routers.contains(receiver), MILLISECONDS.toNanos(300)));
    addFault(simulation.startWorkload(100)::stop);
    for (int round = 1; round <= 20; round++) {
      int replicaIndex = round % SimulatedCluster.REPLICA_COUNT;
      cluster
          .getReplicas()
          .forEach(replica -> replica.execute(node -> node.transferPrimary(replicaIndex)));
      runForMillis(700);
    }
    assertThat(cluster.getCounters().getValues().get("replication_primary_transfers_total"))
        .isGreaterThan(10);
  }

  /** tikv/tikv#8468 and #8508. */
  @Test
  void nextPrimaryWritesAboveASnapshotThatOnlyTheOldOneKnew() {
    addFault(cluster.isolate(cluster.getMembers("a")));
    getRouter("a").advanceClock(SECONDS.toNanos(60));
    SessionRecord read = run("a", planRead(Mode.ROLLBACK, X));
    SessionRecord write = runUntilSuccessful("b", planWrite(X));

    if (read.isSuccessful()) {
      assertThat(write.getPosition()).isGreaterThan(read.getPosition());
    }
  }

  /** tikv/tikv#10443. */
  @Test
  void tokenFromTheFutureIsRefusedAndMovesNoClock() {
    long futureToken = run("a", planWrite(X)).getPosition() + SECONDS.toNanos(3600);
    for (Mode mode : List.of(Mode.CUT, Mode.LONG_SNAPSHOT, Mode.COMMIT)) {
      assertFailedWith(
          run("a", planRead(mode, X, Y).withToken(futureToken)), ClusterError.NOT_FRESH);
    }
    assertFailedWith(run("a", planWrite(X).withToken(futureToken)), ClusterError.NOT_FRESH);

    SessionRecord write = run("a", planWrite(X, Y));
    assertThat(write.getError()).isNull();
    assertThat(write.getPosition()).isLessThan(futureToken - SECONDS.toNanos(3000));
  }

  @Test
  void routerWithoutReportsStillKeepsOneCut() {
    getRouter("c").crash();
    getRouter("c").start();
    runForMillis(1);

    assertThat(getRouter("c").findGateway().cluster().chooseCut(0)).isPositive();
  }

  @Test
  void transactionOnAResumedRouterDoesNotStartAtTheStalenessBound() {
    addFault(getRouter("c").pause());
    for (int round = 0; round < 80; round++) {
      start("a", planWrite(X));
      runForMillis(100);
    }
    heal();
    Statement read = Statement.create(Kind.GET, X);
    SessionRecord reader =
        run("c", SessionPlan.create(Mode.CUT, read, read.withDelay(SECONDS.toNanos(2))));

    assertThat(countSeenWrites(reader)).hasSize(2).allMatch(writeCount -> writeCount >= 70);
  }

  /** pingcap/tidb#56809. */
  @Test
  void replicaValidatesEveryCutThatItIsAskedFor() {
    long oldPosition = run("a", planWrite(X)).getPosition();
    long newPosition = run("a", planWrite(X)).getPosition();
    runForMillis(5500);
    HostedReplica replica = getReplica(0, 1);

    assertThat(readDirectly(replica, newPosition, Cluster.MAX_STALENESS_NANOS))
        .isInstanceOf(Reply.Rows.class);
    assertThat(readDirectly(replica, oldPosition, Cluster.MAX_STALENESS_NANOS))
        .isInstanceOf(Reply.TooOld.class);
    runForMillis(5000);
    assertThat(readDirectly(replica, oldPosition, ReadOptions.UNCHECKED))
        .isNotInstanceOf(Reply.Rows.class);
    assertThat(readDirectly(replica, newPosition + SECONDS.toNanos(60), ReadOptions.UNCHECKED))
        .isNotInstanceOf(Reply.Rows.class);
  }
}
