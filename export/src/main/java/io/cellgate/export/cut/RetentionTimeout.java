package io.cellgate.export.cut;

import java.time.Duration;

/**
 * Limits each period in which a shard has too few usable replicas, and separately the total
 * duration of the attempts that replicas have refused. Separate outages do not add up.
 */
final class RetentionTimeout {
  private final long timeoutNanos;
  private long lastFailureNanoTime;
  private long outageNanos;
  private long attemptNanos;

  RetentionTimeout(Duration timeout, long startNanoTime) {
    this.timeoutNanos = timeout.toNanos();
    this.lastFailureNanoTime = startNanoTime;
  }

  /** Records that a shard had too few usable replicas at {@code nanoTime}. */
  void recordOutage(long nanoTime) {
    outageNanos += nanoTime - lastFailureNanoTime;
    lastFailureNanoTime = nanoTime;
  }

  /** Records an attempt that found enough replicas, and failed at {@code nanoTime}. */
  void recordFailedAttempt(long nanoTime) {
    outageNanos = 0;
    attemptNanos += nanoTime - lastFailureNanoTime;
    lastFailureNanoTime = nanoTime;
  }

  boolean isExpired() {
    return Math.max(outageNanos, attemptNanos) >= timeoutNanos;
  }
}
