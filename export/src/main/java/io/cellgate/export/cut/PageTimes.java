package io.cellgate.export.cut;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.topology.ReplicaSpec;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How long each node has recently taken for a page, from the requests of all shards of this
 * process. Thread-safe. See journal/slow-export-holders.md.
 */
final class PageTimes {
  /** A smaller difference can be the round trip to another site, which no rate depends on. */
  static final long MIN_EXCESS_NANOS = MILLISECONDS.toNanos(50);

  /** After this long without a page, a node counts as typical again, and so gets another trial. */
  static final long MAX_AGE_NANOS = SECONDS.toNanos(10);

  private static final int SLOW_FACTOR = 2;
  private static final int SMOOTHING_DIVISOR = 8;

  private record Estimate(long pageNanos, long nanoTime) {}

  private final Map<String, Estimate> estimatesByNode = new HashMap<>();

  synchronized void recordPage(ReplicaSpec holder, long pageNanos, long now) {
    expireEstimates(now);
    estimatesByNode.merge(
        holder.nodeId(),
        new Estimate(pageNanos, now),
        (earlier, _) ->
            new Estimate(
                earlier.pageNanos() + (pageNanos - earlier.pageNanos()) / SMOOTHING_DIVISOR, now));
  }

  /** Returns the fastest of {@code holders} if {@code current} is far slower, else the latter. */
  synchronized ReplicaSpec chooseHolder(ReplicaSpec current, List<ReplicaSpec> holders, long now) {
    expireEstimates(now);
    Estimate own = estimatesByNode.get(current.nodeId());
    if (own == null || own.pageNanos() < MIN_EXCESS_NANOS) {
      return current;
    }
    long[] sortedNanos =
        estimatesByNode.values().stream().mapToLong(Estimate::pageNanos).sorted().toArray();
    long medianNanos = sortedNanos[(sortedNanos.length - 1) / 2];
    return holders.stream()
        .filter(holder ->
            own.pageNanos()
                > SLOW_FACTOR * estimatePageNanos(holder, medianNanos) + MIN_EXCESS_NANOS)
        .min(Comparator.comparingLong(holder -> estimatePageNanos(holder, medianNanos)))
        .orElse(current);
  }

  private long estimatePageNanos(ReplicaSpec holder, long defaultNanos) {
    Estimate estimate = estimatesByNode.get(holder.nodeId());
    return estimate == null ? defaultNanos : estimate.pageNanos();
  }

  private void expireEstimates(long now) {
    estimatesByNode.values().removeIf(estimate -> now - estimate.nanoTime() > MAX_AGE_NANOS);
  }
}
