package io.cellgate.core.position;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * Measures the steps of the wall clock against the monotonic clock. NTP slews both alike, so they
 * part only when the wall clock is set, as it is after a suspension or a revert. Thread-safe.
 */
final class WallClockSteps {
  private static final long RESOLUTION_NANOS = MILLISECONDS.toNanos(5);

  private final LongSupplier nanoTime;
  private final LongSupplier wallNanos;
  private volatile long offset;
  private volatile long forwardNanos;

  WallClockSteps(LongSupplier nanoTime, LongSupplier wallNanos) {
    this.nanoTime = nanoTime;
    this.wallNanos = wallNanos;
    this.offset = wallNanos.getAsLong() - nanoTime.getAsLong();
    measureStep();
  }

  /** Returns the sum of all forward steps. {@code now} is a recent monotonic time. */
  long getForwardNanos(long now) {
    if (Math.abs(wallNanos.getAsLong() - now - offset) > RESOLUTION_NANOS) {
      measureStep();
    }
    return forwardNanos;
  }

  /** Returns the wall time less the monotonic time, as last measured. */
  long getOffset() {
    return offset;
  }

  /**
   * Brackets the wall clock's reading, so that a pause of this thread does not look like a step.
   */
  private synchronized void measureStep() {
    long before = nanoTime.getAsLong();
    long wall = wallNanos.getAsLong();
    long newOffset = Math.clamp(offset, wall - nanoTime.getAsLong(), wall - before);
    // A thread that sees the new offset must also see the new sum.
    forwardNanos += Math.max(0, newOffset - offset);
    offset = newOffset;
  }
}
