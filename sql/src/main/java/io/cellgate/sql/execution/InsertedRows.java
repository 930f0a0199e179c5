package io.cellgate.sql.execution;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.ColumnAssignment;
import io.cellgate.sql.program.InsertResult;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.GeneratedColumns;
import io.cellgate.sql.schema.TableConstraints;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.spill.QueryMemory;
import io.cellgate.sql.type.Row;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an INSERT, with the types of their columns. A row whose AUTO_INCREMENT value is to be
 * generated has null there.
 *
 * @param rows those before the first that failed
 */
record InsertedRows(List<@Nullable Object[]> rows, InsertResult.@Nullable Failure failure) {
  private static final String VALUES_DEPRECATION =
      "'VALUES function' is deprecated and will be removed in a future release. Please use an alias"
          + " (INSERT INTO ... VALUES (...) AS alias) and replace VALUES(col) in the ON DUPLICATE KEY"
          + " UPDATE clause with alias.col instead";

  /** {@code sourceRows} is empty if the statement has no source. */
  static InsertedRows evaluate(
      Operation.Insert insert,
      ExecutionContext context,
      List<@Nullable Object[]> sourceRows,
      QueryMemory memory) {
    // MySQL warns when it parses the statement, so not when it executes a prepared one.
    for (int call = 0;
        call < insert.valuesCallCount() && !context.environment().isPrepared();
        call++) {
      Warnings.raiseWarning(SqlError.DEPRECATED_SYNTAX, VALUES_DEPRECATION);
    }
    int rowCount = insert.hasQuery() ? sourceRows.size() : insert.rows().size();
    List<@Nullable Object[]> rows = new ArrayList<>(rowCount);
    while (rows.size() < rowCount) {
      List<ColumnAssignment> assignments = insert.rows().get(insert.hasQuery() ? 0 : rows.size());
      Row sourceRow =
          sourceRows.isEmpty()
              ? Row.EMPTY
              : Row.of(sourceRows.get(insert.hasQuery() ? rows.size() : 0));
      Warnings.setRowNumber(rows.size() + 1L);
      @Nullable Object[] values;
      try {
        values =
            evaluateRow(
                insert,
                assignments,
                sourceRow,
                context.parameters(),
                context.environment().isZeroAutoIncrementKept());
      } catch (DatabaseException e) {
        if (rows.isEmpty() || !InsertResult.isRowError(e)) {
          throw e;
        }
        return new InsertedRows(rows, new InsertResult.Failure(rows.size() + 1, e));
      }
      if (insert.hasQuery()) {
        memory.addBytes(SourceRows.computeBytes(values));
      }
      rows.add(values);
    }
    return new InsertedRows(rows, null);
  }

  static @Nullable Object[] evaluateRow(
      Operation.Insert insert,
      List<ColumnAssignment> assignments,
      Row sourceRow,
      @Nullable Object[] parameters,
      boolean keepsZeroId) {
    TableDefinition table = insert.program().table().definition();
    List<ColumnDefinition> columns = table.columns();
    @Nullable Object[] values = new Object[columns.size()];
    for (ColumnAssignment assignment : assignments) {
      Object value = assignment.value().evaluate(sourceRow, parameters);
      values[assignment.column()] =
          convertValue(columns.get(assignment.column()), value, keepsZeroId);
    }
    if (assignments.size() < values.length) {
      fillOmittedColumns(columns, assignments, values);
    }
    evaluateRowExpressions(insert, values, assignments.size() < values.length);
    return values;
  }

  /** Computes the generated columns, and evaluates the checks. */
  static void evaluateRowExpressions(
      Operation.Insert insert, @Nullable Object[] values, boolean mayHaveGeneratedColumns) {
    TableDefinition table = insert.program().table().definition();
    Runnable evaluateExpressions =
        () -> {
          if (mayHaveGeneratedColumns) {
            GeneratedColumns.fillValues(table, values);
          }
          if (insert.program().isStrict()) {
            TableConstraints.requireChecks(table, Row.of(values));
          }
        };
    if (insert.isLoadingDump()) {
      // The dumped table can have a row for which an expression warns, as of a division by zero.
      Warnings.runLeniently(evaluateExpressions);
    } else {
      evaluateExpressions.run();
    }
  }

  static void fillOmittedColumns(
      List<ColumnDefinition> columns,
      List<ColumnAssignment> assignments,
      @Nullable Object[] values) {
    for (int index = 0; index < values.length; index++) {
      ColumnDefinition column = columns.get(index);
      if (values[index] == null && !column.hasDefault() && !isAssigned(index, assignments)) {
        values[index] = column.substituteMissingValue();
      }
    }
  }

  private static boolean isAssigned(int column, List<ColumnAssignment> assignments) {
    return assignments.stream().anyMatch(assignment -> assignment.column() == column);
  }

  static @Nullable Object convertValue(
      ColumnDefinition column, @Nullable Object value, boolean keepsZeroId) {
    if (!column.autoIncrement()) {
      return column.convertValue(value);
    }
    Object id = value == null ? null : column.convertValue(value);
    return id instanceof Long number && number == 0 && !keepsZeroId ? null : id;
  }
}
