package io.cellgate.workload.report;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.HdrHistogram.Histogram;

/** Totals of some intervals. Refused and failed requests count as infinite latency. */
public record RequestSummary(
    long successCount,
    long refusedCount,
    long failedCount,
    long selectCount,
    Percentiles latency,
    double successP99Millis,
    double refusalP99Millis) {

  static RequestSummary summarize(List<Interval> intervals) {
    Histogram latencyMicros =
        Histograms.decodeSum(intervals.stream().map(Interval::latencyMicros).toList());
    long refusedCount = intervals.stream().mapToLong(Interval::refusedCount).sum();
    long failedCount = intervals.stream().mapToLong(Interval::failedCount).sum();
    return new RequestSummary(
        latencyMicros.getTotalCount(),
        refusedCount,
        failedCount,
        intervals.stream().mapToLong(Interval::selectCount).sum(),
        Percentiles.compute(latencyMicros, refusedCount + failedCount),
        computeP99Millis(latencyMicros),
        computeP99Millis(
            Histograms.decodeSum(intervals.stream().map(Interval::refusalLatencyMicros).toList())));
  }

  private static double computeP99Millis(Histogram micros) {
    return requireNonNull(Percentiles.compute(micros, 0).p99Millis());
  }
}
