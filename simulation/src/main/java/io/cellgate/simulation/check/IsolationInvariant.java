package io.cellgate.simulation.check;

import io.cellgate.core.shard.IsolationLevel;
import java.util.List;
import java.util.stream.Collectors;

/**
 * One total order of all snapshots and commits explains every read and every lock, when each
 * session is held to its own level, but at most to {@code maxLevel}.
 */
record IsolationInvariant(IsolationLevel maxLevel) implements HistoryInvariant {
  @Override
  public void check(VersionOrder order) {
    List<OrderGraph.Point> cycle = new OrderGraph(order, maxLevel).findCycle();
    if (!cycle.isEmpty()) {
      throw createViolation(
          "each of these precedes the next, and the last precedes the first:%n%s"
              .formatted(cycle.stream().map(Object::toString).collect(Collectors.joining("\n"))));
    }
  }

  @Override
  public String getName() {
    return switch (maxLevel) {
      case READ_COMMITTED -> "ReadCommitted";
      case REPEATABLE_READ -> "SnapshotIsolation";
      case SERIALIZABLE -> "Serializability";
    };
  }
}
