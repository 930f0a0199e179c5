package io.cellgate.sql.plan;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Expression.Column;
import io.cellgate.sql.ast.Expression.InsertedValue;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.program.ColumnAssignment;
import io.cellgate.sql.program.GuardedTable;
import io.cellgate.sql.program.InsertProgram;
import io.cellgate.sql.program.RowUpdate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Plans INSERT and REPLACE. The router computes the rows, and each shard checks their keys. */
final class InsertPlanner {
  private final Statement.Insert insert;
  private final StatementBinder binder;
  private final GuardedTable table;
  private final int columnCount;
  private final AssignmentBinder assignments;
  private final Set<Expression> valuesCalls = Collections.newSetFromMap(new IdentityHashMap<>());

  InsertPlanner(Statement.Insert insert, StatementBinder binder) {
    this.insert = insert;
    this.binder = binder;
    FromClause from =
        new FromClause(new TableSource.Table(insert.table(), null, List.of()), null, binder);
    table = from.getTables().getFirst().table();
    columnCount = from.getSlotCount();
    assignments = new AssignmentBinder(from.getScope(), binder);
  }

  Plan createPlan() {
    List<Integer> columns = getInsertedColumns();
    List<List<ColumnAssignment>> rows = new ArrayList<>();
    for (var values : insert.rows()) {
      boolean usesDefaults = values.isEmpty() && insert.columns().isEmpty();
      if (values.size() != columns.size() && !usesDefaults) {
        throw SqlError.VALUE_COUNT_MISMATCH.toException(
            "Column count doesn't match value count at row " + (rows.size() + 1));
      }
      rows.add(bindRow(columns, values));
    }
    RowUpdate update =
        insert.onDuplicateKey().isEmpty()
            ? null
            : assignments.bindUpdate(insert.onDuplicateKey(), this::resolveInsertedValue);
    InsertProgram program = new InsertProgram(table, insert.mode(), update);
    EncodedProgram encodedProgram =
        EncodedProgram.of(
            program.encode(), update == null ? List.of() : update.getExpressions().toList());
    return binder.createPlan(
        List.of(),
        Plan.Access.WRITE,
        new Operation.Insert(program, encodedProgram, rows, valuesCalls.size()));
  }

  private List<Integer> getInsertedColumns() {
    if (insert.columns().isEmpty()) {
      return IntStream.range(RowIdColumn.getFirstVisibleColumn(table.definition()), columnCount)
          .boxed()
          .toList();
    }
    Set<Integer> columns = new LinkedHashSet<>();
    for (String name : insert.columns()) {
      if (!columns.add(assignments.getColumnIndex(new Column(null, name)))) {
        throw SqlError.COLUMN_SPECIFIED_TWICE.toException("Column '" + name + "' specified twice");
      }
    }
    return List.copyOf(columns);
  }

  private List<ColumnAssignment> bindRow(List<Integer> columns, List<Expression> values) {
    List<ColumnAssignment> row = new ArrayList<>(columnCount);
    BitSet assignedColumns = new BitSet(columnCount);
    for (int index = 0; index < values.size(); index++) {
      int column = columns.get(index);
      assignedColumns.set(column);
      row.add(
          new ColumnAssignment(
              column, assignments.bindValue(column, values.get(index), this::refuseColumn)));
    }
    for (int column = 0; column < columnCount; column++) {
      if (!assignedColumns.get(column) && table.definition().columns().get(column).hasDefault()) {
        row.add(new ColumnAssignment(column, assignments.bindDefault(column)));
      }
    }
    return row;
  }

  private @Nullable BoundExpression refuseColumn(Expression node) {
    if (node instanceof Column name) {
      String columnName = table.definition().columns().get(assignments.getColumnIndex(name)).name();
      throw SqlError.unsupported("reading the column '" + columnName + "' in VALUES");
    }
    return null;
  }

  private @Nullable BoundExpression resolveInsertedValue(Expression node) {
    if (!(node instanceof InsertedValue(String name, boolean usesRowAlias))) {
      return null;
    }
    if (!usesRowAlias) {
      valuesCalls.add(node);
    }
    int column = assignments.getColumnIndex(new Column(null, name));
    if (usesRowAlias && !getInsertedColumns().contains(column)) {
      throw SqlError.UNKNOWN_COLUMN.toException(
          "Unknown column '"
              + name
              + "' in 'field list': the row alias has only the inserted columns");
    }
    return new ColumnSlot(columnCount + column, table.definition().getColumnType(column));
  }
}
