package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.operator.Subquery;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    List<Call> equalities = new ArrayList<>();
    for (BoundExpression conjunct : Expressions.flattenOperands(value, Operator.AND)) {
      if (!Expressions.isHashableEquality(conjunct) || !separatesSides(conjunct, slots)) {
        return List.of();
      }
      equalities.add((Call) conjunct);
    }
    return equalities;
  }

  /**
   * Returns the comparison of an uncorrelated ANY if it is an inequality, with the subquery's side
   * last.
   */
  @Nullable Call findInequality(SlotTable slots) {
    return kind == Subquery.Kind.ANY
            && !isCorrelated()
            && value instanceof Call call
            && EnumSet.range(Operator.NOT_EQUAL, Operator.GREATER_OR_EQUAL)
                .contains(call.operator())
            && call.operands().stream().noneMatch(operand -> operand.type().kind() == TypeKind.NULL)
            && separatesSides(call, slots)
        ? call
        : null;
  }

  private boolean separatesSides(BoundExpression comparison, SlotTable slots) {
    BitSet outputs = SlotSets.of(outputSlots);
    return !slots.findSlots(comparison.getOperands().getFirst()).intersects(outputs)
        && SlotSets.containsAll(outputs, slots.findSlots(comparison.getOperands().getLast()));
  }
}
