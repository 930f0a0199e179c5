package io.cellgate.simulation.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;

/** A link of limited rate with an unlimited queue, which all traffic to one machine shares. */
public final class Bottleneck {
  private final long bytesPerSecond;
  private long freeTime;
  private long maxQueueNanos;

  Bottleneck(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Returns when a message of {@code byteCount} bytes that is sent at {@code now} has passed. */
  long enqueue(int byteCount, long now) {
    freeTime = Math.max(freeTime, now) + SECONDS.toNanos(byteCount) / bytesPerSecond;
    maxQueueNanos = Math.max(maxQueueNanos, freeTime - now);
    return freeTime;
  }

  /** Returns the longest time that a message has spent here. */
  public long getMaxQueueNanos() {
    return maxQueueNanos;
  }
}
