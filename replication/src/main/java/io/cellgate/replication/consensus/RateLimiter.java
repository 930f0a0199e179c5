package io.cellgate.replication.consensus;

/** A token bucket in bytes. It may go into debt, so any message size passes. */
public final class RateLimiter {
  private static final double BURST_SECONDS = 0.1;

  private final long bytesPerSecond;
  private double availableBytes;
  private long refillTime;

  public RateLimiter(long bytesPerSecond, long now) {
    this.bytesPerSecond = bytesPerSecond;
    this.refillTime = now;
  }

  public boolean hasCapacity(long now) {
    double refill = (now - refillTime) / 1e9 * bytesPerSecond;
    double burstBytes = BURST_SECONDS * bytesPerSecond;
    availableBytes = Math.min(burstBytes, availableBytes + refill);
    refillTime = now;
    return availableBytes >= 0;
  }

  /** Takes {@code bytes} from the bucket, or with a negative value adds them. */
  public void consume(long bytes) {
    availableBytes -= bytes;
  }
}
