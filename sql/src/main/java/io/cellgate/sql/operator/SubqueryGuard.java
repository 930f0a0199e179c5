package io.cellgate.sql.operator;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.expression.BoundExpression;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An {@code expression} that reads the subquery in {@code slot} for some rows only. For the other
 * rows the subquery must not run, because it can fail.
 *
 * @param earlierSlots the subqueries that precede it in {@code expression}
 */
public record SubqueryGuard(BoundExpression expression, int slot, BitSet earlierSlots) {
  /** Ends an evaluation at a subquery whose result is not known. */
  private static final class MissingResultException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final int slot;

    MissingResultException(int slot) {
      super(null, null, false, false);
      this.slot = slot;
    }
  }

  /** Returns whether {@code expression} reads the subquery for the current row. */
  boolean isReached(TreeRun run) {
    Map<Integer, @Nullable Object> results = new HashMap<>();
    int missingSlot = findMissingSlot(run, results);
    while (missingSlot >= 0 && earlierSlots.get(missingSlot)) {
      results.put(missingSlot, run.getValue(missingSlot));
      missingSlot = findMissingSlot(run, results);
    }
    return missingSlot == slot;
  }

  /** Returns the slot of the first subquery that is read and not in {@code results}, or -1. */
  private int findMissingSlot(TreeRun run, Map<Integer, @Nullable Object> results) {
    try {
      // The operator that evaluates the expression raises its warnings and errors.
      new Warnings()
          .runCollecting(() ->
              expression.evaluate(readSlot -> getValue(readSlot, run, results), run.parameters));
      return -1;
    } catch (MissingResultException e) {
      return e.slot;
    } catch (DatabaseException _) {
      return -1;
    }
  }

  private @Nullable Object getValue(
      int readSlot, TreeRun run, Map<Integer, @Nullable Object> results) {
    if (!(run.slots[readSlot] instanceof SubqueryEvaluator subquery)
        || (earlierSlots.get(readSlot) && subquery.hasResult())) {
      return run.getValue(readSlot);
    }
    if (!results.containsKey(readSlot)) {
      throw new MissingResultException(readSlot);
    }
    return results.get(readSlot);
  }
}
