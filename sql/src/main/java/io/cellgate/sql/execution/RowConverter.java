package io.cellgate.sql.execution;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.plan.Plan;
import io.cellgate.sql.plan.PlanContext;
import io.cellgate.sql.plan.PlanOptions;
import io.cellgate.sql.plan.Planner;
import io.cellgate.sql.program.ColumnAssignment;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.Row;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes the row that a strict INSERT of some columns stores in a UTC session: with defaults,
 * generated columns and checks. An AUTO_INCREMENT value of 0 stays. Thread-safe.
 */
public final class RowConverter {
  private final Operation.Insert insert;
  private final List<ColumnAssignment> assignments = new ArrayList<>();
  private final @Nullable Object[] parameters;

  /** None of {@code columns} is generated. {@code now} is the value of NOW(). */
  public RowConverter(
      Catalog catalog, TableDefinition table, List<Integer> columns, LocalDateTime now) {
    Plan plan =
        Planner.createPlan(
            new Statement.Insert(
                new TableName(table.database(), table.name()),
                Statement.Insert.Mode.INSERT,
                List.of(),
                List.of(List.of()),
                null,
                List.of()),
            new PlanContext(
                catalog,
                table.database(),
                List.of(),
                /* hasPlaceholders= */ false,
                Collation.DEFAULT,
                PlanOptions.DEFAULT,
                _ -> {
                  throw SqlError.unsupported("a variable in a default value");
                }));
    insert = (Operation.Insert) plan.operation();
    for (int index = 0; index < columns.size(); index++) {
      int column = columns.get(index);
      assignments.add(
          new ColumnAssignment(column, new ColumnSlot(index, table.getColumnType(column))));
    }
    insert.rows().getFirst().stream()
        .filter(defaulted -> !columns.contains(defaulted.column()))
        .forEach(assignments::add);
    parameters =
        plan.sessionValues().stream()
            .map(value ->
                switch (value) {
                  case NOW -> now;
                  case DATABASE -> table.database();
                  default ->
                      throw SqlError.unsupported("importing with a default that needs " + value);
                })
            .toArray();
  }

  /**
   * Takes a value for each column. Raises its notes in the current {@link
   * io.cellgate.sql.Warnings}.
   */
  public @Nullable Object[] convertRow(@Nullable Object[] fields) {
    return InsertedRows.evaluateRow(
        insert, assignments, Row.of(fields), parameters, /* keepsZeroId= */ true);
  }
}
