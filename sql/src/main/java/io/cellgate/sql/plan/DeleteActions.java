package io.cellgate.sql.plan;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The referential actions that can follow from a DELETE of one table. MySQL runs those of each row
 * before it selects the next, whereas the router selects all rows first. This refuses the
 * statements for which the two can differ.
 */
final class DeleteActions {
  private final TableDefinition table;
  private final ForeignKeyGraph.DeleteEffects effects;

  DeleteActions(TableDefinition table, ForeignKeyGraph foreignKeys) {
    this.table = table;
    effects = foreignKeys.findDeleteEffects(table);
  }

  void checkLimit(@Nullable Expression limit) {
    if (limit != null && effects.canChange(table.id())) {
      throw createRefusal("LIMIT counts rows");
    }
  }

  /** {@code column} is one that the WHERE clause reads. */
  void checkColumn(int column) {
    ColumnDefinition definition = table.columns().get(column);
    if (effects.canAssign(table.id(), column)) {
      throw createRefusal("WHERE reads the column '" + definition.name() + "'");
    }
    if (definition.isGenerated()) {
      definition.getGeneration().findSourceColumns(table.columns()).forEach(this::checkColumn);
    }
  }

  /** {@code subqueryTables} are those of a subquery that MySQL evaluates again for each row. */
  void checkSubquery(List<SubqueryTable> subqueryTables) {
    if (subqueryTables.stream().anyMatch(other -> effects.canChange(other.tableId()))) {
      throw createRefusal("correlated subquery reads rows");
    }
  }

  static DatabaseException createRefusal(String cause) {
    return SqlError.unsupported(
        "a DELETE whose %s that its foreign key actions can change; use DELETE t FROM t JOIN (SELECT id FROM t WHERE ...) s USING (id)"
            .formatted(cause));
  }
}
