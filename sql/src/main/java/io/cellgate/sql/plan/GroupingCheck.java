package io.cellgate.sql.plan;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * ONLY_FULL_GROUP_BY: outside aggregates, a grouped query may read only the columns that have one
 * value in each group. Those follow from the group keys, unique keys and equalities.
 */
final class GroupingCheck {
  private final FromClause from;
  private final List<BoundExpression> groupKeys;
  private final BitSet determinedSlots = new BitSet();

  GroupingCheck(FromClause from, List<BoundExpression> groupKeys) {
    this.from = from;
    this.groupKeys = groupKeys;
    groupKeys.forEach(key -> {
      if (key instanceof ColumnSlot column) {
        determinedSlots.set(column.slot());
      }
    });
    int previousCount = -1;
    while (determinedSlots.cardinality() > previousCount) {
      previousCount = determinedSlots.cardinality();
      from.getFilters().forEach(filter -> applyEquality(filter, _ -> true));
      for (int index = 0; index < from.getTables().size(); index++) {
        applyUniqueKeys(from.getTables().get(index));
        applyOuterJoin(from.getTables().get(index), from.getJoinConditions(index));
      }
    }
  }

  /**
   * Throws unless {@code expressions} have one value in each group.
   *
   * @param aliased expressions that were checked, and that aliases can put inside the others
   */
  void checkClause(
      String clause, List<BoundExpression> expressions, List<BoundExpression> aliased) {
    Set<BoundExpression> checked = Collections.newSetFromMap(new IdentityHashMap<>());
    checked.addAll(aliased);
    for (int index = 0; index < expressions.size(); index++) {
      BoundExpression expression = expressions.get(index);
      ColumnSlot column =
          groupKeys.contains(expression) ? null : findUndetermined(expression, checked);
      if (column != null) {
        throw createError("#" + (index + 1) + " of " + clause, column.slot());
      }
    }
  }

  private @Nullable ColumnSlot findUndetermined(
      BoundExpression expression, Set<BoundExpression> checked) {
    if (expression instanceof ColumnSlot column) {
      return column.slot() < from.getSlotCount() && !determinedSlots.get(column.slot())
          ? column
          : null;
    }
    if (checked.contains(expression)
        || (expression instanceof Call call && call.operator() == Operator.ANY_VALUE)) {
      return null;
    }
    return expression.getOperands().stream()
        .flatMap(operand -> Stream.ofNullable(findUndetermined(operand, checked)))
        .findFirst()
        .orElse(null);
  }

  private void applyUniqueKeys(BoundTable table) {
    TableDefinition definition = table.getDefinition();
    for (IndexDefinition index : definition.indexes()) {
      if (index.unique()
          && index.readable()
          && index.columns().stream()
              .allMatch(column ->
                  determinedSlots.get(table.firstSlot() + column)
                      && !definition.columns().get(column).nullable())) {
        determinedSlots.set(table.firstSlot(), table.getEndSlot());
      }
    }
  }

  /** Whether a row has a match depends on every column of the left side that ON reads. */
  private void applyOuterJoin(BoundTable table, List<BoundExpression> conditions) {
    if (Expressions.findColumnSlots(conditions.stream())
        .allMatch(slot -> table.containsSlot(slot) || determinedSlots.get(slot))) {
      conditions.forEach(condition -> applyEquality(condition, table::containsSlot));
    }
  }

  private void applyEquality(BoundExpression condition, IntPredicate canDetermine) {
    if (!(condition instanceof Call call)
        || call.operands().size() != 2
        || (call.operator() != Operator.EQUAL && call.operator() != Operator.IN)) {
      return;
    }
    List<BoundExpression> sides =
        call.operands().stream().map(GroupingCheck::removeConversion).toList();
    for (List<BoundExpression> pair : List.of(sides, sides.reversed())) {
      boolean isKnown =
          pair.getLast() instanceof ColumnSlot other
              ? determinedSlots.get(other.slot())
              : pair.getLast().isConstant();
      if (isKnown
          && pair.getFirst() instanceof ColumnSlot column
          && canDetermine.test(column.slot())) {
        determinedSlots.set(column.slot());
      }
    }
  }

  private static BoundExpression removeConversion(BoundExpression operand) {
    return operand instanceof Call call && call.operator() == Operator.CONVERT
        ? call.operands().getFirst()
        : operand;
  }

  private DatabaseException createError(String position, int slot) {
    BoundTable table = from.getTables().get(from.findTableIndex(slot));
    String name =
        String.join(
            ".",
            table.getDefinition().database(),
            table.alias(),
            table.getDefinition().columns().get(slot - table.firstSlot()).name());
    String suffix = "; this is incompatible with sql_mode=only_full_group_by";
    return groupKeys.isEmpty()
        ? SqlError.COLUMN_WITHOUT_GROUP_BY.toException(
            "In aggregated query without GROUP BY, expression %s contains nonaggregated column '%s'%s"
                .formatted(position, name, suffix))
        : SqlError.COLUMN_NOT_GROUPED.toException(
            "Expression %s is not in GROUP BY clause and contains nonaggregated column '%s' which is not functionally dependent on columns in GROUP BY clause%s"
                .formatted(position, name, suffix));
  }
}
