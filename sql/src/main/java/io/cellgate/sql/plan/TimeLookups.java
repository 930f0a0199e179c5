package io.cellgate.sql.plan;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.expression.TimeTextEquality;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * MySQL compares a TIME column with a variable string as text, except when a SELECT looks the
 * string up in an index: the lookup converts it to a time, and the equality is not checked again.
 */
final class TimeLookups {
  private final IdentityHashMap<BoundExpression, TimeTextEquality> equalities =
      new IdentityHashMap<>();

  private final Set<Expression> excludedConditions =
      Collections.newSetFromMap(new IdentityHashMap<>());

  /** Keeps the text comparisons of {@code syntax}, as the WHERE of a single-table write does. */
  void excludeCondition(Expression syntax) {
    excludedConditions.add(syntax);
  }

  /**
   * Records the candidates for a lookup in {@code condition}, which {@code binder} bound from
   * {@code syntax}.
   */
  void recordCondition(Expression syntax, BoundExpression condition, Binder binder) {
    if (excludedConditions.contains(syntax)) {
      return;
    }
    for (BoundExpression conjunct : Expressions.flattenOperands(condition, Operator.AND)) {
      TimeTextEquality equality = binder.findTimeTextEquality(conjunct);
      if (equality != null) {
        equalities.put(conjunct, equality);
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
        conjuncts.stream().map(conjunct -> convertConjunct(conjunct, table::containsSlot)).toList();
    // MySQL reads a row with a constant unique key in advance, and then checks all conditions.
    // For the right side of a LEFT JOIN it prefers any unique key that needs no such lookup.
    boolean readsUniqueKey =
        isOuterJoin
            ? new FixedKeys(table, conjuncts, value -> isIndependent(value, table)).hasUniqueKey()
            : new FixedKeys(table, converted, BoundExpression::isConstant).hasUniqueKey();
    if (readsUniqueKey) {
      return;
    }
    conjuncts.replaceAll(conjunct ->
        convertConjunct(
            conjunct,
            slot ->
                table.containsSlot(slot)
                    && new FixedKeys(table, converted, value -> isIndependent(value, table))
                        .hasLookup(slot)));
  }

  private BoundExpression convertConjunct(BoundExpression conjunct, Predicate<Integer> isLookup) {
    TimeTextEquality equality = equalities.get(conjunct);
    return equality != null && isLookup.test(equality.column().slot())
        ? equality.toTimeEquality()
        : conjunct;
  }

  private static boolean isIndependent(BoundExpression value, BoundTable table) {
    return Expressions.findColumnSlots(Stream.of(value)).noneMatch(table::containsSlot);
  }
}
