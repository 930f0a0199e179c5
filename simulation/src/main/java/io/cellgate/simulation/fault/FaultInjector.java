package io.cellgate.simulation.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Starts overlapping faults at random times, from a subset of the kinds that differs by seed. */
public final class FaultInjector {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Faults faults;
  private final List<FaultKind> enabledKinds;
  private final long meanIntervalNanos;
  private final List<Cancellable> activeFaults = new ArrayList<>();
  private Cancellable nextFault = Cancellable.NONE;

  public FaultInjector(SimulatedCluster cluster, Scheduler scheduler, RandomGenerator random) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.random = random;
    this.faults = new Faults(cluster, scheduler, random);
    List<FaultKind> kinds = new ArrayList<>(List.of(FaultKind.values()));
    Collections.shuffle(kinds, random);
    this.enabledKinds =
        kinds.subList(0, random.nextInt(2, random.nextBoolean() ? 7 : kinds.size()));
    this.meanIntervalNanos = MILLISECONDS.toNanos(250L << random.nextInt(4));
  }

  public void start() {
    nextFault =
        scheduler.schedule(
            (long) (meanIntervalNanos * random.nextExponential()),
            () -> {
              start();
              startFault();
            });
  }

  /** Ends all faults and starts every process that is down. */
  public void stop() {
    nextFault.cancel();
    while (!activeFaults.isEmpty()) {
      activeFaults.removeFirst().cancel();
    }
    cluster.getMembers().forEach(Member::start);
  }

  private void startFault() {
    FaultKind kind = enabledKinds.get(random.nextInt(enabledKinds.size()));
    // Durations fall on both sides of the lease, the silence timeout and the staleness bound.
    long durationNanos =
        kind.getMinDurationNanos()
            + random.nextLong(1, MILLISECONDS.toNanos(300L << random.nextInt(6)));
    scheduler.trace("fault " + kind + " for " + Scheduler.formatTime(durationNanos));
    cluster.getCounters().getCounter(kind.getCounterName()).increment();
    Cancellable fault = faults.start(kind, durationNanos);
    Cancellable repair =
        new Cancellable() {
          @Override
          public void cancel() {
            scheduler.trace("fault " + kind + " ends");
            fault.cancel();
          }
        };
    activeFaults.add(repair);
    scheduler.schedule(
        durationNanos,
        () -> {
          if (activeFaults.remove(repair)) {
            repair.cancel();
          }
        });
  }
}
