package io.cellgate.sql.plan;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.ast.TypeName;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.JsonPath;
import io.cellgate.sql.expression.JsonTableColumn;
import io.cellgate.sql.operator.JsonTable;
import java.util.List;

/** Binds JSON_TABLE as a lateral derived table. */
final class JsonTableBinder {
  private static final TypeName JSON =
      new TypeName("JSON", List.of(), List.of(), false, null, null);

  private JsonTableBinder() {}

  static BoundQuery bindTable(
      TableSource.JsonTable table, NameScope precedingTables, QueryContext context) {
    SlotTable slots = context.slots();
    BoundExpression document =
        context
            .binder()
            .bind(
                new Expression.Cast(table.document(), JSON),
                context.createResolver(precedingTables, "a table function argument"));
    SelectList.checkItemCount(table.columns().size());
    List<JsonTableColumn> columns =
        table.columns().stream()
            .map(column ->
                JsonTableColumn.bind(
                    column,
                    context.binder().getLiteralCollation(),
                    context.binder().getOptions().timeZone()))
            .toList();
    List<BoundExpression> outputs =
        columns.stream()
            .<BoundExpression>map(column -> new ColumnSlot(slots.allocateSlot(), column.type()))
            .toList();
    return new BoundQuery.TableFunction(
        new JsonTable(
            document, JsonPath.parse(table.path()), columns, Expressions.getSlots(outputs)),
        outputs,
        columns.stream()
            .map(column -> new ResultColumn(column.syntax().name(), column.type(), true, null))
            .toList(),
        slots.findSlots(document));
  }
}
