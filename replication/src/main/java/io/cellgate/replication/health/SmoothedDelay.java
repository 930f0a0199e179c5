package io.cellgate.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * An exponential moving average. It falls more slowly than it rises, since packet loss delays only
 * some samples. Samples are capped, so that one long pause soon fades.
 */
final class SmoothedDelay {
  private static final long MAX_SAMPLE_NANOS = MILLISECONDS.toNanos(250);
  private static final int RISE_DIVISOR = 3;
  private static final int FALL_DIVISOR = 6;

  private long nanos;
  private long maxSampleNanos;

  void addSample(long sampleNanos) {
    maxSampleNanos = Math.max(maxSampleNanos, sampleNanos);
    long difference = Math.clamp(sampleNanos, 0, MAX_SAMPLE_NANOS) - nanos;
    nanos += difference / (difference > 0 ? RISE_DIVISOR : FALL_DIVISOR);
  }

  /** Returns the highest sample since the last call, or 0. */
  long pollMaxSampleNanos() {
    long polledNanos = maxSampleNanos;
    maxSampleNanos = 0;
    return polledNanos;
  }

  long getNanos() {
    return nanos;
  }
}
