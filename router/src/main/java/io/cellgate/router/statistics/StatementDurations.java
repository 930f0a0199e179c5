package io.cellgate.router.statistics;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.DurationHistogram;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A router's histograms of the time from a statement's start to its last packet. Thread-safe. */
public final class StatementDurations {
  public static final List<Long> BOUNDS_NANOS =
      LongStream.of(1, 2, 5, 10, 25, 50, 100, 250, 500, 1000, 2500, 10_000)
          .mapToObj(MILLISECONDS::toNanos)
          .toList();

  /** Statements whose normal latencies differ by round trips between sites. */
  public enum Kind {
    REPLICA,
    PRIMARY,
    COMMIT,
    OTHER
  }

  private final List<DurationHistogram> histograms =
      Stream.of(Kind.values()).map(_ -> new DurationHistogram(BOUNDS_NANOS)).toList();

  public void recordStatement(Kind kind, long nanos) {
    histograms.get(kind.ordinal()).recordDuration(nanos);
  }

  /** Returns the histograms by the lower-case name of their kind. */
  public Map<String, DurationHistogram.Snapshot> takeSnapshots() {
    Map<String, DurationHistogram.Snapshot> snapshots = new TreeMap<>();
    for (Kind kind : Kind.values()) {
      snapshots.put(
          kind.name().toLowerCase(Locale.ROOT), histograms.get(kind.ordinal()).takeSnapshot());
    }
    return snapshots;
  }
}
