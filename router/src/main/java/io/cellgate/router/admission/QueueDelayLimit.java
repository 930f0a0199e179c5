package io.cellgate.router.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Limits how long a request may have queued for an event loop that open-loop clients overload.
 * Their backlog is in their connection pools, and drains only while responses are much faster than
 * the pools are sized for, so the limit is a few milliseconds. See journal/overload.md.
 */
public final class QueueDelayLimit {
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(100);

  /** A batch above both of these is a queue, and not a slow statement or a preempted thread. */
  private static final long LONG_BATCH_NANOS = MILLISECONDS.toNanos(10);

  private static final int LONG_BATCH_REQUEST_COUNT = 64;

  private static final int CONGESTED_LONG_BATCH_PERCENT = 50;

  /** Overload begins after this many congested windows in a row. Fewer follow any stall. */
  private static final int ONSET_WINDOW_COUNT = 20;

  /**
   * The same if the load has surged. This is longer than a router takes to notice a silent site,
   * whose clients must queue instead.
   */
  private static final int SURGE_ONSET_WINDOW_COUNT = 5;

  /** Congestion this soon after an overload continues it, and so also has the earlier onset. */
  private static final long REENTRY_NANOS = SECONDS.toNanos(10);

  /** This many logins in a window may be a lost site's clients, so they postpone the onset. */
  private static final int LOGIN_BURST_COUNT = 16;

  /** The limit halves after a window with this share of long batches, and otherwise rises. */
  private static final int TARGET_LONG_BATCH_PERCENT = 25;

  private static final long MIN_LIMIT_NANOS = MILLISECONDS.toNanos(2);
  private static final long LIMIT_STEP_NANOS = MILLISECONDS.toNanos(1);

  /** Overload ends when the limit has risen to this. */
  private static final long MAX_LIMIT_NANOS = MILLISECONDS.toNanos(20);

  /** One in this many late reads is admitted, to fill the cache, and at most as many writes. */
  private static final int LATE_REQUESTS_PER_ADMISSION = 16;

  private static final double MAX_WRITE_QUOTA = 16;

  /** The weight of a window in {@link #requestRate}. */
  private static final double WINDOW_WEIGHT = 0.25;

  /** Per window, so {@link #peakServedRate} halves in 70 s. */
  private static final double PEAK_DECAY_FACTOR = 0.999;

  private final OpenLoopDetector openLoopDetector;
  private long windowStartNanoTime;
  private long lastOverloadNanoTime;
  private long longBatchSumNanos;
  private long lastBatchNanos;
  private int requestCount;
  private int loginCount;
  private int congestedWindowCount;
  private int lateReadCount;
  private double writeCredit;
  private double writeQuota;
  private long limitNanos = MAX_LIMIT_NANOS;

  /** Requests per nanosecond, refused ones included. */
  private double requestRate;

  /** The highest recent {@link #requestRate} outside an overload and its reentry time. */
  private double peakServedRate;

  /** The request rate of the last congested window without shedding: the loop's capacity. */
  private double saturatedRate;

  QueueDelayLimit(long nanoTime) {
    this.openLoopDetector = new OpenLoopDetector(nanoTime);
    this.windowStartNanoTime = nanoTime;
    this.lastOverloadNanoTime = nanoTime - REENTRY_NANOS;
  }

  void recordCommand(long thinkTimeNanos) {
    openLoopDetector.recordCommand(thinkTimeNanos, lastBatchNanos);
  }

  void recordLogin() {
    loginCount++;
  }

  boolean isOverloaded() {
    return limitNanos < MAX_LIMIT_NANOS;
  }

  /** Under overload, decides on a request that is read {@code elapsedNanos} into its batch. */
  boolean tryAdmit(boolean writes, long elapsedNanos) {
    if (lastBatchNanos + elapsedNanos <= limitNanos) {
      return true;
    }
    writeQuota = Math.min(MAX_WRITE_QUOTA, writeQuota + 1.0 / LATE_REQUESTS_PER_ADMISSION);
    if (writes) {
      return tryAdmitLateWrite();
    }
    lateReadCount = (lateReadCount + 1) % LATE_REQUESTS_PER_ADMISSION;
    return lateReadCount == 0;
  }

  /**
   * The cache answers many late reads, but no write. So late writes are admitted at the rate that
   * was served before the overload, as long as they are few among the late requests.
   */
  private boolean tryAdmitLateWrite() {
    writeCredit = Math.min(2, writeCredit + Math.min(1, saturatedRate / requestRate));
    if (writeCredit < 1 || writeQuota < 1) {
      return false;
    }
    writeCredit--;
    writeQuota--;
    return true;
  }

  void recordBatch(int batchRequestCount, long durationNanos, long now) {
    requestCount += batchRequestCount;
    lastBatchNanos = durationNanos;
    if (durationNanos > LONG_BATCH_NANOS && batchRequestCount > LONG_BATCH_REQUEST_COUNT) {
      longBatchSumNanos += durationNanos;
    }
    if (now - windowStartNanoTime >= WINDOW_NANOS) {
      finishWindow(now);
    }
  }

  private void finishWindow(long now) {
    long durationNanos = now - windowStartNanoTime;
    requestRate += WINDOW_WEIGHT * ((double) requestCount / durationNanos - requestRate);
    if (isOverloaded()) {
      lastOverloadNanoTime = now;
    }
    boolean wasOverloaded = now - lastOverloadNanoTime < REENTRY_NANOS;
    if (!wasOverloaded) {
      peakServedRate = Math.max(requestRate, peakServedRate * PEAK_DECAY_FACTOR);
    }
    boolean isOpenLoop = openLoopDetector.finishWindow(windowStartNanoTime, now, isOverloaded());
    long longBatchPercent = isOpenLoop ? 100 * longBatchSumNanos / durationNanos : 0;
    boolean isCongested =
        longBatchPercent >= CONGESTED_LONG_BATCH_PERCENT && loginCount < LOGIN_BURST_COUNT;
    if (isCongested && !isOverloaded()) {
      saturatedRate = (double) requestCount / durationNanos;
    }
    congestedWindowCount = isCongested ? congestedWindowCount + 1 : 0;
    limitNanos = computeNextLimitNanos(longBatchPercent, wasOverloaded);
    windowStartNanoTime = now;
    requestCount = 0;
    longBatchSumNanos = 0;
    loginCount = 0;
  }

  private long computeNextLimitNanos(long longBatchPercent, boolean wasOverloaded) {
    boolean startsEarly = wasOverloaded || openLoopDetector.isSurging();
    if (congestedWindowCount >= (startsEarly ? SURGE_ONSET_WINDOW_COUNT : ONSET_WINDOW_COUNT)) {
      return MIN_LIMIT_NANOS;
    }
    if (!isOverloaded()) {
      return limitNanos;
    }
    if (requestRate <= peakServedRate) {
      // Near its capacity a loop has long batches anyway, and shedding would never end.
      return limitNanos * 2;
    }
    return longBatchPercent >= TARGET_LONG_BATCH_PERCENT
        ? Math.max(MIN_LIMIT_NANOS, limitNanos / 2)
        : limitNanos + LIMIT_STEP_NANOS;
  }
}
