package io.cellgate.sql.plan;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.UnionTypes;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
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
      return bindSetOperation(operation, context);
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

  static BoundQuery bindSetOperation(TableSource.SetOperation operation, QueryContext context) {
    List<BoundQuery> operands =
        operation.operands().stream().map(operand -> bindQuery(operand, context)).toList();
    BoundQuery first = operands.getFirst();
    operands.forEach(operand -> checkColumnCount(operand, first));
    List<ResultColumn> columns = new ArrayList<>();
    for (int index = 0; index < first.outputs().size(); index++) {
      columns.add(describeColumn(operation, operands, index));
    }
    if (!operation.all() || operation.operator() != TableSource.SetOperator.UNION) {
      columns.forEach(column -> QueryBlock.requireComparable(column.type()));
      context.binder().recordResolution(() -> "compared columns: " + columns.size());
    }
    return new BoundQuery.SetOperation(
        operation.operator(),
        operation.all(),
        operands,
        operands.stream().map(operand -> convertOutputs(operand, columns)).toList(),
        allocateOutputs(columns, context.slots()),
        columns,
        SlotSets.unite(operands.stream().map(BoundQuery::outerSlots).toArray(BitSet[]::new)));
  }

  static void checkColumnCount(BoundQuery operand, BoundQuery first) {
    if (operand.outputs().size() != first.outputs().size()) {
      throw SqlError.SET_OPERAND_COLUMN_COUNT.toException(
          "The used SELECT statements have a different number of columns");
    }
  }

  static List<BoundExpression> allocateOutputs(List<ResultColumn> columns, SlotTable slots) {
    return columns.stream()
        .<BoundExpression>map(column -> new ColumnSlot(slots.allocateSlot(), column.type()))
        .toList();
  }

  /** Returns the outputs of {@code query} as a temporary table with {@code columns} stores them. */
  static List<BoundExpression> convertOutputs(BoundQuery query, List<ResultColumn> columns) {
    return IntStream.range(0, columns.size())
        .mapToObj(
            index -> UnionTypes.convert(query.outputs().get(index), columns.get(index).type()))
        .toList();
  }

  private static ResultColumn describeColumn(
      TableSource.SetOperation operation, List<BoundQuery> operands, int index) {
    List<ResultColumn> columns =
        operands.stream().map(operand -> operand.columns().get(index)).toList();
    SqlType type =
        UnionTypes.resolve(
            operands.stream().map(operand -> operand.outputs().get(index)).toList(),
            columns.stream().map(ResultColumn::type).toList());
    boolean nullable =
        switch (operation.operator()) {
          case UNION -> columns.stream().anyMatch(ResultColumn::nullable);
          case INTERSECT -> columns.stream().allMatch(ResultColumn::nullable);
          case EXCEPT -> columns.getFirst().nullable();
        };
    return new ResultColumn(columns.getFirst().name(), type, nullable, null);
  }
}
