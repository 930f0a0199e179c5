package io.cellgate.sql.plan;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayList;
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
  private final QueryBlock block;
  private final SlotTable slots;
  private final List<BoundExpression> groupKeys;
  private final BitSet tableSlots;
  private final BitSet aliasedSlots;
  private final BitSet determinedSlots = new BitSet();

  /** Subqueries read {@code aliasedSlots} only through the aliases of group keys. */
  GroupingCheck(QueryBlock block, SlotTable slots, BitSet aliasedSlots) {
    this.aliasedSlots = aliasedSlots;
    this.block = block;
    this.slots = slots;
    groupKeys = block.groupKeys;
    tableSlots = block.group.getSlots();
    determinedSlots.or(block.outerSlots());
    groupKeys.forEach(key -> {
      if (key instanceof ColumnSlot column) {
        determinedSlots.set(column.slot());
      }
    });
    // A super-aggregate row has no key from which other columns could follow.
    int previousCount = -1;
    while (block.rollup == null && determinedSlots.cardinality() > previousCount) {
      previousCount = determinedSlots.cardinality();
      applyGroup(block.group, _ -> true);
    }
  }

  /** The expressions are as written, before ROLLUP replaces its keys. */
  void checkClauses(List<BoundExpression> outputs, List<BoundExpression> sortKeys) {
    // A merged derived table's column is the same object at each use.
    checkClause("SELECT list", outputs, groupKeys);
    checkClause("SELECT list", block.getWindowExpressions(), groupKeys);
    if (!groupKeys.isEmpty()) {
      checkClause(
          "ORDER BY clause",
          sortKeys,
          Stream.concat(groupKeys.stream(), outputs.stream()).toList());
    }
  }

  /**
   * Throws unless {@code expressions} have one value in each group.
   *
   * @param aliased expressions that were checked, and that aliases can put inside the others
   */
  private void checkClause(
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
    if (expression instanceof ColumnSlot && !checked.contains(expression)) {
      BitSet undetermined =
          SlotSets.subtract(
              SlotSets.intersect(slots.findSlots(expression), tableSlots), determinedSlots);
      if (!slots.findSubqueries(expression).isEmpty()) {
        undetermined.andNot(aliasedSlots);
        // The subquery can have read them through a key that is a derived table's column.
        undetermined.andNot(
            slots.findSlots(groupKeys.stream().filter(slots::isMergedColumn).toList()));
      }
      return undetermined.isEmpty()
          ? null
          : new ColumnSlot(undetermined.nextSetBit(0), expression.type());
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

  private void applyGroup(JoinGroup group, IntPredicate canDetermine) {
    group.filters.forEach(filter -> applyEquality(filter, canDetermine));
    for (JoinGroup.Member member : group.members) {
      switch (member) {
        case JoinGroup.Stored stored -> applyUniqueKeys(stored.table());
        case JoinGroup.Derived derived -> applyDerivedTable(derived);
        case JoinGroup.Outer(JoinGroup nested) -> {
          // Whether a row has a match depends on every column of the left side that ON reads.
          boolean isMatchDetermined =
              SlotSets.containsAll(determinedSlots, nested.findOuterSlots(slots));
          BitSet nestedSlots = nested.getSlots();
          applyGroup(nested, slot -> isMatchDetermined && nestedSlots.get(slot));
        }
        case JoinGroup.Inline _ -> {}
      }
    }
  }

  /** A derived table's columns depend on each other as the outputs of its query do. */
  private void applyDerivedTable(JoinGroup.Derived derived) {
    if (!(derived.query() instanceof QueryBlock inner) || inner.rollup != null) {
      return;
    }
    int firstSlot = derived.table().firstSlot();
    List<BoundExpression> determinedOutputs = new ArrayList<>();
    for (int index = 0; index < inner.outputs().size(); index++) {
      BoundExpression output = inner.outputs().get(index);
      if (isDetermined(output) || determinedSlots.get(firstSlot + index)) {
        determinedOutputs.add(output);
        determinedSlots.set(firstSlot + index);
        if (output instanceof ColumnSlot column) {
          determinedSlots.set(column.slot());
        }
      }
    }
    applyGroup(inner.group, _ -> true);
    if (inner.isGrouped()
        && inner.groupKeys.stream()
            .allMatch(key -> determinedOutputs.contains(key) || isDetermined(key))) {
      determinedSlots.or(derived.table().getSlots());
    }
  }

  private boolean isDetermined(BoundExpression expression) {
    return SlotSets.containsAll(determinedSlots, slots.findSlots(expression));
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
          pair.getLast() instanceof ColumnSlot
              ? isDetermined(pair.getLast())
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
    BoundTable table =
        block.group.getTables().stream()
            .filter(other -> other.containsSlot(slot))
            .findFirst()
            .orElseThrow();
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
