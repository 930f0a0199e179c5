package io.cellgate.router.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.DurationHistogram;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.LongStream;

/** How stale a router's reads are, and why shards refused them. Thread-safe. */
public final class ReadMetrics {
  /** The upper bounds of the staleness histogram, which has one more bucket above them. */
  public static final List<Long> STALENESS_BOUNDS_NANOS =
      LongStream.of(25, 50, 100, 250, 500, 1000, 2500, 5000)
          .mapToObj(MILLISECONDS::toNanos)
          .toList();

  /** Why a shard's read was refused. */
  public enum RefusalCause {
    /** No reachable replica had a freshness proof, or reached the cut in time. */
    NOT_FRESH,
    /** The cut of an open transaction had become too old. */
    OLD_CUT,
    OVERLOADED,
    /** A strong read found no primary. */
    NO_PRIMARY
  }

  private final DurationHistogram staleness = new DurationHistogram(STALENESS_BOUNDS_NANOS);
  private final Map<RefusalCause, AtomicLongArray> refusalCounts =
      new EnumMap<>(RefusalCause.class);

  ReadMetrics(int shardCount) {
    for (RefusalCause cause : RefusalCause.values()) {
      refusalCounts.put(cause, new AtomicLongArray(shardCount));
    }
  }

  /** Records that a read's cut was {@code ageNanos} behind the router's position clock. */
  public void recordStaleness(long ageNanos) {
    staleness.recordDuration(ageNanos);
  }

  public void recordRefusal(int shard, RefusalCause cause) {
    requireNonNull(refusalCounts.get(cause)).incrementAndGet(shard);
  }

  DurationHistogram.Snapshot getStaleness() {
    return staleness.takeSnapshot();
  }

  /** Returns the refusals of {@code shard} by the lower-case name of their cause. */
  Map<String, Long> getRefusalCounts(int shard) {
    Map<String, Long> counts = new TreeMap<>();
    refusalCounts.forEach(
        (cause, byShard) -> counts.put(cause.name().toLowerCase(Locale.ROOT), byShard.get(shard)));
    return counts;
  }
}
