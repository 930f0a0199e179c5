package io.cellgate.workload.verify.check;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.workload.verify.history.Event;
import io.cellgate.workload.verify.history.History;
import io.cellgate.workload.verify.history.Operation;
import java.util.BitSet;
import java.util.List;

/**
 * Finds the writes of its own router that a read missed. That is allowed during a failover, which a
 * history shows only by its symptoms: a fault has just begun, or reads that take no lock are slow.
 */
final class RouterWrites {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long SLOW_READ_NANOS = MILLISECONDS.toNanos(400);
  private static final long MARGIN_NANOS = MILLISECONDS.toNanos(700);
  private static final long FAILOVER_NANOS = SECONDS.toNanos(3);

  private final List<Operation> operations;
  private final BitSet exemptIntervals = new BitSet();

  RouterWrites(History history) {
    this.operations = history.operations();
    for (Event.Fault fault : history.faults()) {
      addExemption(fault.startNanos(), fault.startNanos() + FAILOVER_NANOS);
    }
    for (Operation operation : operations) {
      if (operation.kind() == Operation.Kind.STRONG_READ
          && operation.endNanos() - operation.startNanos() >= SLOW_READ_NANOS) {
        addExemption(operation.startNanos() - MARGIN_NANOS, operation.endNanos() + MARGIN_NANOS);
      }
    }
  }

  /**
   * Returns a write after the first {@code length} elements of {@code order} that the router of
   * {@code reader} had acknowledged before it began, or -1.
   */
  int findMissedWriter(Operation reader, VersionOrder order, int length) {
    if (reader.router().isEmpty()) {
      return -1;
    }
    for (int elementIndex = length; elementIndex < order.getLength(); elementIndex++) {
      Operation writer = operations.get(order.getWriter(elementIndex));
      if (writer.outcome() == Operation.Outcome.SUCCEEDED
          && writer.endNanos() < reader.startNanos()
          && writer.router().equals(reader.router())) {
        return isExempt(reader) ? -1 : order.getWriter(elementIndex);
      }
    }
    return -1;
  }

  private boolean isExempt(Operation reader) {
    int nextExempt = exemptIntervals.nextSetBit(getInterval(reader.startNanos()));
    return nextExempt >= 0 && nextExempt <= getInterval(reader.endNanos());
  }

  private void addExemption(long startNanos, long endNanos) {
    exemptIntervals.set(getInterval(startNanos), getInterval(endNanos) + 1);
  }

  private static int getInterval(long nanos) {
    return (int) (Math.max(0, nanos) / INTERVAL_NANOS);
  }
}
