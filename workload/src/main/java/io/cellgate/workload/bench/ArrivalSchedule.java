package io.cellgate.workload.bench;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;

/**
 * The intended start times of one class in one site: a Poisson process that does not depend on
 * responses. Thread-safe.
 */
public final class ArrivalSchedule {
  private static final double INITIAL_RATE_SHARE = 0.1;

  private final DoubleSupplier requestsPerSecond;
  private final long startNanos;
  private final long rampNanos;
  private final AtomicLong lastArrivalNanos;

  public ArrivalSchedule(DoubleSupplier requestsPerSecond, long startNanos) {
    this(requestsPerSecond, startNanos, 0);
  }

  /** The rate rises linearly during the first {@code rampNanos}, from a tenth of its value. */
  ArrivalSchedule(DoubleSupplier requestsPerSecond, long startNanos, long rampNanos) {
    this.requestsPerSecond = requestsPerSecond;
    this.startNanos = startNanos;
    this.rampNanos = rampNanos;
    this.lastArrivalNanos = new AtomicLong(startNanos);
  }

  /** Drops the arrivals before {@code nanos}, for a machine that joins a warmup late. */
  void skipTo(long nanos) {
    lastArrivalNanos.accumulateAndGet(nanos, Math::max);
  }

  public long claimArrivalNanos(RandomGenerator random) {
    double meanGapNanos = 1e9 / (requestsPerSecond.getAsDouble() * computeRateShare());
    return lastArrivalNanos.addAndGet(Math.round(random.nextExponential() * meanGapNanos));
  }

  private double computeRateShare() {
    long elapsedNanos = lastArrivalNanos.get() - startNanos;
    return elapsedNanos >= rampNanos
        ? 1
        : INITIAL_RATE_SHARE + (1 - INITIAL_RATE_SHARE) * elapsedNanos / rampNanos;
  }
}
