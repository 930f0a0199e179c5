package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.program.SortKey;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import java.util.List;

/**
 * Repeats a condition on a derived table's column inside its query, where an index can serve it.
 */
final class ConditionPushdown {
  private ConditionPushdown() {}

  /** Does nothing unless {@code conjunct} compares a column of {@code derived} with constants. */
  static void pushCondition(BoundExpression conjunct, JoinGroup.Derived derived) {
    boolean isComparison =
        conjunct instanceof Call call
            && switch (call.operator()) {
              case EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, IN -> true;
              default -> false;
            };
    List<BoundExpression> variables =
        conjunct.getOperands().stream().filter(operand -> !operand.isConstant()).toList();
    // A lookup would read malformed text as another number than the condition that stays outside.
    if (isComparison
        && !IntegerLookups.hasMalformedInteger(conjunct)
        && variables.size() == 1
        && variables.getFirst() instanceof ColumnSlot column
        && derived.table().containsSlot(column.slot())) {
      pushIntoQuery(
          conjunct, column.type(), column.slot() - derived.table().firstSlot(), derived.query());
    }
  }

  private static void pushIntoQuery(
      BoundExpression conjunct, SqlType type, int columnIndex, BoundQuery query) {
    BoundExpression output = query.outputs().get(columnIndex);
    if (!comparesAlike(output.type(), type)) {
      return;
    }
    if (query instanceof BoundQuery.SetOperation operation) {
      operation.operands().forEach(operand -> pushIntoQuery(conjunct, type, columnIndex, operand));
    } else if (query instanceof QueryBlock block && canFilterBy(block, output)) {
      BoundExpression pushed = conjunct.mapColumns(_ -> output);
      if (!block.group.filters.contains(pushed)) {
        block.group.filters.add(pushed);
      }
    }
  }

  private static boolean comparesAlike(SqlType left, SqlType right) {
    return left.getFamily() == right.getFamily()
        && left.collation() == right.collation()
        && (left.kind() == right.kind() || left.getFamily() == TypeFamily.INTEGER);
  }

  /** The filter must remove whole groups and partitions. */
  private static boolean canFilterBy(QueryBlock block, BoundExpression output) {
    return output instanceof ColumnSlot column
        && block.group.getSlots().get(column.slot())
        && block.limit == null
        && block.rollup == null
        && (!block.isGrouped() || block.groupKeys.contains(output))
        && block.windows.stream()
            .allMatch(window -> window.partitionKeys().contains(new SortKey(output, false)));
  }
}
