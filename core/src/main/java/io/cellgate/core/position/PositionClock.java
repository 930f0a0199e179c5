package io.cellgate.core.position;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * A hybrid logical clock in nanoseconds. It advances with the monotonic clock and jumps forward to
 * any higher position heard from a cluster member. Thread-safe.
 */
public final class PositionClock {
  private final LongSupplier nanoTime;
  private final long initialPosition;
  private final AtomicLong offset;

  public PositionClock(LongSupplier nanoTime, long initialPosition) {
    this.nanoTime = nanoTime;
    this.initialPosition = initialPosition;
    this.offset = new AtomicLong(initialPosition - nanoTime.getAsLong());
  }

  /** Returns a position at or above every position returned or observed before. */
  public long getPosition() {
    return offset.get() + nanoTime.getAsLong();
  }

  /** Returns how far the position has advanced since the cluster was created. */
  public long getClusterAgeNanos() {
    return getPosition() - initialPosition;
  }

  /** Raises the clock to {@code position}, which must not come from client input. */
  public void observe(long position) {
    long requiredOffset = position - nanoTime.getAsLong();
    if (requiredOffset > offset.get()) {
      offset.accumulateAndGet(requiredOffset, Math::max);
    }
  }
}
