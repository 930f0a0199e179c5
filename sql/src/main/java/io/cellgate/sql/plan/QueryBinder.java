package io.cellgate.sql.plan;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.UnionTypes;
import java.util.List;
import java.util.stream.IntStream;

/** Binds a query with its WITH clause and set operations. */
final class QueryBinder {
  private QueryBinder() {}

  static BoundQuery bindQuery(Select select, QueryContext outerContext) {
    QueryContext context = addCommonTables(select, outerContext);
    if (select.from() instanceof TableSource.SetOperation operation
        && select.orderBy().isEmpty()
        && select.limit() == null) {
      return SetOperationBinder.bindSetOperation(operation, context);
    }
    return bindBlock(select, context);
  }

  /** Binds a whole statement. */
  static QueryBlock bindStatement(Select select, QueryContext context) {
    return bindBlock(select, addCommonTables(select, context));
  }

  static QueryContext addCommonTables(Select select, QueryContext outerContext) {
    QueryContext context = outerContext;
    for (Select.CommonTable table : select.extensions().commonTables()) {
      context = context.withCommonTable(new QueryContext.CommonTable(table, context, null, -1));
    }
    return context;
  }

  private static QueryBlock bindBlock(Select select, QueryContext context) {
    QueryBlock block = new QueryBlock(select, context, context.slots().openQuery());
    context.slots().closeQuery();
    return block;
  }

  static void checkColumnCount(BoundQuery operand, BoundQuery first) {
    if (operand.outputs().size() != first.outputs().size()) {
      throw SqlError.SET_OPERAND_COLUMN_COUNT.toException(
          "The used SELECT statements have a different number of columns");
    }
  }

  /** Returns new slots for {@code columns}, which hold the outputs of {@code sources}. */
  static List<BoundExpression> allocateOutputs(
      List<ResultColumn> columns, List<BoundQuery> sources, SlotTable slots) {
    return IntStream.range(0, columns.size())
        .<BoundExpression>mapToObj(index ->
            ColumnSlot.ofValues(
                slots.allocateSlot(),
                columns.get(index).type(),
                sources.stream().map(source -> source.outputs().get(index)).toList()))
        .toList();
  }

  /** Returns the outputs of {@code query} as a temporary table with {@code columns} stores them. */
  static List<BoundExpression> convertOutputs(BoundQuery query, List<ResultColumn> columns) {
    return IntStream.range(0, columns.size())
        .mapToObj(
            index -> UnionTypes.convert(query.outputs().get(index), columns.get(index).type()))
        .toList();
  }
}
