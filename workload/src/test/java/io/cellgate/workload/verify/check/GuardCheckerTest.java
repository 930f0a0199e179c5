package io.cellgate.workload.verify.check;

import static io.cellgate.workload.verify.history.GuardedWrite.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.workload.verify.history.GuardEvent;
import io.cellgate.workload.verify.history.GuardedWrite;
import io.cellgate.workload.verify.history.GuardedWrite.Guard;
import io.cellgate.workload.verify.history.Operation.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GuardCheckerTest {
  private final List<GuardEvent> events = new ArrayList<>();
  private final List<Long> entryIds = new ArrayList<>();

  @ParameterizedTest
  @EnumSource(names = {"PARENT_LOCK", "SHARED_RANGE_LOCK", "SERIALIZABLE_ROWS"})
  void findsTwoCommitsThatCountedTheSameEntries(Guard guard) {
    addWrite(guard, 0, Outcome.SUCCEEDED, true);
    addWrite(guard, 1, Outcome.UNKNOWN, false);
    addWrite(guard, 1, Outcome.UNKNOWN, true);
    assertThat(findAnomalies()).isEmpty();
    addWrite(guard, 1, Outcome.SUCCEEDED, true);
    assertThat(findAnomalies()).containsExactly(Anomaly.BROKEN_GUARD);
  }

  @Test
  void findsEntryThatTheClosingTransactionDidNotCount() {
    addWrite(Guard.SHARED_PARENT_LOCK, NONE, Outcome.SUCCEEDED, true);
    addWrite(Guard.SHARED_PARENT_LOCK, NONE, Outcome.SUCCEEDED, true);
    assertThat(findAnomalies()).isEmpty();
    addWrite(Guard.CLOSE_PARENT, 2, Outcome.SUCCEEDED, true);
    assertThat(findAnomalies()).isEmpty();
    addWrite(Guard.SHARED_PARENT_LOCK, NONE, Outcome.SUCCEEDED, true);
    assertThat(findAnomalies()).containsExactly(Anomaly.BROKEN_GUARD);
  }

  @Test
  void findsJobThatIsDoneNeverOrTwice() {
    addWrite(Guard.ENQUEUE, NONE, Outcome.SUCCEEDED, true);
    assertThat(findAnomalies()).containsExactly(Anomaly.JOB_NOT_DONE_ONCE);
    addWrite(Guard.SKIP_LOCKED, NONE, Outcome.SUCCEEDED, true);
    assertThat(findAnomalies()).isEmpty();
    addWrite(Guard.NOWAIT, NONE, Outcome.SUCCEEDED, true);
    assertThat(findAnomalies()).containsExactly(Anomaly.JOB_NOT_DONE_ONCE);
  }

  @Test
  void findsLostEntryEntryOfAFailedWriteAndGuardWithoutCommit() {
    addWrite(Guard.RANGE_LOCK, 0, Outcome.FAILED, true);
    addWrite(Guard.PARENT_LOCK, 1, Outcome.SUCCEEDED, false);
    assertThat(findAnomalies())
        .containsExactly(Anomaly.LOST_WRITE, Anomaly.ABORTED_WRITE, Anomaly.LOW_AVAILABILITY);
  }

  @Test
  void historyWithoutFinalReadIsIncompleteAndLosesNoWrite() {
    addWrite(Guard.ENQUEUE, 0, Outcome.SUCCEEDED, false);
    Violations violations = new Violations(List.of());
    GuardChecker.checkGuards(events, Set.of(), violations);
    assertThat(violations.getCounts().keySet()).containsExactly(Anomaly.CLUSTER_FAILURE);
  }

  static GuardedWrite createWrite(Guard guard, long entryId, int observedCount, Outcome outcome) {
    return new GuardedWrite(
        guard, guard.getMinIsolation(), 0, entryId, observedCount, 0, 1, outcome, null);
  }

  private void addWrite(Guard guard, int observedCount, Outcome outcome, boolean hasEntry) {
    long entryId = events.size();
    events.add(createWrite(guard, entryId, observedCount, outcome));
    if (hasEntry) {
      entryIds.add(entryId);
    }
  }

  private Set<Anomaly> findAnomalies() {
    List<GuardEvent> allEvents = new ArrayList<>(events);
    allEvents.add(new GuardedWrite.FinalEntries(entryIds));
    Violations violations = new Violations(List.of());
    GuardChecker.checkGuards(allEvents, Set.of(), violations);
    return violations.getCounts().keySet();
  }
}
