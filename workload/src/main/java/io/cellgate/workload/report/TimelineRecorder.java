package io.cellgate.workload.report;

import static java.util.Objects.requireNonNull;

import io.cellgate.workload.client.SqlErrors;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/** Collects the outcome of every request into {@link Interval}s. Thread-safe. */
public final class TimelineRecorder {
  private static final class OpenInterval {
    final Histogram latencyMicros = Histograms.createHistogram();
    final Histogram refusalLatencyMicros = Histograms.createHistogram();
    long selectCount;

    long failedCount;
  }

  private final Map<Interval.Key, OpenInterval> openIntervals = new ConcurrentHashMap<>();
  private final List<Interval> closedIntervals = new ArrayList<>();
  private final Map<String, ErrorCount> errors = new ConcurrentHashMap<>();

  public void recordSuccess(Interval.Key key, int selectCount, long latencyNanos) {
    updateInterval(
        key,
        interval -> {
          interval.selectCount += selectCount;
          interval.latencyMicros.recordValue(latencyNanos / 1000);
        });
  }

  public void recordError(Interval.Key key, SQLException error, long latencyNanos) {
    if (SqlErrors.isRefusal(error)) {
      updateInterval(
          key, interval -> interval.refusalLatencyMicros.recordValue(latencyNanos / 1000));
    } else {
      updateInterval(key, interval -> interval.failedCount++);
    }
    if (key.second() >= 0) {
      errors.merge(
          SqlErrors.getCauseCode(error) + " (" + error.getSQLState() + ")",
          new ErrorCount(1, String.valueOf(error.getMessage())),
          ErrorCount::add);
    }
  }

  /** Compresses the intervals before {@code endSecond}, to about 500 bytes each. */
  public synchronized void closeIntervals(int endSecond) {
    for (Interval.Key key : List.copyOf(openIntervals.keySet())) {
      if (key.second() < endSecond) {
        OpenInterval interval = requireNonNull(openIntervals.remove(key));
        closedIntervals.add(
            new Interval(
                key,
                interval.selectCount,
                interval.refusalLatencyMicros.getTotalCount(),
                interval.failedCount,
                Histograms.encode(interval.latencyMicros),
                Histograms.encode(interval.refusalLatencyMicros)));
      }
    }
  }

  /** Returns the intervals after the warmup, whose seconds are negative. */
  public synchronized List<Interval> getIntervals() {
    closeIntervals(Integer.MAX_VALUE);
    return closedIntervals.stream().filter(interval -> interval.key().second() >= 0).toList();
  }

  /** Returns the second of the newest compressed interval, or {@link Integer#MIN_VALUE}. */
  public synchronized int getLastClosedSecond() {
    return closedIntervals.stream()
        .mapToInt(interval -> interval.key().second())
        .max()
        .orElse(Integer.MIN_VALUE);
  }

  public synchronized RequestSummary summarizeClosed(Predicate<Interval.Key> filter) {
    return RequestSummary.summarize(
        closedIntervals.stream().filter(interval -> filter.test(interval.key())).toList());
  }

  /** Returns the errors by code and SQLSTATE. */
  public Map<String, ErrorCount> getErrors() {
    return new TreeMap<>(errors);
  }

  private void updateInterval(Interval.Key key, Consumer<OpenInterval> update) {
    openIntervals.compute(
        key,
        (_, existing) -> {
          OpenInterval interval = existing == null ? new OpenInterval() : existing;
          update.accept(interval);
          return interval;
        });
  }
}
