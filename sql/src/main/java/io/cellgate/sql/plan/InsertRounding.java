package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.expression.UnionTypes;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Rounds the quotients of an INSERT ... SELECT where MySQL's temporary table does. */
final class InsertRounding {
  private final boolean isBuffered;
  private final @Nullable List<BoundExpression> singleRowLimits;

  /** {@code readsTarget} is whether {@code block} names the target table, at any depth. */
  InsertRounding(QueryBlock block, boolean readsTarget) {
    isBuffered = isBuffered(block, readsTarget);
    singleRowLimits = findSingleRowLimits(block.group);
  }

  BoundExpression roundValue(ColumnSlot value) {
    BoundExpression rounded = isBuffered ? UnionTypes.roundQuotient(value) : value;
    if (singleRowLimits == null || rounded.equals(value)) {
      return rounded;
    }
    // A limit is a parameter, since statements that differ only in literals share a plan.
    BoundExpression result = value;
    for (BoundExpression limit : singleRowLimits) {
      Call hasSeveralRows =
          Call.of(
              Operator.GREATER,
              SqlType.TRUTH_VALUE,
              Call.of(Operator.CONVERT, SqlType.DOUBLE, limit),
              new Constant(1.0, SqlType.DOUBLE));
      result = Call.of(Operator.CASE, value.type(), hasSeveralRows, rounded, result);
    }
    return result;
  }

  /**
   * MySQL reads derived tables of one row in advance, and buffers nothing if {@code group} has only
   * those. Returns the limits that must be 1 for that, or null if there is another table.
   */
  private static @Nullable List<BoundExpression> findSingleRowLimits(JoinGroup group) {
    List<BoundExpression> limits = new ArrayList<>();
    for (JoinGroup.Member member : group.members) {
      if (hasOneRow(member)) {
        continue;
      }
      if (!(member instanceof JoinGroup.Derived derived
              && derived.query() instanceof QueryBlock block)
          || block.limit == null) {
        return null;
      }
      limits.add(block.limit);
    }
    return limits;
  }

  private static boolean hasOneRow(JoinGroup.Member member) {
    if (member instanceof JoinGroup.Derived derived
        && derived.query() instanceof QueryBlock block) {
      return (block.isGrouped() && block.groupKeys.isEmpty())
          || block.group.members.stream().allMatch(InsertRounding::hasOneRow);
    }
    // A SELECT without FROM reads a table of no columns.
    return member instanceof JoinGroup.Inline inline && inline.table().getColumns().isEmpty();
  }

  /** Returns whether the outputs of {@code block} pass through one of MySQL's temporary tables. */
  private static boolean isBuffered(QueryBlock block, boolean readsTarget) {
    return (!block.windows.isEmpty()
            || (!block.isGrouped() && (!block.isStreamed() || readsTarget)))
        && !SingleRowJoin.hasOnlyConstantTables(block.group);
  }
}
