package io.cellgate.sql.plan;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.ast.TableSource;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds one reference to a table of a WITH clause. Each reference has its own slots. */
final class CommonTableBinder {
  private final QueryContext.CommonTable table;
  private final String name;
  private final QueryContext context;

  /** {@code depth} is that of the query with the reference. */
  CommonTableBinder(QueryContext.CommonTable table, int depth) {
    this.table = table;
    name = table.definition().name();
    context = table.context().descend(depth);
  }

  /** {@code isOuterJoined} is whether the reference is on the nullable side of an outer join. */
  BoundQuery bindReference(boolean isOuterJoined) {
    if (table.workDepth() >= 0) {
      return bindRecursiveReference(isOuterJoined);
    }
    Select select = table.definition().select();
    if (!table.definition().recursive()) {
      return QueryBinder.bindQuery(select, context);
    }
    if (select.from() instanceof TableSource.SetOperation union
        && union.operator() == TableSource.SetOperator.UNION) {
      if (union.operands().stream().anyMatch(operand -> countReferences(operand.from()) > 0)) {
        return bindRecursion(select, union);
      }
    } else if (countReferences(select.from()) > 0) {
      throw SqlError.RECURSION_WITHOUT_UNION.toException(
          "Recursive Common Table Expression '%s' should contain a UNION".formatted(name));
    }
    return QueryBinder.bindQuery(select, enterDefinition(null));
  }

  private BoundQuery bindRecursiveReference(boolean isOuterJoined) {
    BoundQuery.WorkTable workTable = table.workTable();
    if (workTable == null || table.workDepth() != context.depth() - 1) {
      throw createReferenceError();
    }
    if (isOuterJoined) {
      throw SqlError.RECURSION_IN_OUTER_JOIN.toException(
          "In recursive query block of Recursive Common Table Expression '%s', the recursive table must not be in the right argument of a LEFT JOIN"
              .formatted(name));
    }
    context.slots().recordOuterReference(new ColumnSlot(workTable.storeSlot(), SqlType.NULL));
    return new BoundQuery.WorkTable(
        workTable.storeSlot(),
        QueryBinder.allocateOutputs(workTable.columns(), List.of(workTable), context.slots()),
        workTable.columns());
  }

  private BoundQuery bindRecursion(Select select, TableSource.SetOperation union) {
    if (!select.orderBy().isEmpty()) {
      throw SqlError.unsupported("ORDER BY over a recursive UNION, as MySQL does not");
    }
    List<Select> anchors =
        union.operands().stream()
            .takeWhile(operand -> countReferences(operand.from()) == 0)
            .toList();
    List<Select> steps = union.operands().subList(anchors.size(), union.operands().size());
    if (anchors.isEmpty() || steps.stream().anyMatch(step -> countReferences(step.from()) == 0)) {
      throw SqlError.RECURSION_WITHOUT_ANCHOR.toException(
          "Recursive Common Table Expression '%s' should have one or more non-recursive query blocks followed by one or more recursive ones"
              .formatted(name));
    }
    QueryContext anchorContext = QueryBinder.addCommonTables(select, enterDefinition(null));
    BoundQuery anchor =
        anchors.size() == 1
            ? QueryBinder.bindQuery(anchors.getFirst(), anchorContext)
            : SetOperationBinder.bindSetOperation(
                new TableSource.SetOperation(union.operator(), true, anchors), anchorContext);
    List<ResultColumn> columns =
        anchor.columns().stream()
            .map(column ->
                new ResultColumn(
                    column.name(), DerivedTables.replaceEnum(column.type()), true, null))
            .toList();
    var workTable =
        new BoundQuery.WorkTable(context.slots().allocateSlot(), anchor.outputs(), columns);
    QueryContext stepContext = QueryBinder.addCommonTables(select, enterDefinition(workTable));
    List<BoundQuery> boundSteps =
        steps.stream().map(step -> bindStep(step, anchor, stepContext)).toList();
    BitSet outerSlots = SlotSets.unite(anchor.outerSlots());
    boundSteps.forEach(step -> outerSlots.or(step.outerSlots()));
    outerSlots.clear(workTable.storeSlot());
    return new BoundQuery.Recursive(
        anchor,
        boundSteps,
        union.all(),
        workTable,
        context.binder().bindSessionValue(SessionValue.CTE_MAX_RECURSION_DEPTH),
        context.binder().bindRowCount(select.limit()),
        context.binder().bindRowCount(select.offset()),
        QueryBinder.allocateOutputs(columns, List.of(anchor), context.slots()),
        columns,
        outerSlots);
  }

  private BoundQuery bindStep(Select step, BoundQuery anchor, QueryContext stepContext) {
    if (step.from() instanceof TableSource.SetOperation
        || step.distinct()
        || step.limit() != null
        || !step.orderBy().isEmpty()) {
      throw SqlError.unsupported(
          "DISTINCT, ORDER BY, LIMIT or a set operation in a recursive query block");
    }
    if (countReferences(step.from()) > 1) {
      throw createReferenceError();
    }
    QueryBlock block = QueryBinder.bindStatement(step, stepContext);
    if (block.isGrouped() || !block.windows.isEmpty()) {
      throw SqlError.RECURSION_WITH_AGGREGATE.toException(
          "Recursive Common Table Expression '%s' can contain neither aggregation nor window functions in recursive query block"
              .formatted(name));
    }
    QueryBinder.checkColumnCount(block, anchor);
    context.binder().recordColumnOrder(anchor.columns());
    context.binder().recordColumnOrder(block.columns());
    for (int index = 0; index < block.outputs().size(); index++) {
      checkAssignable(block.outputs().get(index).type(), anchor.columns().get(index).type());
    }
    return block;
  }

  private static void checkAssignable(SqlType value, SqlType column) {
    TypeFamily family = value.getFamily();
    if (family != TypeFamily.NULL
        && family != column.getFamily()
        && !(family.isNumber() && column.getFamily().isNumber())
        && !(family == TypeFamily.INTEGER && column.getFamily().isStringOrBytes())) {
      throw SqlError.unsupported(
          "a recursive %s value for a %s column; add a CAST"
              .formatted(value.kind(), column.kind()));
    }
  }

  private QueryContext enterDefinition(BoundQuery.@Nullable WorkTable workTable) {
    return context.withCommonTable(
        new QueryContext.CommonTable(
            table.definition(), table.context(), workTable, context.depth()));
  }

  private int countReferences(@Nullable TableSource source) {
    return switch (source) {
      case TableSource.Table named -> named.name().equals(new TableName(null, name)) ? 1 : 0;
      case TableSource.Join join -> countReferences(join.left()) + countReferences(join.right());
      case TableSource.SetOperation operation ->
          operation.operands().stream().mapToInt(operand -> countReferences(operand.from())).sum();
      case null, default -> 0;
    };
  }

  private DatabaseException createReferenceError() {
    return SqlError.RECURSION_IN_SUBQUERY.toException(
        "In recursive query block of Recursive Common Table Expression '%s', the recursive table must be referenced only once, and not in any subquery"
            .formatted(name));
  }
}
