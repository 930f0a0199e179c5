package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.node.service.MemoryBudget;
import java.util.HashSet;
import java.util.Set;

/** The transactions and locks of one primary that each recent deadlock probe has visited. */
final class ProbeVisits {
  /** An estimate of the heap of one visit. */
  static final int VISIT_BYTES = 96;

  /** A probe visits a transaction once in this time, or it would multiply in others' cycles. */
  private static final long VISIT_RETENTION_NANOS = SECONDS.toNanos(1);

  private record Visit(long probeId, Object target) {}

  private final EventLoop loop;
  private final MemoryBudget.Account memory;
  private Set<Visit> visits = new HashSet<>();
  private Set<Visit> previousVisits = new HashSet<>();

  ProbeVisits(EventLoop loop, MemoryBudget.Account memory) {
    this.loop = loop;
    this.memory = memory;
  }

  /**
   * Returns false if the visit is a repetition or does not fit the budget. The probe then stops,
   * and a router finds its cycle.
   */
  boolean tryAddVisit(long probeId, Object target) {
    boolean wasIdle = visits.isEmpty() && previousVisits.isEmpty();
    Visit visit = new Visit(probeId, target);
    long usedBytes = memory.getUsedBytes() + VISIT_BYTES;
    if (usedBytes > memory.getLimitBytes(1)
        || previousVisits.contains(visit)
        || !visits.add(visit)) {
      return false;
    }
    memory.setUsedBytes(usedBytes);
    if (wasIdle) {
      loop.schedule(VISIT_RETENTION_NANOS, this::expireVisits);
    }
    return true;
  }

  private void expireVisits() {
    memory.setUsedBytes(memory.getUsedBytes() - (long) previousVisits.size() * VISIT_BYTES);
    previousVisits = visits;
    visits = new HashSet<>();
    if (!previousVisits.isEmpty()) {
      loop.schedule(VISIT_RETENTION_NANOS, this::expireVisits);
    }
  }
}
