package io.cellgate.workload.verify.check;

import io.cellgate.workload.verify.history.History;
import io.cellgate.workload.verify.history.Operation;
import java.util.List;

/** Finds the writes of its own router that a read missed. */
final class RouterWrites {
  private final List<Operation> operations;

  RouterWrites(History history) {
    this.operations = history.operations();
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
        return order.getWriter(elementIndex);
      }
    }
    return -1;
  }
}
