package io.cellgate.sql.plan;

import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.TimeTextEquality;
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
    return equality != null && isLookup.test(equality.column().slot())
        ? equality.toTimeEquality()
        : conjunct;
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
