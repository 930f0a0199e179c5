package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.expression.VolatileFunctions;
import io.cellgate.sql.operator.SubqueryGuard;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the subqueries that only some rows read. */
final class SubqueryGuards {
  private static final Set<Operator> CONDITIONAL_OPERATORS =
      Set.of(Operator.AND, Operator.OR, Operator.CASE, Operator.COALESCE);

  private SubqueryGuards() {}

  /** Returns the guards by subquery slot. A subquery that every row reads has none. */
  static Map<Integer, List<SubqueryGuard>> findGuards(
      List<BoundExpression> expressions, SlotTable slots) {
    Map<Integer, List<SubqueryGuard>> guards = new HashMap<>();
    BitSet unguardedSlots = new BitSet();
    for (BoundExpression expression : expressions) {
      BitSet earlierSlots = new BitSet();
      for (BoundSubquery subquery : slots.findSubqueries(expression)) {
        if (!earlierSlots.get(subquery.slot())) {
          guards
              .computeIfAbsent(subquery.slot(), _ -> new ArrayList<>())
              .add(new SubqueryGuard(expression, subquery.slot(), SlotSets.unite(earlierSlots)));
          earlierSlots.set(subquery.slot());
        }
      }
      // A guard evaluates the expression once more, which RAND and UUID do not allow.
      if (VolatileFunctions.isVolatile(expression)) {
        unguardedSlots.or(earlierSlots);
      } else {
        collectUnguardedSlots(expression, unguardedSlots);
      }
    }
    guards.keySet().removeIf(unguardedSlots::get);
    return guards;
  }

  private static void collectUnguardedSlots(BoundExpression expression, BitSet unguardedSlots) {
    if (expression instanceof ColumnSlot column) {
      unguardedSlots.set(column.slot());
    } else if (expression instanceof Call call && CONDITIONAL_OPERATORS.contains(call.operator())) {
      collectUnguardedSlots(call.operands().getFirst(), unguardedSlots);
    } else {
      expression.getOperands().forEach(operand -> collectUnguardedSlots(operand, unguardedSlots));
    }
  }
}
