package io.cellgate.simulation.check;

import java.util.List;
import java.util.stream.Collectors;

/**
 * One total order of all snapshots and commits explains every read and every lock. This excludes
 * read skew, long forks and phantoms. A lost update is missing from its final row.
 */
final class SnapshotIsolation implements HistoryInvariant {
  @Override
  public void check(VersionOrder order) {
    List<OrderGraph.Point> cycle = new OrderGraph(order).findCycle();
    if (!cycle.isEmpty()) {
      throw createViolation(
          "each of these precedes the next, and the last precedes the first:%n%s"
              .formatted(cycle.stream().map(Object::toString).collect(Collectors.joining("\n"))));
    }
  }
}
