package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.node.NodeStatus;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The availability that docs/architecture.md describes, in simulated time. */
class ResilienceScenarioTest extends Scenario {
  private static final int ROUND_MILLIS = 25;

  ResilienceScenarioTest() {
    super(ClusterConfig.createDefault(2));
  }

  @Test
  void drainingASiteRollsBackNoTransaction() {
    HostedReplica firstPrimary = getReplica(0, 0);
    HostedReplica secondPrimary = getReplica(1, 0);
    List<SessionRecord> transactions =
        runRounds(
            60,
            round -> {
              if (round == 20) {
                drainReplica(firstPrimary);
                drainReplica(secondPrimary);
              }
              // Both orders, so that each primary has transactions that still need the other one.
              Row first = new Row(round % 2, round % 18);
              Row second = new Row(1 - round % 2, round % 18);
              return start("c", planTwoWrites(first, second, 0));
            });

    assertThat(firstPrimary.findStatus().role()).isEqualTo(NodeStatus.Role.REPLICA);
    assertThat(secondPrimary.findStatus().role()).isEqualTo(NodeStatus.Role.REPLICA);
    assertThat(transactions).allMatch(SessionRecord::isSuccessful);
  }

  @Test
  void idleTransactionDelaysATransferForALimitedTime() {
    SessionRecord idle = start("c", planTwoWrites(X, new Row(0, 1), SECONDS.toNanos(10)));
    runForMillis(500);
    drainReplica(getReplica(0, 0));
    runForMillis(500);

    assertThat(getDurationMillis(run("c", planWrite(new Row(0, 2))))).isLessThan(200);
    runForMillis(2500);
    assertThat(getReplica(0, 0).findStatus().role()).isEqualTo(NodeStatus.Role.REPLICA);
    simulation.waitForSessions();
    assertFailedWith(idle, ClusterError.CONFLICT);
  }

  @ParameterizedTest
  @CsvSource({"a, false", "b, false", "a, true", "b, true"})
  void noReadWaitsThroughASiteLossAndWritesResume(String lostSite, boolean isKilled) {
    List<SessionRecord> writes = new ArrayList<>();
    List<SessionRecord> otherReads = new ArrayList<>();
    String otherSite = lostSite.equals("a") ? "b" : "a";
    List<SessionRecord> reads =
        runRounds(
            240,
            round -> {
              if (round == 40 && isKilled) {
                cluster.getMembers(lostSite).forEach(Member::crash);
              } else if (round == 40) {
                cluster.getMembers(lostSite).forEach(member -> addFault(member.pause()));
              }
              writes.add(start("c", planWrite(new Row(round % 2, round % 16))));
              otherReads.add(start(otherSite, planRead(Mode.CUT, X, Y)));
              otherReads.add(start("c", planRead(Mode.CUT, new Row(0, 17), new Row(1, 17))));
              return start("c", planRead(Mode.CUT, X, Y));
            });

    assertThat(otherReads).allMatch(read -> read.isSuccessful() && getDurationMillis(read) <= 10);
    // The first write of X after the loss is 200 ms later, so it waits in place of these reads.
    assertThat(reads).allMatch(read -> read.isSuccessful() && getDurationMillis(read) <= 10);
    // Below the timeout of a connection to the silent primary.
    assertThat(writes).allMatch(write -> write.isSuccessful() && getDurationMillis(write) < 1800);
  }

  @Test
  void writeThatWaitedForALockSurvivesASecondFailover() {
    getNode(0, 0).crash();
    runForMillis(200);
    start("b", planTwoWrites(X, new Row(0, 1), SECONDS.toNanos(10)));
    SessionRecord waiter = start("a", planWrite(X));
    runForMillis(5500);
    getNode(0, 1).crash();
    simulation.waitForSessions();

    assertThat(waiter.getError()).isNull();
    assertThat(getDurationMillis(waiter)).isGreaterThan(5500);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void readsAvoidAPausedReplicaWithinASecond(int replicaIndex) {
    addFault(getNode(0, replicaIndex).pause());
    List<SessionRecord> reads = runRounds(120, _ -> start("b", planRead(Mode.CUT, X)));

    assertThat(reads).allMatch(read -> read.isSuccessful() && getDurationMillis(read) <= 20);
    assertThat(reads.subList(1000 / ROUND_MILLIS, reads.size()))
        .allMatch(read -> getDurationMillis(read) < 4);
  }

  @Test
  void laggingOnlyReplicaOfASiteHoldsNoReadBack() {
    delayApply(getReplica(0, 4), 20);
    runForMillis(1000);
    run("c", planWrite(Y));
    runForMillis(500);

    SessionRecord read = run("c", planRead(Mode.CUT, X, Y));

    assertThat(countSeenWrites(read).getLast()).isEqualTo(countCommittedWrites(Y).getFirst());
    assertThat(getDurationMillis(read)).isLessThan(150);
  }

  @Test
  void shardWithoutAQuorumStopsHoldingTheSiteCutBack() {
    cluster.getNodes(0).subList(0, 3).forEach(Member::crash);
    runForMillis(4000);
    run("c", planWrite(Y));
    runForMillis(500);

    assertThat(countSeenWrites(run("c", planRead(Mode.CUT, Y)))).isEqualTo(countCommittedWrites(Y));
  }

  @Test
  void shardWithoutAQuorumDelaysNoReadOfAnotherShard() {
    cluster.getNodes(0).subList(0, 3).forEach(Member::crash);
    List<SessionRecord> reads = runRounds(400, _ -> start("c", planRead(Mode.CUT, Y)));

    assertThat(reads).allMatch(read -> read.isSuccessful() && getDurationMillis(read) <= 10);
  }

  @Test
  void onlyReplicaOfASiteKeepsItsReadsAndHandsOnThePrimaryRole() {
    // The replicas of site b miss the last entries, so the replica of site c wins the election.
    Set<Machine> senders = SimulatedCluster.getMachines(cluster.getMembers("a"));
    Set<Machine> receivers = SimulatedCluster.getMachines(cluster.getMembers("b"));
    addFault(
        cluster
            .getNetwork()
            .partition(
                (sender, receiver) -> senders.contains(sender) && receivers.contains(receiver)));
    run("a", planWrite(X));
    cluster.getMembers("a").forEach(Member::crash);
    AtomicBoolean wasPrimary = new AtomicBoolean();
    List<SessionRecord> reads =
        runRounds(
            1200,
            5,
            _ -> {
              wasPrimary.compareAndSet(
                  false, getReplica(0, 4).findStatus().role() == NodeStatus.Role.PRIMARY);
              return start("c", SessionPlan.create(Mode.CUT, Statement.create(Kind.SCAN, X)));
            });

    assertThat(wasPrimary).isTrue();
    assertThat(getReplica(0, 4).findStatus().role()).isEqualTo(NodeStatus.Role.REPLICA);
    assertThat(reads).allMatch(read -> read.isSuccessful() && getDurationMillis(read) <= 10);
  }

  @Test
  void stallOfEveryReplicaCausesNoElection() {
    long term = getReplica(0, 0).findStatus().replication().term();
    List<Cancellable> pauses = cluster.getNodes(0).stream().map(Member::pause).toList();
    runForMillis(1500);
    pauses.forEach(Cancellable::cancel);
    runForMillis(3000);

    assertThat(getReplica(0, 0).findStatus().role()).isEqualTo(NodeStatus.Role.PRIMARY);
    assertThat(getReplica(0, 0).findStatus().replication().term()).isEqualTo(term);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void transactionIsNotRefusedByAReplicaThatHasJustCaughtUp(int replicaIndex) {
    Cancellable pause = getNode(0, replicaIndex).pause();
    runForMillis(8000);
    Statement scan = Statement.create(Kind.SCAN, X);
    List<SessionRecord> reads =
        runRounds(
            80,
            round -> {
              if (round == 20) {
                pause.cancel();
              }
              start("a", planWrite(X));
              return start(
                  "b", SessionPlan.create(Mode.CUT, scan, scan.withDelay(SECONDS.toNanos(1))));
            });

    assertThat(reads).allMatch(SessionRecord::isSuccessful);
  }

  private List<SessionRecord> runRounds(int roundCount, IntFunction<SessionRecord> startRound) {
    return runRounds(roundCount, ROUND_MILLIS, startRound);
  }

  private List<SessionRecord> runRounds(
      int roundCount, int roundMillis, IntFunction<SessionRecord> startRound) {
    List<SessionRecord> sessions = new ArrayList<>();
    for (int round = 0; round < roundCount; round++) {
      sessions.add(startRound.apply(round));
      runForMillis(roundMillis);
    }
    simulation.waitForSessions();
    return sessions;
  }

  private void drainReplica(HostedReplica replica) {
    replica.execute(node -> node.setDraining(true));
    addFault(() -> replica.execute(node -> node.setDraining(false)));
  }

  private static SessionPlan planTwoWrites(Row first, Row second, long delayNanos) {
    return SessionPlan.create(
        Mode.COMMIT,
        Statement.create(Kind.APPEND, first),
        Statement.create(Kind.APPEND, second).withDelay(delayNanos));
  }
}
