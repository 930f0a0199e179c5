package io.cellgate.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.ThreadSafe;

/**
 * Paces a node's snapshots and old entries to one peer node. The rate rises until the link's round
 * trip does, and then falls, so that heartbeats and new entries find short queues. It also keeps to
 * the share of the {@link BackgroundThrottle}. See journal/slow-hosts.md.
 */
@ThreadSafe
public final class BulkPacer {
  /** A message of this size occupies a link of 20 Mbit/s for 26 ms. */
  public static final int MAX_MESSAGE_BYTES = 64 << 10;

  private static final double MIN_BYTES_PER_SECOND = 128 << 10;
  private static final double INITIAL_BYTES_PER_SECOND = 256 << 10;
  private static final double MAX_BYTES_PER_SECOND = 1 << 30;
  private static final double FAST_GROWTH = 1.5;
  private static final double SLOW_GROWTH = 1.06;
  private static final double BACKOFF = 0.7;
  private static final long TARGET_QUEUE_NANOS = MILLISECONDS.toNanos(50);
  private static final long BURST_NANOS = MILLISECONDS.toNanos(20);

  /** The time for which the least round trip, the last congestion and an unused rate are kept. */
  private static final long WINDOW_NANOS = SECONDS.toNanos(5);

  /** A waiting sender asks again after this time, since the rate may have risen. */
  private static final long MAX_WAIT_NANOS = 2 * HealthMonitor.INTERVAL_NANOS;

  /** A longer queue always lowers the rate, since it would delay heartbeats. */
  private static final long MAX_EXTERNAL_DELAY_NANOS = MILLISECONDS.toNanos(200);

  private static final long EXTERNAL_DELAY_EXPIRY_NANOS = SECONDS.toNanos(60);

  /** What the receiver spends on a byte of a file, and on an entry and each of its bytes. */
  private static final long FILE_BYTE_COST_NANOS = 1;

  private static final long ENTRY_COST_NANOS = 5000;
  private static final long ENTRY_BYTE_COST_NANOS = 5;

  /** Not 0, since a peer's engines may need further entries before they can flush. */
  private static final double BACKLOGGED_BYTES_PER_SECOND = 1 << 20;

  private final BackgroundThrottle throttle;
  private long nextThrottledTime;
  private boolean peerBacklogged;
  private long nextBackloggedTime = Long.MIN_VALUE;
  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private long nextSendTime;
  private long slowGrowthEnd;
  private boolean limited;
  private long windowEnd;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private long previousMinRoundTripNanos = Long.MAX_VALUE;
  private long previousQueueNanos;

  /** The delay that the link has added at the lowest rate, so that this sender is not its cause. */
  private long externalDelayNanos;

  private long externalDelayExpiry;

  public BulkPacer(BackgroundThrottle throttle, long now) {
    this.throttle = throttle;
    nextThrottledTime = now;
    nextSendTime = now;
    slowGrowthEnd = now;
    windowEnd = now;
  }

  /** Returns how long a sender that has data must wait before it asks again, or 0. */
  public synchronized long getWaitNanos(long now) {
    long waitNanos = getLinkWaitNanos(now);
    if (nextThrottledTime <= now) {
      return waitNanos;
    }
    throttle.recordWait();
    return Math.max(waitNanos, Math.max(nextThrottledTime - now, BURST_NANOS / 2));
  }

  /** Like {@link #getWaitNanos}, for data that commits wait for, which yields to no request. */
  public synchronized long getLinkWaitNanos(long now) {
    long waitNanos = nextSendTime - now;
    limited |= waitNanos > 0;
    return waitNanos > 0 ? Math.clamp(waitNanos, BURST_NANOS / 2, MAX_WAIT_NANOS) : 0;
  }

  /** Like {@link #getWaitNanos}, but slower while the peer has too many unflushed entries. */
  public synchronized long getEntryWaitNanos(long now) {
    return peerBacklogged && now < nextBackloggedTime ? BURST_NANOS : getWaitNanos(now);
  }

  void setPeerBacklogged(boolean backlogged) {
    peerBacklogged = backlogged;
  }

  /** Counts {@code bytes} as sent. If {@code urgent}, they count only against the link. */
  public synchronized void recordFileChunk(long bytes, boolean urgent, long now) {
    recordCost(urgent ? 0 : bytes * FILE_BYTE_COST_NANOS, now);
    recordLinkSend(bytes, now);
  }

  /** Counts {@code entryCount} entries of {@code bytes} as sent. */
  public synchronized void recordEntries(int entryCount, long bytes, long now) {
    if (peerBacklogged) {
      nextBackloggedTime =
          Math.max(nextBackloggedTime, now - HealthMonitor.INTERVAL_NANOS)
              + (long) (bytes * 1e9 / BACKLOGGED_BYTES_PER_SECOND);
    }
    recordCost(entryCount * ENTRY_COST_NANOS + bytes * ENTRY_BYTE_COST_NANOS, now);
    recordLinkSend(bytes, now);
  }

  private void recordCost(long costNanos, long now) {
    nextThrottledTime =
        Math.max(nextThrottledTime, now - BURST_NANOS) + throttle.computeDurationNanos(costNanos);
  }

  /** Counts {@code bytes} only against the link. */
  public synchronized void recordLinkSend(long bytes, long now) {
    nextSendTime =
        Math.max(nextSendTime, now - BURST_NANOS) + (long) (bytes * 1e9 / bytesPerSecond);
  }

  /** {@code loopDelayNanos} is the part of a round trip that busy event loops usually add. */
  void recordRoundTrip(long roundTripNanos, long loopDelayNanos, long now) {
    if (now >= windowEnd) {
      windowEnd = now + WINDOW_NANOS;
      previousMinRoundTripNanos = minRoundTripNanos;
      minRoundTripNanos = Long.MAX_VALUE;
    }
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    if (now >= externalDelayExpiry) {
      externalDelayNanos = 0;
    }
    long delayNanos =
        roundTripNanos - Math.min(minRoundTripNanos, previousMinRoundTripNanos) - loopDelayNanos;
    long queueNanos = delayNanos - externalDelayNanos;
    if (now - nextSendTime > WINDOW_NANOS) {
      bytesPerSecond = INITIAL_BYTES_PER_SECOND;
    } else if (queueNanos > TARGET_QUEUE_NANOS) {
      // One long round trip may be a pause, and a queue that already shrinks needs no lower rate.
      if (previousQueueNanos > TARGET_QUEUE_NANOS / 2 && queueNanos > previousQueueNanos * 3 / 4) {
        respondToDelay(delayNanos, now);
      }
    } else if (limited && queueNanos < TARGET_QUEUE_NANOS / 2) {
      scaleRate(now < slowGrowthEnd ? SLOW_GROWTH : FAST_GROWTH, now);
    }
    previousQueueNanos = delayNanos - externalDelayNanos;
    limited &= nextSendTime > now;
  }

  private void respondToDelay(long delayNanos, long now) {
    if (bytesPerSecond > MIN_BYTES_PER_SECOND || delayNanos > MAX_EXTERNAL_DELAY_NANOS) {
      scaleRate(BACKOFF, now);
      slowGrowthEnd = now + 4 * WINDOW_NANOS;
    } else {
      externalDelayNanos = delayNanos;
      externalDelayExpiry = now + EXTERNAL_DELAY_EXPIRY_NANOS;
      slowGrowthEnd = now;
    }
  }

  /** The new rate also applies to the rest of the wait for the last message. */
  private void scaleRate(double factor, long now) {
    double previousBytesPerSecond = bytesPerSecond;
    bytesPerSecond =
        Math.clamp(bytesPerSecond * factor, MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
    if (nextSendTime > now) {
      nextSendTime = now + (long) ((nextSendTime - now) * previousBytesPerSecond / bytesPerSecond);
    }
  }
}
