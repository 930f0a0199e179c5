package io.cellgate.export;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.Scope;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.program.ExportProgram;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One table of an export, resolved against the catalog of the cut. */
record TablePlan(ExportProgram program) {
  /** Throws a DatabaseException if a table, column or filter of {@code job} is invalid. */
  static List<TablePlan> createAll(ExportJob job, Catalog catalog) {
    String database = catalog.getDatabase(job.definition().database()).name();
    LocalDateTime now =
        LocalDateTime.ofInstant(Instant.parse(job.startTime()), ZoneOffset.UTC)
            .truncatedTo(ChronoUnit.MICROS);
    return job.definition().tables().stream()
        .map(table ->
            createPlan(table, catalog.getTable(new TableName(database, table.name()), null), now))
        .toList();
  }

  String getName() {
    return program.table().name();
  }

  List<ColumnDefinition> getColumns() {
    return program.columns().stream().map(program.table().columns()::get).toList();
  }

  private static TablePlan createPlan(
      ExportDefinition.Table selection, TableDefinition table, LocalDateTime now) {
    List<Integer> columns =
        selection.columns().isEmpty()
            ? IntStream.range(RowIdColumn.getFirstVisibleColumn(table), table.columns().size())
                .boxed()
                .toList()
            : selection.columns().stream().map(name -> getColumn(table, name)).distinct().toList();
    String filter = selection.filter();
    return new TablePlan(
        new ExportProgram(
            table,
            columns,
            filter == null
                ? null
                : new Binder(new FilterScope(table, now))
                    .bindCondition(Parser.parseExpression(filter))));
  }

  private static int getColumn(TableDefinition table, String name) {
    int column = table.findColumn(name);
    if (column < RowIdColumn.getFirstVisibleColumn(table)) {
      throw SqlError.UNKNOWN_COLUMN.toException(
          "Unknown column '" + name + "' in table '" + table.name() + "'");
    }
    return column;
  }

  private record FilterScope(TableDefinition table, LocalDateTime now) implements Scope {
    @Override
    public @Nullable BoundExpression resolve(Expression node) {
      if (!(node instanceof Expression.Column name)) {
        return null;
      }
      TableName qualifier = name.table();
      int column =
          getColumn(
              table,
              qualifier == null || qualifier.name().equalsIgnoreCase(table.name())
                  ? name.name()
                  : qualifier.name() + "." + name.name());
      return new ColumnSlot(column, table.getColumnType(column));
    }

    @Override
    public BoundExpression bindSessionValue(SessionValue value) {
      if (value != SessionValue.NOW) {
        throw SqlError.unsupported(value + " in the filter of an export");
      }
      return new Constant(now, value.getType());
    }
  }
}
