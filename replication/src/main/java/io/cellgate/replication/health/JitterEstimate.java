package io.cellgate.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The recent peak of a node's unexpected delays: late timers, and round trips above their base. */
final class JitterEstimate {
  /** At this, no silence is noticed before an election timeout anyway. */
  private static final long MAX_NANOS = MILLISECONDS.toNanos(500);

  /** The peak halves in 35 health intervals, or 7 s. */
  private static final int DECAY_DIVISOR = 50;

  private long peakNanos;

  void addSample(long delayNanos) {
    peakNanos = Math.clamp(delayNanos, peakNanos, MAX_NANOS);
  }

  /** Must be called once per {@link HealthMonitor#INTERVAL_NANOS}. */
  void decayPeak() {
    peakNanos -= peakNanos / DECAY_DIVISOR;
  }

  long getPeakNanos() {
    return peakNanos;
  }
}
