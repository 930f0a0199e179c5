package io.cellgate.node.primary;

import io.cellgate.node.state.ShardState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * The order in which one primary spends its {@link RecoveryBudget} on overdue transactions. Those
 * that wait for a shard with no quorum can use all of it, so the order changes after each run that
 * does.
 */
final class RecoveryOrder {
  private enum Order {
    /** Decides a backlog fastest, since no vote expires while its transaction waits for a turn. */
    OLDEST_FIRST,
    /** Keeps a backlog from delaying a transaction that became overdue after it. */
    NEWEST_FIRST,
    /** Gives every transaction a turn. */
    ROUND_ROBIN
  }

  private int exhaustedRunCount;

  /** The PREPARE at which the last round-robin run exhausted its budget. */
  private long resumePosition;

  /** Passes each of {@code overdue}, which ascend by position, to {@code sendQueries}. */
  void visitAll(
      List<ShardState.Prepared> overdue,
      RecoveryBudget.Share budget,
      Consumer<ShardState.Prepared> sendQueries) {
    Order order = Order.values()[Math.floorMod(exhaustedRunCount, Order.values().length)];
    for (ShardState.Prepared prepared : sortTransactions(overdue, order)) {
      if (order == Order.ROUND_ROBIN && !budget.wasRefused()) {
        resumePosition = prepared.intent().getPosition();
      }
      sendQueries.accept(prepared);
    }
    exhaustedRunCount += budget.wasRefused() ? 1 : 0;
  }

  private List<ShardState.Prepared> sortTransactions(
      List<ShardState.Prepared> overdue, Order order) {
    return switch (order) {
      case OLDEST_FIRST -> overdue;
      case NEWEST_FIRST -> overdue.reversed();
      case ROUND_ROBIN -> {
        long earlierCount =
            overdue.stream()
                .filter(prepared -> prepared.intent().getPosition() < resumePosition)
                .count();
        List<ShardState.Prepared> rotated = new ArrayList<>(overdue);
        Collections.rotate(rotated, (int) -earlierCount);
        yield rotated;
      }
    };
  }
}
