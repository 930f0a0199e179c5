package io.cellgate.sql.expression;

import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.ValueBudget;
import io.cellgate.sql.type.Values;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Three-valued logic, comparisons and conditionals. */
final class Logic {
  private Logic() {}

  /** Returns OR if {@code decisiveValue} is true, else AND. */
  static Evaluator createConnective(boolean decisiveValue) {
    return (call, row, parameters) -> {
      boolean hasNull = false;
      for (BoundExpression operand : call.operands()) {
        Object value = operand.evaluate(row, parameters);
        if (value == null) {
          hasNull = true;
        } else if (Values.isTrue(value) == decisiveValue) {
          return Values.fromBoolean(decisiveValue);
        }
      }
      return hasNull ? null : Values.fromBoolean(!decisiveValue);
    };
  }

  static Evaluator createTest(Predicate<@Nullable Object> test) {
    return (call, row, parameters) ->
        Values.fromBoolean(test.test(call.evaluateOperand(0, row, parameters)));
  }

  static Evaluator createComparison(IntPredicate acceptsOrder) {
    return (call, row, parameters) -> {
      Object left = call.evaluateOperand(0, row, parameters);
      if (left == null) {
        return null;
      }
      Object right = call.evaluateOperand(1, row, parameters);
      return right == null
          ? null
          : Values.fromBoolean(acceptsOrder.test(compareValues(call, left, right)));
    };
  }

  static Object evaluateNullSafeEqual(Call call, Row row, @Nullable Object[] parameters) {
    Object left = call.evaluateOperand(0, row, parameters);
    Object right = call.evaluateOperand(1, row, parameters);
    return Values.fromBoolean(
        (left == null || right == null)
            ? Objects.equals(left, right)
            : compareValues(call, left, right) == 0);
  }

  static @Nullable Object evaluateIn(Call call, Row row, @Nullable Object[] parameters) {
    Object value = call.evaluateOperand(0, row, parameters);
    if (value == null) {
      return null;
    }
    ValueBudget.chargeReads(value, call.operands().size() - 1);
    boolean hasNull = false;
    for (int index = 1; index < call.operands().size(); index++) {
      Object candidate = call.evaluateOperand(index, row, parameters);
      if (candidate == null) {
        hasNull = true;
      } else if (compareValues(call, value, candidate) == 0) {
        return Values.fromBoolean(true);
      }
    }
    return hasNull ? null : Values.fromBoolean(false);
  }

  static @Nullable Object evaluateSortedIn(Call call, Row row, @Nullable Object[] parameters) {
    Object value = call.evaluateOperand(0, row, parameters);
    if (value == null) {
      return null;
    }
    ValueBudget.chargeReads(
        value, Integer.SIZE - 1 - Integer.numberOfLeadingZeros(call.operands().size()));
    SqlType type = call.getOperandType(0);
    int index =
        Collections.binarySearch(
            call.operands().subList(1, call.operands().size()),
            new Constant(value, type),
            createCandidateOrder(type));
    boolean isUnknown = index < 0 && call.evaluateOperand(1, row, parameters) == null;
    return isUnknown ? null : Values.fromBoolean(index >= 0);
  }

  /** Returns the order of the constants of an IN whose first operand has {@code type}. */
  static Comparator<BoundExpression> createCandidateOrder(SqlType type) {
    return (left, right) -> {
      Object leftValue = ((Constant) left).value();
      Object rightValue = ((Constant) right).value();
      return leftValue == null || rightValue == null
          ? Boolean.compare(leftValue != null, rightValue != null)
          : Values.compareOperands(type, leftValue, rightValue);
    };
  }

  /** Returns whether operand {@code index} of a CASE is a result rather than a condition. */
  static boolean isBranch(Call call, int index) {
    return index % 2 == 1 || index == call.operands().size() - 1;
  }

  static List<BoundExpression> getBranches(Call call) {
    return IntStream.range(0, call.operands().size())
        .filter(index -> isBranch(call, index))
        .mapToObj(call.operands()::get)
        .toList();
  }

  static @Nullable Object evaluateCase(Call call, Row row, @Nullable Object[] parameters) {
    int lastIndex = call.operands().size() - 1;
    for (int index = 0; index < lastIndex; index += 2) {
      if (Values.isTrue(call.evaluateOperand(index, row, parameters))) {
        return call.evaluateOperand(index + 1, row, parameters);
      }
    }
    return call.evaluateOperand(lastIndex, row, parameters);
  }

  static @Nullable Object evaluateCoalesce(Call call, Row row, @Nullable Object[] parameters) {
    for (BoundExpression operand : call.operands()) {
      Object value = operand.evaluate(row, parameters);
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  /**
   * Returns the last of the highest values if {@code sign} is 1, or else the first of the lowest.
   */
  static Object findExtreme(Call call, Object[] values, int sign) {
    Object extreme = values[0];
    for (Object value : values) {
      if ((Values.compareOperands(call.type(), value, extreme) >= 0) == (sign > 0)) {
        extreme = value;
      }
    }
    return extreme;
  }

  private static int compareValues(Call call, Object left, Object right) {
    return Values.compareOperands(call.getOperandType(0), left, right);
  }
}
