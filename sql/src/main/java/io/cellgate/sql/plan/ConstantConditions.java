package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Values;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the part of a filter that no row can change. If it is false, MySQL reads no row, and so
 * takes neither a snapshot nor a lock.
 */
final class ConstantConditions {
  private static final BoundExpression FALSE =
      new Constant(Values.fromBoolean(false), SqlType.TRUTH_VALUE);

  private ConstantConditions() {}

  static @Nullable BoundExpression findImplied(FromClause from) {
    return findImplied(expression -> isNeverNull(from, expression), from.getFilters());
  }

  /** Returns a condition without columns that {@code conjuncts} imply, or null if there is none. */
  static @Nullable BoundExpression findImplied(
      Predicate<BoundExpression> isNeverNull, List<BoundExpression> conjuncts) {
    List<BoundExpression> implied = findEachImplied(isNeverNull, conjuncts);
    return implied.isEmpty() ? null : new Call(Operator.AND, SqlType.TRUTH_VALUE, implied);
  }

  private static @Nullable BoundExpression findImplied(
      Predicate<BoundExpression> isNeverNull, BoundExpression condition) {
    if (condition.isConstant()) {
      return condition;
    }
    if (!(condition instanceof Call call)) {
      return null;
    }
    return switch (call.operator()) {
      case AND -> findImplied(isNeverNull, call.operands());
      case OR -> {
        List<BoundExpression> implied = findEachImplied(isNeverNull, call.operands());
        yield implied.size() < call.operands().size()
            ? null
            : new Call(Operator.OR, SqlType.TRUTH_VALUE, implied);
      }
      case IS_NULL -> isNeverNull.test(call.operands().getFirst()) ? FALSE : null;
      default -> null;
    };
  }

  private static List<BoundExpression> findEachImplied(
      Predicate<BoundExpression> isNeverNull, List<BoundExpression> conditions) {
    return conditions.stream()
        .map(condition -> findImplied(isNeverNull, condition))
        .filter(Objects::nonNull)
        .toList();
  }

  private static boolean isNeverNull(FromClause from, BoundExpression expression) {
    if (!(expression instanceof ColumnSlot column)) {
      return false;
    }
    BoundTable table = from.getTables().get(from.findTableIndex(column.slot()));
    return !table.outer()
        && !table.getDefinition().columns().get(column.slot() - table.firstSlot()).nullable();
  }
}
