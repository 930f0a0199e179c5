package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the equalities by which two sides of a join can be hashed. Each has its left side first.
 */
record JoinEqualities(BitSet leftSlots, BitSet rightSlots, SlotTable slots) {
  /**
   * Returns whether {@code condition} is an equality, or an OR whose operands each have one, that
   * is not with a constant.
   */
  static boolean canHaveKey(BoundExpression condition) {
    List<List<BoundExpression>> disjuncts = Disjunctions.splitDisjunction(condition);
    return isEquality(condition)
        || (!disjuncts.isEmpty()
            && disjuncts.stream()
                .allMatch(terms ->
                    terms.stream()
                        .anyMatch(term ->
                            isEquality(term)
                                && term.getOperands().stream()
                                    .noneMatch(BoundExpression::isConstant))));
  }

  /**
   * Returns the conditions that only the first of {@code alternatives} that holds satisfies, if
   * {@code selector} is its index.
   */
  static List<BoundExpression> requireFirstMatch(List<Call> alternatives, ColumnSlot selector) {
    return IntStream.range(0, alternatives.size() - 1)
        .<BoundExpression>mapToObj(index ->
            Call.of(
                Operator.OR,
                SqlType.TRUTH_VALUE,
                Call.of(
                    Operator.LESS_OR_EQUAL,
                    SqlType.TRUTH_VALUE,
                    selector,
                    Constant.of((long) index)),
                Call.of(
                    Operator.NOT,
                    SqlType.TRUTH_VALUE,
                    Call.of(Operator.IS_TRUE, SqlType.TRUTH_VALUE, alternatives.get(index)))))
        .toList();
  }

  /**
   * Removes the equalities between the two sides from {@code conjuncts}, and returns them. A
   * computed operand can fail, so a {@code <=>} that has one stays a filter, unless it is the first
   * conjunct and there is no other key.
   */
  List<Call> takeEqualities(List<BoundExpression> conjuncts) {
    List<Call> equalities = new ArrayList<>();
    conjuncts.removeIf(conjunct -> {
      Call equality = orientEquality(conjunct);
      return equality != null
          && (equality.operator() == Operator.EQUAL || hasOnlyColumnOperands(equality))
          && equalities.add(equality);
    });
    if (equalities.isEmpty() && !conjuncts.isEmpty()) {
      Call equality = orientEquality(conjuncts.getFirst());
      if (equality != null) {
        conjuncts.removeFirst();
        equalities.add(equality);
      }
    }
    return equalities;
  }

  /** Returns equalities of which {@code conjuncts} imply at least one, or else nothing. */
  List<Call> findAlternatives(List<BoundExpression> conjuncts) {
    for (BoundExpression conjunct : conjuncts) {
      List<List<BoundExpression>> disjuncts = Disjunctions.splitDisjunction(conjunct);
      List<Call> alternatives =
          disjuncts.stream()
              .flatMap(terms ->
                  findUnguardedEqualities(
                          terms,
                          conjunct.equals(conjuncts.getFirst())
                              && terms.equals(disjuncts.getFirst()))
                      .limit(1))
              .toList();
      if (!disjuncts.isEmpty() && alternatives.size() == disjuncts.size()) {
        return alternatives;
      }
    }
    return List.of();
  }

  /**
   * A key is computed for every row, so no earlier term, disjunct or conjunct may be what prevents
   * its error.
   */
  private Stream<Call> findUnguardedEqualities(
      List<BoundExpression> terms, boolean isEvaluatedFirst) {
    return terms.stream()
        .filter(term ->
            (isEvaluatedFirst && term.equals(terms.getFirst())) || hasOnlyColumnOperands(term))
        .flatMap(term -> Stream.ofNullable(orientEquality(term)));
  }

  private static boolean hasOnlyColumnOperands(BoundExpression condition) {
    return condition.getOperands().stream().allMatch(ColumnSlot.class::isInstance);
  }

  private @Nullable Call orientEquality(BoundExpression condition) {
    if (isEquality(condition)) {
      for (List<BoundExpression> operands :
          List.of(condition.getOperands(), condition.getOperands().reversed())) {
        if (readsOnly(operands.getFirst(), leftSlots)
            && readsOnly(operands.getLast(), rightSlots)) {
          return new Call(((Call) condition).operator(), condition.type(), operands);
        }
      }
    }
    return null;
  }

  private static boolean isEquality(BoundExpression condition) {
    return condition instanceof Call call
        && (call.operator() == Operator.EQUAL || call.operator() == Operator.NULL_SAFE_EQUAL)
        && call.operands().stream().noneMatch(operand -> operand.type().kind() == TypeKind.NULL);
  }

  private boolean readsOnly(BoundExpression operand, BitSet sideSlots) {
    return SlotSets.containsAll(sideSlots, slots.findSlots(operand))
        && !operand.isConstant()
        && slots.findSubqueries(operand).isEmpty();
  }
}
