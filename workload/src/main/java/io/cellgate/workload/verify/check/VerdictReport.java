package io.cellgate.workload.verify.check;

import io.cellgate.workload.verify.history.History;
import io.cellgate.workload.verify.history.Operation;
import io.cellgate.workload.verify.history.Step;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Formats a verdict as text. */
public final class VerdictReport {
  private final StringBuilder text = new StringBuilder();

  private VerdictReport() {}

  public static String formatVerdict(History history, HistoryChecker.Verdict verdict) {
    VerdictReport report = new VerdictReport();
    report.addSummary(history, verdict);
    report.addAvailability(verdict.availability());
    report.addViolations(verdict.violations());
    return report.text.append(verdict.hasPassed() ? "\nPASSED" : "\nFAILED").toString();
  }

  private void addSummary(History history, HistoryChecker.Verdict verdict) {
    long writeCount = 0;
    long crossShardCount = 0;
    Map<Integer, Integer> errorCounts = new TreeMap<>();
    for (Operation operation : history.operations()) {
      operation.errors().forEach(error -> errorCounts.merge(error.code(), 1, Integer::sum));
      if (operation.isAcknowledgedWrite()) {
        long shardCount =
            operation.listRows(Step.Type.APPEND).stream()
                .mapToInt(row -> history.header().getShard(row.key()))
                .distinct()
                .count();
        writeCount++;
        crossShardCount += shardCount > 1 ? 1 : 0;
      }
    }
    addLine(
        "Seed %d: %,d operations and %,d faults. %,d writes were acknowledged, %,d of them cross-shard.",
        history.header().seed(),
        history.operations().size(),
        history.faults().size(),
        writeCount,
        crossShardCount);
    addLine("Index rebuilds: %d", countSuccesses(history, Operation.Kind.INDEX_REBUILD));
    addLine(
        "Completed rounds of schema changes: %s",
        SchemaChecker.countCompletedRounds(history.schemaRounds()));
    addLine("Guarded writes: %s", GuardChecker.countCommits(history.guardEvents()));
    addLine("Exports: %d", countSuccesses(history, Operation.Kind.EXPORT));
    addLine("Errors by code (0 is no response): %s", errorCounts);
    addLine("Stalest replica read: %.3f s", verdict.maxStalenessNanos() / 1e9);
  }

  private static long countSuccesses(History history, Operation.Kind kind) {
    return history.operations().stream()
        .filter(operation -> operation.kind() == kind)
        .filter(operation -> operation.outcome() == Operation.Outcome.SUCCEEDED)
        .count();
  }

  private void addAvailability(Availability availability) {
    Availability.Outage outage = availability.getLongestOutage();
    addLine(
        "Longest write outage: %.1f s, on shard %d from %.1f s",
        outage.durationNanos() / 1e9, outage.shard(), outage.startNanos() / 1e9);
    addLine(
        "\n%-20s %10s %10s %10s %10s %10s %10s",
        "OPERATION", "SERVED", "CONFLICT", "FAILED", "UNKNOWN", "EXCUSED", "AVAILABLE");
    availability
        .getCountsByKind()
        .forEach((kind, counts) ->
            addLine(
                "%-20s %,10d %,10d %,10d %,10d %,10d %9.2f%%",
                kind,
                counts.served(),
                counts.conflicts(),
                counts.failed(),
                counts.unknown(),
                counts.excused(),
                counts.computePercent()));
  }

  private void addViolations(Violations violations) {
    addLine("\n%-20s %10s  %s", "ANOMALY", "COUNT", "PROMISE");
    for (Anomaly anomaly : Anomaly.values()) {
      addLine(
          "%-20s %,10d  %s",
          anomaly, violations.getCounts().getOrDefault(anomaly, 0), anomaly.getPromise());
    }
    for (Anomaly anomaly : Anomaly.values()) {
      violations.getExamples(anomaly).forEach(example -> addLine("\n%s: %s", anomaly, example));
    }
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void addLine(String format, Object... arguments) {
    text.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
