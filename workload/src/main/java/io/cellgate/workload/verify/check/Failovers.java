package io.cellgate.workload.verify.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.workload.verify.history.Event;
import io.cellgate.workload.verify.history.History;
import io.cellgate.workload.verify.history.Operation;
import java.util.BitSet;
import java.util.List;

/**
 * When some shard may not have answered. A history shows a failover only by its symptoms: a fault
 * has just begun, or reads that take no lock are slow.
 */
final class Failovers {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long SLOW_READ_NANOS = MILLISECONDS.toNanos(400);
  private static final long MARGIN_NANOS = MILLISECONDS.toNanos(700);
  private static final long FAILOVER_NANOS = SECONDS.toNanos(3);

  private final List<Event.Fault> faults;
  private final BitSet exemptIntervals = new BitSet();

  Failovers(History history) {
    this.faults = history.faults();
    for (Event.Fault fault : history.faults()) {
      addExemption(fault.startNanos(), fault.startNanos() + FAILOVER_NANOS);
    }
    for (Operation operation : history.operations()) {
      if (operation.kind() == Operation.Kind.STRONG_READ
          && operation.endNanos() - operation.startNanos() >= SLOW_READ_NANOS) {
        addExemption(operation.startNanos() - MARGIN_NANOS, operation.endNanos() + MARGIN_NANOS);
      }
    }
  }

  /** Returns whether {@code operation} ran during a failover, a fault or the recovery from one. */
  boolean overlapsFault(Operation operation) {
    return overlapsFailover(operation)
        || faults.stream()
            .anyMatch(fault ->
                operation.endNanos() >= fault.startNanos()
                    && operation.startNanos() <= fault.endNanos() + FAILOVER_NANOS);
  }

  private boolean overlapsFailover(Operation operation) {
    int nextExempt = exemptIntervals.nextSetBit(getInterval(operation.startNanos()));
    return nextExempt >= 0 && nextExempt <= getInterval(operation.endNanos());
  }

  private void addExemption(long startNanos, long endNanos) {
    exemptIntervals.set(getInterval(startNanos), getInterval(endNanos) + 1);
  }

  private static int getInterval(long nanos) {
    return (int) (Math.max(0, nanos) / INTERVAL_NANOS);
  }
}
