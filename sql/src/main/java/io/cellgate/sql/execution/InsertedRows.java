package io.cellgate.sql.execution;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.type.Row;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of an INSERT, with the types of their columns. */
final class InsertedRows {
  private InsertedRows() {}

  /** A row whose AUTO_INCREMENT value is to be generated has null there. */
  static List<@Nullable Object[]> evaluateRows(Operation.Insert insert, ExecutionContext context) {
    List<ColumnDefinition> columns = insert.program().table().definition().columns();
    List<@Nullable Object[]> rows = new ArrayList<>(insert.rows().size());
    for (List<BoundExpression> expressions : insert.rows()) {
      @Nullable Object[] values = new Object[columns.size()];
      try {
        for (int column = 0; column < values.length; column++) {
          Object value = expressions.get(column).evaluate(Row.EMPTY, context.parameters());
          values[column] = convertValue(columns.get(column), value, context.environment());
        }
      } catch (DatabaseException e) {
        // MySQL would store an adjusted value and warn.
        throw insert.program().mode() == Statement.Insert.Mode.IGNORE
            ? SqlError.unsupported("INSERT IGNORE of an invalid value: " + e.getMessage())
            : e;
      }
      rows.add(values);
    }
    return rows;
  }

  private static @Nullable Object convertValue(
      ColumnDefinition column, @Nullable Object value, StatementEnvironment environment) {
    if (!column.autoIncrement()) {
      return column.convertValue(value);
    }
    Object id = value == null ? null : column.convertValue(value);
    return id instanceof Long number && number == 0 && !environment.isZeroAutoIncrementKept()
        ? null
        : id;
  }
}
