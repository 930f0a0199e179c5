package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.schema.IndexDefinition;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The index columns of {@code table} that {@code conjuncts} fix to one known value. */
record FixedKeys(
    BoundTable table, List<BoundExpression> conjuncts, Predicate<BoundExpression> isKnown) {
  /** Returns whether an index has the column {@code slot} directly after a fixed prefix. */
  boolean hasLookup(int slot) {
    return table.indexes().stream()
        .anyMatch(index -> {
          int position = index.columns().indexOf(slot - table.firstSlot());
          return position >= 0 && areFixed(index.columns().subList(0, position));
        });
  }

  boolean hasUniqueKey() {
    return findUniqueKey() != null;
  }

  /** Returns the first unique index whose columns are all fixed, or null. */
  @Nullable IndexDefinition findUniqueKey() {
    return table.indexes().stream()
        .filter(index -> index.unique() && areFixed(index.columns()))
        .findFirst()
        .orElse(null);
  }

  private boolean areFixed(List<Integer> columns) {
    return columns.stream()
        .map(column ->
            new ColumnPredicates(table.firstSlot() + column, isKnown).findImpliedValues(conjuncts))
        .allMatch(values -> values != null && values.size() == 1);
  }
}
