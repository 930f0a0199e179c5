package io.cellgate.sql.plan;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.operator.Rollup;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes the group keys of WITH ROLLUP nullable. A key that is a column becomes NULL in its own
 * slot. Any other gets a new slot, which replaces it in later clauses.
 */
final class RollupBinder {
  private final List<BoundExpression> keys;
  private final int[] keySlots;

  /** {@code keys} is empty without WITH ROLLUP. */
  RollupBinder(List<BoundExpression> keys, SlotTable slots) {
    this.keys = keys;
    if (Set.copyOf(keys).size() < keys.size()
        || keys.stream()
            .anyMatch(key -> key.isConstant() || !slots.findSubqueries(key).isEmpty())) {
      throw SqlError.unsupported("WITH ROLLUP of a constant, a subquery or a repeated key");
    }
    keySlots =
        keys.stream()
            .mapToInt(
                key -> key instanceof ColumnSlot column ? column.slot() : slots.allocateSlot())
            .toArray();
  }

  @Nullable Rollup createRollup(
      Map<Integer, List<BoundExpression>> groupingCalls, boolean hasWindows) {
    if (keys.isEmpty()) {
      if (!groupingCalls.isEmpty()) {
        throw SqlError.INVALID_AGGREGATE_USE.toException("Invalid use of group function");
      }
      return null;
    }
    if (hasWindows && !keys.stream().allMatch(ColumnSlot.class::isInstance)) {
      throw SqlError.unsupported("window functions over WITH ROLLUP of a computed key");
    }
    List<Rollup.Grouping> groupings = new ArrayList<>();
    groupingCalls.forEach((slot, arguments) ->
        groupings.add(
            new Rollup.Grouping(slot, arguments.stream().mapToInt(this::getKeyIndex).toArray())));
    return new Rollup(keySlots, groupings);
  }

  BoundExpression replaceKeys(BoundExpression expression) {
    int index = keys.indexOf(expression);
    if (index >= 0) {
      return ColumnSlot.ofValues(keySlots[index], expression.type(), List.of(expression));
    }
    return !keys.isEmpty() && expression instanceof Call call
        ? new Call(
            call.operator(), call.type(), call.operands().stream().map(this::replaceKeys).toList())
        : expression;
  }

  /** MySQL sorts the groups by an ENUM key as text. */
  BoundExpression convertSortKey(BoundExpression key) {
    return key.type().kind() == TypeKind.ENUM && keys.contains(key)
        ? Call.of(Operator.CONVERT, SqlType.ofString(key.type().collation()), key)
        : key;
  }

  private int getKeyIndex(BoundExpression argument) {
    if (!keys.contains(argument)) {
      throw SqlError.GROUPING_OF_OTHER_VALUE.toException(
          "An argument of the GROUPING function is not in GROUP BY");
    }
    return keys.indexOf(argument);
  }
}
