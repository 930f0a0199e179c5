package io.cellgate.replication.consensus;

import io.cellgate.core.runtime.ThreadSafe;

/** A token bucket in bytes. It may go into debt, so any message size passes. */
@ThreadSafe
public final class RateLimiter {
  private static final double BURST_SECONDS = 0.1;

  private final long bytesPerSecond;
  private double availableBytes;
  private long refillTime;

  public RateLimiter(long bytesPerSecond, long now) {
    this.bytesPerSecond = bytesPerSecond;
    this.refillTime = now;
  }

  public synchronized boolean hasCapacity(long now) {
    // Another partition can have passed a later time.
    double refill = Math.max(0, now - refillTime) / 1e9 * bytesPerSecond;
    double burstBytes = BURST_SECONDS * bytesPerSecond;
    availableBytes = Math.min(burstBytes, availableBytes + refill);
    refillTime = Math.max(refillTime, now);
    return availableBytes >= 0;
  }

  /** Takes {@code bytes} from the bucket, or with a negative value adds them. */
  public synchronized void consume(long bytes) {
    availableBytes -= bytes;
  }
}
