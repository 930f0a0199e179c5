package io.cellgate.workload.verify.check;

import io.cellgate.workload.verify.history.GuardEvent;
import io.cellgate.workload.verify.history.GuardedWrite;
import io.cellgate.workload.verify.history.GuardedWrite.Guard;
import io.cellgate.workload.verify.history.Operation;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Checks that each committed guarded write has counted exactly the entries before its own. */
final class GuardChecker {
  private static final int LOCK_NOWAIT_CODE = 3572;

  private GuardChecker() {}

  static void checkGuards(
      List<GuardEvent> events, Set<Integer> documentedErrorCodes, Violations violations) {
    Set<Long> entryIds = new HashSet<>();
    List<GuardedWrite> writes = new ArrayList<>();
    for (GuardEvent event : events) {
      switch (event) {
        case GuardedWrite write -> writes.add(write);
        case GuardedWrite.FinalEntries entries -> entryIds.addAll(entries.entryIds());
      }
    }
    writes.forEach(write -> checkError(write, documentedErrorCodes, violations));
    if (!writes.isEmpty()
        && events.stream().noneMatch(GuardedWrite.FinalEntries.class::isInstance)) {
      violations.addViolation(
          Anomaly.CLUSTER_FAILURE,
          "the history is incomplete: it ends before the final read of its %d guarded writes"
              .formatted(writes.size()));
      return;
    }
    Map<Long, List<GuardedWrite>> commitsBySubject = new TreeMap<>();
    for (GuardedWrite write : writes) {
      if (entryIds.contains(write.entryId())) {
        commitsBySubject.computeIfAbsent(write.subjectId(), _ -> new ArrayList<>()).add(write);
        if (!write.outcome().mayHaveEffect()) {
          violations.addViolation(Anomaly.ABORTED_WRITE, "an entry exists for " + write);
        }
      } else if (write.outcome() == Operation.Outcome.SUCCEEDED) {
        violations.addViolation(Anomaly.LOST_WRITE, "no entry exists for " + write);
      }
    }
    commitsBySubject.values().forEach(commits -> checkSubject(commits, violations));
    countCommits(events)
        .forEach((guard, count) -> {
          if (count == 0) {
            violations.addViolation(Anomaly.LOW_AVAILABILITY, "no write committed with " + guard);
          }
        });
  }

  /** Returns the number of acknowledged writes of each guard that was tried. */
  static Map<Guard, Integer> countCommits(List<GuardEvent> events) {
    Map<Guard, Integer> counts = new EnumMap<>(Guard.class);
    for (GuardEvent event : events) {
      if (event instanceof GuardedWrite write) {
        counts.merge(
            write.guard(), write.outcome() == Operation.Outcome.SUCCEEDED ? 1 : 0, Integer::sum);
      }
    }
    return counts;
  }

  private static void checkError(
      GuardedWrite write, Set<Integer> documentedErrorCodes, Violations violations) {
    Operation.Failure error = write.error();
    if (error != null
        && !documentedErrorCodes.contains(error.code())
        && !(write.guard() == Guard.NOWAIT && error.code() == LOCK_NOWAIT_CODE)) {
      violations.addViolation(Anomaly.UNDOCUMENTED_ERROR, write.toString());
    }
  }

  private static void checkSubject(List<GuardedWrite> commits, Violations violations) {
    Guard guard = commits.getFirst().guard();
    if (guard.isForJobs()) {
      long enqueueCount = commits.stream().filter(write -> write.guard() == Guard.ENQUEUE).count();
      if (enqueueCount != 1 || commits.size() != 2) {
        report(Anomaly.JOB_NOT_DONE_ONCE, "one ENQUEUE and one worker", commits, violations);
      }
      return;
    }
    List<Integer> counts =
        commits.stream()
            .filter(write -> write.guard() != Guard.SHARED_PARENT_LOCK)
            .map(GuardedWrite::observedCount)
            .sorted()
            .toList();
    // Holders of a shared lock run side by side, and all come before the one that closes.
    List<Integer> expectedCounts =
        guard == Guard.SHARED_PARENT_LOCK || guard == Guard.CLOSE_PARENT
            ? List.of(commits.size() - 1)
            : IntStream.range(0, commits.size()).boxed().toList();
    if (!counts.isEmpty() && !counts.equals(expectedCounts)) {
      report(Anomaly.BROKEN_GUARD, "the counts " + expectedCounts, commits, violations);
    }
  }

  private static void report(
      Anomaly anomaly, String expectation, List<GuardedWrite> commits, Violations violations) {
    StringBuilder text = new StringBuilder("expected " + expectation + " among these commits");
    commits.forEach(commit -> text.append("\n    ").append(commit));
    violations.addViolation(anomaly, text.toString());
  }
}
