package io.cellgate.sql.plan;

import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.schema.ColumnDefinition;

/** Column number {@code column} of a table in a FROM clause. */
record BoundColumn(BoundTable table, int column) {
  ColumnDefinition getDefinition() {
    return table.getDefinition().columns().get(column);
  }

  boolean hasName(String name) {
    return getDefinition().name().equalsIgnoreCase(name);
  }

  /** Returns false for the generated key of a table that declares none. */
  boolean isVisible() {
    return column >= RowIdColumn.getFirstVisibleColumn(table.getDefinition());
  }

  ColumnSlot toExpression() {
    return new ColumnSlot(table.firstSlot() + column, getDefinition().type());
  }
}
