package io.cellgate.replication;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * When a lagging voter skips entries, and how much log a node keeps after gaps. No flush releases
 * that log. Its size includes the cost of its index. See journal/log-only-voters.md.
 *
 * @param skipDelayNanos how long a voter replays old entries before it is offered to skip them
 * @param targetBytes above this, the node's replicas extend their gaps where they may
 * @param maxBytes above this, the node's replicas with a gap accept no new entries
 * @param spareCopyDelayNanos how long a spare keeps its gap while four voters run
 */
public record GapOptions(
    long skipDelayNanos, long targetBytes, long maxBytes, long spareCopyDelayNanos) {
  public static final GapOptions DEFAULT =
      new GapOptions(SECONDS.toNanos(1), 1L << 30, Long.MAX_VALUE);

  public GapOptions(long skipDelayNanos, long targetBytes, long maxBytes) {
    this(skipDelayNanos, targetBytes, maxBytes, MINUTES.toNanos(30));
  }

  /** How the log after a node's gaps compares with its limits. */
  public enum Usage {
    BELOW_TARGET,
    ABOVE_TARGET,
    ABOVE_LIMIT
  }

  Usage computeUsage(long pinnedBytes, long limitBytes) {
    if (pinnedBytes >= limitBytes) {
      return Usage.ABOVE_LIMIT;
    }
    return pinnedBytes > Math.min(targetBytes, limitBytes / 2)
        ? Usage.ABOVE_TARGET
        : Usage.BELOW_TARGET;
  }

  /** The index of that log then takes at most an eighth of the heap. */
  public GapOptions limitToHeap(long heapBytes) {
    return new GapOptions(
        skipDelayNanos, targetBytes, Math.min(maxBytes, heapBytes), spareCopyDelayNanos);
  }

  public GapOptions withSpareCopyDelay(long delayNanos) {
    return new GapOptions(skipDelayNanos, targetBytes, maxBytes, delayNanos);
  }
}
