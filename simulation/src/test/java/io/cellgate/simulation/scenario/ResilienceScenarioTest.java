package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.node.NodeStatus;
import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The availability that docs/resilience.md describes, in simulated time. */
class ResilienceScenarioTest extends Scenario {
  private static final int ROUND_MILLIS = 25;

  ResilienceScenarioTest() {
    super(ClusterConfig.createDefault(2));
  }

  @Test
  void drainingASiteRollsBackNoTransaction() {
    SimulatedNode firstPrimary = getCopy(0, 0);
    SimulatedNode secondPrimary = getCopy(1, 0);
    List<SessionRecord> transactions =
        runRounds(
            60,
            round -> {
              if (round == 20) {
                drainCopy(firstPrimary);
                drainCopy(secondPrimary);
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
    drainCopy(getCopy(0, 0));
    runForMillis(500);

    assertThat(getDurationMillis(run("c", planWrite(new Row(0, 2))))).isLessThan(200);
    runForMillis(2500);
    assertThat(getCopy(0, 0).findStatus().role()).isEqualTo(NodeStatus.Role.REPLICA);
    simulation.waitForSessions();
    assertFailedWith(idle, ClusterError.CONFLICT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void noReadWaitsThroughASiteLossAndWritesResume(String lostSite) {
    List<SessionRecord> writes = new ArrayList<>();
    List<SessionRecord> reads =
        runRounds(
            240,
            round -> {
              if (round == 40) {
                cluster.getMembers(lostSite).forEach(member -> addFault(member.pause()));
              }
              writes.add(start("c", planWrite(new Row(round % 2, round % 16))));
              return start("c", planRead(Mode.CUT, X, Y));
            });

    assertThat(reads).allMatch(read -> read.isSuccessful() && getDurationMillis(read) <= 10);
    assertThat(writes).allMatch(write -> write.isSuccessful() && getDurationMillis(write) <= 3000);
  }

  @Test
  void readsAvoidAPausedReplicaWithinASecond() {
    addFault(getCopy(0, 1).pause());
    List<SessionRecord> reads = runRounds(120, _ -> start("b", planRead(Mode.CUT, X)));

    assertThat(reads).allMatch(read -> read.isSuccessful() && getDurationMillis(read) <= 20);
    assertThat(reads.subList(1000 / ROUND_MILLIS, reads.size()))
        .allMatch(read -> getDurationMillis(read) < 4);
  }

  @Test
  void shardWithoutAQuorumDelaysNoReadOfAnotherShard() {
    cluster.getCopies(0).subList(0, 3).forEach(Member::crash);
    List<SessionRecord> reads = runRounds(400, _ -> start("c", planRead(Mode.CUT, Y)));

    assertThat(reads).allMatch(read -> read.isSuccessful() && getDurationMillis(read) <= 10);
  }

  private List<SessionRecord> runRounds(int roundCount, IntFunction<SessionRecord> startRound) {
    List<SessionRecord> sessions = new ArrayList<>();
    for (int round = 0; round < roundCount; round++) {
      sessions.add(startRound.apply(round));
      runForMillis(ROUND_MILLIS);
    }
    simulation.waitForSessions();
    return sessions;
  }

  private void drainCopy(SimulatedNode copy) {
    copy.execute(node -> node.setDraining(true));
    addFault(() -> copy.execute(node -> node.setDraining(false)));
  }

  private static SessionPlan planTwoWrites(Row first, Row second, long delayNanos) {
    return SessionPlan.create(
        Mode.COMMIT,
        Statement.create(Kind.APPEND, first),
        Statement.create(Kind.APPEND, second).withDelay(delayNanos));
  }
}
