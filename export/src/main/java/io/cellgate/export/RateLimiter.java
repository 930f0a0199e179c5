package io.cellgate.export;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.TimeUnit;

/** Paces one shard's reads. After a delay it catches up by at most two seconds of its rate. */
final class RateLimiter {
  private static final long MAX_BURST_NANOS = SECONDS.toNanos(2);

  private final long bytesPerSecond;
  private long dueNanoTime = System.nanoTime();

  /** A {@code bytesPerSecond} of 0 is no limit. */
  RateLimiter(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Accounts for {@code byteCount} bytes that were read, and waits until more may be. */
  void acquire(int byteCount) throws InterruptedException {
    if (bytesPerSecond > 0) {
      long now = System.nanoTime();
      long remainingNanos =
          Math.max(dueNanoTime - now, -MAX_BURST_NANOS)
              + SECONDS.toNanos(byteCount) / bytesPerSecond;
      dueNanoTime = now + remainingNanos;
      TimeUnit.NANOSECONDS.sleep(remainingNanos);
    }
  }
}
