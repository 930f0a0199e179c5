package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.operator.Subquery;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** A subquery in an expression. See {@link Subquery} for the components. */
record BoundSubquery(
    int slot,
    Subquery.Kind kind,
    BoundQuery query,
    BoundExpression value,
    int[] outputSlots,
    BitSet outerSlots) {
  boolean isCorrelated() {
    return !query.outerSlots().isEmpty();
  }

  /** Returns the equalities of an uncorrelated IN, with the subquery's side last; else none. */
  List<Call> findMembershipEqualities(SlotTable slots) {
    if (kind != Subquery.Kind.ANY || isCorrelated()) {
      return List.of();
    }
    BitSet outputs = SlotSets.of(outputSlots);
    List<Call> equalities = new ArrayList<>();
    for (BoundExpression conjunct : Expressions.flattenOperands(value, Operator.AND)) {
      if (!Expressions.isHashableEquality(conjunct)
          || slots.findSlots(conjunct.getOperands().getFirst()).intersects(outputs)
          || !SlotSets.containsAll(outputs, slots.findSlots(conjunct.getOperands().getLast()))) {
        return List.of();
      }
      equalities.add((Call) conjunct);
    }
    return equalities;
  }
}
