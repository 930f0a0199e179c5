package io.cellgate.simulation.check;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.simulation.workload.SessionRecord;
import java.util.HashMap;
import java.util.Map;

/**
 * Each commit can be given one position such that every replica session saw exactly the commits at
 * or below the position that it returned, and every token covers what its session read and wrote.
 */
final class ConsistentCut implements HistoryInvariant {
  /** The lowest position that a point can have, and the point whose token implies it. */
  private record Bound(long position, OrderGraph.Point origin) {}

  @Override
  public void check(VersionOrder order) {
    Map<OrderGraph.Point, Bound> bounds = new HashMap<>();
    for (OrderGraph.Point point :
        new OrderGraph(order, IsolationLevel.SERIALIZABLE).getSortedPoints()) {
      SessionRecord session = point.session;
      boolean isCut = !point.commit && !session.getPlan().mode().isTransaction();
      Bound bound = new Bound(isCut ? session.getPosition() : session.getPlan().token(), point);
      for (OrderGraph.Point predecessor : point.predecessors) {
        Bound earlier = requireNonNull(bounds.get(predecessor));
        long position = earlier.position() + (point.commit ? 1 : 0);
        if (position > bound.position()) {
          bound = new Bound(position, earlier.origin());
        }
      }
      bounds.put(point, bound);
      boolean hasToken = !point.commit || session.getOutcome() == SessionRecord.Outcome.COMMITTED;
      if (hasToken && !point.predecessors.isEmpty() && bound.position() > session.getPosition()) {
        throw createViolation(
            "%s follows %s, but has a lower position".formatted(point, bound.origin()));
      }
    }
  }
}
