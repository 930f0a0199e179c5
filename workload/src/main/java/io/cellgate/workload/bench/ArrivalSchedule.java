package io.cellgate.workload.bench;

import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * The intended start times of one class in one site: a Poisson process that does not depend on
 * responses. An idle client claims the next time and sleeps until then. When every client is busy,
 * the unclaimed times are the queue, so it needs neither memory nor a dispatcher thread.
 */
public final class ArrivalSchedule {
  private final double meanGapNanos;
  private final AtomicLong lastArrivalNanos;

  public ArrivalSchedule(double requestsPerSecond, long startNanos) {
    this.meanGapNanos = 1e9 / requestsPerSecond;
    this.lastArrivalNanos = new AtomicLong(startNanos);
  }

  public long claimArrivalNanos(RandomGenerator random) {
    return lastArrivalNanos.addAndGet(Math.round(random.nextExponential() * meanGapNanos));
  }
}
