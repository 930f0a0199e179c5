package io.cellgate.replication.log;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Spaces out a node's reads of old entries for followers, first come first served. However many
 * followers catch up, they then take a bounded share of the disk.
 */
final class ReadScheduler {
  private static final long MIN_INTERVAL_NANOS = MICROSECONDS.toNanos(250);
  private static final long MAX_BURST_NANOS = MILLISECONDS.toNanos(1);
  private static final long THROTTLED_BYTES_PER_SECOND = 64 << 20;

  private long nextThrottledTime = Long.MIN_VALUE;

  /** Reads that commits wait for do not queue behind the others. */
  private long nextUrgentTime = Long.MIN_VALUE;

  /** Returns the time from which the caller may do one read. */
  long reserveRead(boolean throttled, long now) {
    long time = Math.max(throttled ? nextThrottledTime : nextUrgentTime, now - MAX_BURST_NANOS);
    if (throttled) {
      nextThrottledTime = time + MIN_INTERVAL_NANOS;
    } else {
      nextUrgentTime = time + MIN_INTERVAL_NANOS;
    }
    return time;
  }

  void recordThrottledRead(long bytes) {
    nextThrottledTime += SECONDS.toNanos(bytes) / THROTTLED_BYTES_PER_SECOND;
  }
}
