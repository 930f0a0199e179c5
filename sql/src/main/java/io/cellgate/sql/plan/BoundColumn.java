package io.cellgate.sql.plan;

import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import org.jspecify.annotations.Nullable;

/** Column number {@code column} of a table in a FROM clause. */
record BoundColumn(BoundTable table, int column) {
  ColumnDefinition getDefinition() {
    return table.getDefinition().columns().get(column);
  }

  boolean hasName(String name) {
    return getDefinition().name().equalsIgnoreCase(name);
  }

  /**
   * Returns false for the generated key of a table that declares none, and for hidden key parts.
   */
  boolean isVisible() {
    return !table.isStored()
        || (column >= RowIdColumn.getFirstVisibleColumn(table.getDefinition())
            && !getDefinition().isHidden());
  }

  int getSlot() {
    return table.firstSlot() + column;
  }

  boolean isShardKey() {
    return column == table.getDefinition().shardKeyColumn();
  }

  /** Returns the first index that a scan can seek in by this column alone, or null. */
  @Nullable IndexDefinition findLeadingIndex() {
    return table.indexes().stream()
        .filter(index -> index.columns().getFirst() == column)
        .findFirst()
        .orElse(null);
  }

  BoundExpression toExpression() {
    return table.derivedColumns().isEmpty()
        ? new ColumnSlot(getSlot(), getDefinition().type())
        : table.derivedColumns().get(column);
  }
}
