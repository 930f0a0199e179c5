package io.cellgate.simulation.scenario;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.simulation.workload.CounterProgram.Action.INCREMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Many statements wait for a shard that has no primary. */
final class PrimaryWaitScenarioTest extends Scenario {
  private static final int SESSION_COUNT = 200;

  @ParameterizedTest
  @EnumSource(names = {"COMMIT", "STRONG_CUT"})
  void waitingStatementsRunNoTasksOfTheirOwn(Mode mode) {
    cluster.getNodes().forEach(Member::crash);
    runForMillis(2000);
    long idleEventCount = countEventsOfOneSecond();
    List<SessionRecord> refused = startSessions(planRead(mode, X));
    runForMillis(1000);

    assertThat(countEventsOfOneSecond() - idleEventCount).isLessThan(SESSION_COUNT);
    assertThat(refused).noneMatch(SessionRecord::isFinished);
    runForMillis(3100);
    refused.forEach(session -> assertFailedWith(session, ClusterError.NO_PRIMARY));

    List<SessionRecord> resumed = startSessions(planRead(mode, X));
    heal();
    simulation.waitForSessions();
    assertThat(resumed).map(SessionRecord::getError).containsOnlyNulls();
  }

  /** The primary refuses new transactions for 2 s, while it waits for an open one. */
  @Test
  void refusedStatementsBackOffAndFollowTheNewPrimary() {
    ScriptedTransaction open =
        new ScriptedTransaction(simulation, getRouter("a").findGateway(), READ_COMMITTED);
    assertThat(open.run(INCREMENT, 0, 0)).isEqualTo("0");
    long idleEventCount = countEventsOfOneSecond();
    getReplica(0, 0).execute(replica -> replica.transferPrimary(2));
    runForMillis(200);
    List<SessionRecord> sessions = startSessions(planRead(Mode.COMMIT, X));
    runForMillis(500);
    long eventCount = countEventsOfOneSecond() - idleEventCount;
    open.close();

    assertThat(sessions).noneMatch(SessionRecord::isFinished);
    assertThat(eventCount).isLessThan(20L * SESSION_COUNT);
    runForMillis(500);
    assertThat(sessions).allMatch(session -> session.isFinished() && session.getError() == null);
  }

  private List<SessionRecord> startSessions(SessionPlan plan) {
    return Stream.generate(() -> start("a", plan)).limit(SESSION_COUNT).toList();
  }

  private long countEventsOfOneSecond() {
    long startCount = scheduler.getEventCount();
    runForMillis(1000);
    return scheduler.getEventCount() - startCount;
  }
}
