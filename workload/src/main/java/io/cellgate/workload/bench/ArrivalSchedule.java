package io.cellgate.workload.bench;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;
import java.util.random.RandomGenerator;

/**
 * The intended start times of one class in one site: a Poisson process that does not depend on
 * responses. Thread-safe.
 */
public final class ArrivalSchedule {
  private final DoubleSupplier requestsPerSecond;
  private final AtomicLong lastArrivalNanos;

  public ArrivalSchedule(DoubleSupplier requestsPerSecond, long startNanos) {
    this.requestsPerSecond = requestsPerSecond;
    this.lastArrivalNanos = new AtomicLong(startNanos);
  }

  /** Drops the arrivals before {@code nanos}, for a machine that joins a warmup late. */
  void skipTo(long nanos) {
    lastArrivalNanos.accumulateAndGet(nanos, Math::max);
  }

  public long claimArrivalNanos(RandomGenerator random) {
    double meanGapNanos = 1e9 / requestsPerSecond.getAsDouble();
    return lastArrivalNanos.addAndGet(Math.round(random.nextExponential() * meanGapNanos));
  }
}
