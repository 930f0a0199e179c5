package io.cellgate.sql.plan;

import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.expression.TimeTextEquality;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * MySQL compares a TIME column with a variable string as text, except when a SELECT looks the
 * string up in an index: the lookup converts it to a time, and the equality is not checked again.
 */
final class TimeLookups {
  private final IdentityHashMap<BoundExpression, TimeTextEquality> equalities =
      new IdentityHashMap<>();

  /** Records the candidates for a lookup among {@code conjuncts}, which {@code binder} bound. */
  void recordConjuncts(List<BoundExpression> conjuncts, Binder binder) {
    for (BoundExpression conjunct : conjuncts) {
      recordCondition(conjunct, false, binder);
    }
  }

  /** MySQL eliminates NOT and the constant alternatives of OR before it chooses a lookup. */
  private void recordCondition(BoundExpression condition, boolean isNegated, Binder binder) {
    if (!(condition instanceof Call call)) {
      return;
    }
    TimeTextEquality equality = binder.findTimeTextEquality(call);
    if (equality != null && isNegated == (call.operator() == Operator.NOT_EQUAL)) {
      equalities.put(call, equality);
    } else if (call.operator() == Operator.NOT) {
      recordCondition(call.operands().getFirst(), !isNegated, binder);
    } else if (call.operator() == Operator.AND || call.operator() == Operator.OR) {
      List<BoundExpression> operands =
          call.operands().stream().filter(operand -> !operand.isConstant()).toList();
      boolean isConjunction = isNegated == (call.operator() == Operator.OR);
      if (isConjunction || operands.size() == 1) {
        operands.forEach(operand -> recordCondition(operand, isNegated, binder));
      }
    }
  }

  /**
   * Replaces those of {@code conjuncts} that MySQL usually looks up in an index of {@code table}.
   */
  void convertConjuncts(List<BoundExpression> conjuncts, BoundTable table, boolean isOuterJoin) {
    if (equalities.isEmpty()) {
      return;
    }
    List<BoundExpression> converted =
        Stream.<BoundExpression>concat(
                conjuncts.stream(),
                conjuncts.stream()
                    .flatMap(conjunct -> Expressions.findAll(conjunct, Call.class).stream())
                    .flatMap(call -> Stream.ofNullable(equalities.get(call)))
                    .map(equality -> equality.toTimeComparison(Operator.EQUAL)))
            .toList();
    // MySQL reads a row with a constant unique key in advance, and then checks all conditions.
    // For the right side of a LEFT JOIN it prefers any unique key that needs no such lookup.
    boolean readsUniqueKey =
        isOuterJoin
            ? fixesUniqueKey(table, conjuncts, value -> isIndependent(value, table))
            : fixesUniqueKey(table, converted, BoundExpression::isConstant);
    if (readsUniqueKey) {
      return;
    }
    conjuncts.replaceAll(conjunct ->
        convertConjunct(
            conjunct, slot -> table.containsSlot(slot) && hasLookup(table, slot, converted)));
  }

  private BoundExpression convertConjunct(BoundExpression conjunct, Predicate<Integer> isLookup) {
    TimeTextEquality equality = equalities.get(conjunct);
    if (!(conjunct instanceof Call call)) {
      return conjunct;
    }
    if (equality != null) {
      return isLookup.test(equality.column().slot())
          ? equality.toTimeComparison(call.operator())
          : call;
    }
    List<BoundExpression> operands = new ArrayList<>(call.operands());
    operands.replaceAll(operand -> convertConjunct(operand, isLookup));
    if (operands.equals(call.operands())) {
      return call;
    }
    // A constant operand of AND or OR can decide the result for text that is no time.
    operands.sort(Comparator.comparing(operand -> !operand.isConstant()));
    return new Call(call.operator(), call.type(), operands);
  }

  /** Returns whether an index has the column {@code slot} directly after a fixed prefix. */
  private static boolean hasLookup(BoundTable table, int slot, List<BoundExpression> conjuncts) {
    Predicate<BoundExpression> isKnown = value -> isIndependent(value, table);
    return table.indexes().stream()
        .anyMatch(index -> {
          int position = index.columns().indexOf(slot - table.firstSlot());
          return position >= 0
              && areFixed(table, index.columns().subList(0, position), conjuncts, isKnown);
        });
  }

  private static boolean isIndependent(BoundExpression value, BoundTable table) {
    return Expressions.findColumnSlots(Stream.of(value)).noneMatch(table::containsSlot);
  }

  private static boolean fixesUniqueKey(
      BoundTable table, List<BoundExpression> conjuncts, Predicate<BoundExpression> isKnown) {
    return table.indexes().stream()
        .anyMatch(index -> index.unique() && areFixed(table, index.columns(), conjuncts, isKnown));
  }

  private static boolean areFixed(
      BoundTable table,
      List<Integer> columns,
      List<BoundExpression> conjuncts,
      Predicate<BoundExpression> isKnown) {
    return columns.stream()
        .map(column ->
            new ColumnPredicates(table.firstSlot() + column, isKnown).findImpliedValues(conjuncts))
        .allMatch(values -> values != null && values.size() == 1);
  }
}
