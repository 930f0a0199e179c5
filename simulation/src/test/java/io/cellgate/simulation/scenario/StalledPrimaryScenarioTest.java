package io.cellgate.simulation.scenario;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import io.cellgate.simulation.runtime.SimulatedDisk;
import io.cellgate.simulation.workload.Operation.Kind;
import io.cellgate.simulation.workload.Row;
import io.cellgate.simulation.workload.SessionPlan;
import io.cellgate.simulation.workload.SessionPlan.Mode;
import io.cellgate.simulation.workload.SessionRecord;
import io.cellgate.simulation.workload.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Autocommit statements on a primary that cannot commit, or that their router cannot reach. */
final class StalledPrimaryScenarioTest extends Scenario {
  private static final long LOCK_WAIT_TIMEOUT_NANOS = SECONDS.toNanos(50);

  /** Returns a write to X, after which three followers acknowledge the lease, but no entry. */
  private SessionRecord startStalledWrite() {
    for (int index = 2; index < 5; index++) {
      SimulatedDisk disk = getNode(0, index).getData().log();
      disk.setRefusesWrites(true);
      addFault(() -> disk.setRefusesWrites(false));
    }
    SessionRecord write = startStatement(Kind.APPEND, X);
    runForMillis(150);
    return write;
  }

  private SessionRecord startStatement(Kind kind, Row row) {
    return start(
        "a",
        SessionPlan.create(Mode.AUTOCOMMIT, Statement.create(kind, row))
            .withLimit(LOCK_WAIT_TIMEOUT_NANOS));
  }

  @Test
  void statementsFailInTimeWhileThePrimaryCannotCommit() {
    SessionRecord logged = startStalledWrite();
    SessionRecord dependent = startStatement(Kind.LOCK, X);
    runForMillis(3000);
    SessionRecord late = startStatement(Kind.APPEND, new Row(0, 2));
    runForMillis(6000);

    assertThat(cluster.findPrimary(0)).isSameAs(getReplica(0, 0));
    assertFailedWith(dependent, ClusterError.NO_PRIMARY);
    assertFailedWith(late, ClusterError.NO_PRIMARY);
    runForMillis(7000);
    assertFailedWith(logged, ClusterError.OUTCOME_UNKNOWN);
  }

  @Test
  void overdueCommitSucceedsIfTheQuorumReturnsInTime() {
    SessionRecord write = startStalledWrite();
    runForMillis(7000);
    heal();
    runForMillis(7000);

    assertThat(write.isFinished()).isTrue();
    assertThat(write.getError()).isNull();
  }

  @ParameterizedTest
  @EnumSource(names = {"GET", "LOCK"})
  void readWhoseReplyIsLostHasNoUnknownOutcome(Kind kind) {
    addFault(cluster.isolate(List.of(getRouter("a"))));
    SessionRecord read = startStatement(kind, X);
    runForMillis(15_000);

    assertFailedWith(read, ClusterError.NO_PRIMARY);
  }
}
