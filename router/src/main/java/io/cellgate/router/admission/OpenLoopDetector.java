package io.cellgate.router.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Detects open-loop clients, whose request rate does not fall when responses slow down. Their pools
 * have idle connections. A closed-loop client sends each command as soon as it has the previous
 * response, so it builds no backlog, and refusing it would only bring its next command sooner.
 */
public final class OpenLoopDetector {
  private static final long MIN_IDLE_NANOS = MILLISECONDS.toNanos(100);

  /** A think time includes the command's wait in its socket, which is up to two batches. */
  private static final int MIN_IDLE_BATCH_COUNT = 4;

  /** Per window. Health checks and monitoring stay below these two limits. */
  private static final int MIN_IDLE_COMMAND_COUNT = 16;

  private static final int MIN_IDLE_COMMAND_PERCENT = 3;

  /** A closed-loop client's start, or a stall, looks like idle connections for one window. */
  private static final int MIN_WINDOW_COUNT = 5;

  /** A pool with a backlog has no idle connection until that backlog has drained. */
  private static final long VALIDITY_NANOS = SECONDS.toNanos(3);

  private static final long VALIDITY_WHILE_SHEDDING_NANOS = SECONDS.toNanos(30);

  private static final double SURGE_FACTOR = 1.5;

  /** The weight of a window in {@link #meanIdleCommandRate}, which so covers about 3 s. */
  private static final double WINDOW_WEIGHT = 1.0 / 32;

  private int commandCount;
  private int idleCommandCount;
  private int consecutiveWindowCount;
  private long detectionNanoTime;
  private double meanIdleCommandRate;
  private boolean isSurging;

  OpenLoopDetector(long nanoTime) {
    this.detectionNanoTime = nanoTime - VALIDITY_WHILE_SHEDDING_NANOS;
  }

  void recordCommand(long thinkTimeNanos, long lastBatchNanos) {
    commandCount++;
    if (thinkTimeNanos > Math.max(MIN_IDLE_NANOS, MIN_IDLE_BATCH_COUNT * lastBatchNanos)) {
      idleCommandCount++;
    }
  }

  /**
   * Returns whether the offered load was far above its recent mean in the last window. A saturated
   * loop cannot see that in its own throughput, but idle connections keep sending at their rate.
   */
  boolean isSurging() {
    return isSurging;
  }

  /** Ends the window that began at {@code startNanoTime}; returns whether the load is open-loop. */
  boolean finishWindow(long startNanoTime, long now, boolean isShedding) {
    if (idleCommandCount < MIN_IDLE_COMMAND_COUNT
        || idleCommandCount * 100L < (long) commandCount * MIN_IDLE_COMMAND_PERCENT) {
      consecutiveWindowCount = 0;
    } else if (consecutiveWindowCount < MIN_WINDOW_COUNT) {
      consecutiveWindowCount++;
    } else {
      detectionNanoTime = startNanoTime;
    }
    double idleCommandRate = (double) idleCommandCount / (now - startNanoTime);
    isSurging = idleCommandRate > SURGE_FACTOR * meanIdleCommandRate;
    meanIdleCommandRate += WINDOW_WEIGHT * (idleCommandRate - meanIdleCommandRate);
    commandCount = 0;
    idleCommandCount = 0;
    return now - detectionNanoTime < (isShedding ? VALIDITY_WHILE_SHEDDING_NANOS : VALIDITY_NANOS);
  }
}
