package io.cellgate.sql.expression;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import java.util.List;

/** The bound arguments of one function call. */
record Arguments(String functionName, List<BoundExpression> values) {
  /** Returns these arguments, or throws error 1582 if their number is outside the given range. */
  Arguments requireCount(int minimum, int maximum) {
    if (values.size() < minimum || values.size() > maximum) {
      throw createCountError(functionName);
    }
    return this;
  }

  Arguments requireCount(int count) {
    return requireCount(count, count);
  }

  BoundExpression getOnly() {
    return requireCount(1).get(0);
  }

  BoundExpression get(int index) {
    return values.get(index);
  }

  BoundExpression getOrDefault(int index, Object defaultValue) {
    return index < values.size() ? get(index) : Constant.of(defaultValue);
  }

  static DatabaseException createCountError(String functionName) {
    return SqlError.WRONG_ARGUMENT_COUNT.toException(
        "Incorrect parameter count in the call to native function '" + functionName + "'");
  }
}
