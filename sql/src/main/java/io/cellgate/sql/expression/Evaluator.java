package io.cellgate.sql.expression;

import io.cellgate.sql.type.Row;
import org.jspecify.annotations.Nullable;

/** Computes a call, and decides which of its operands to evaluate. */
@FunctionalInterface
interface Evaluator {
  @Nullable Object evaluate(Call call, Row row, @Nullable Object[] parameters);

  /** Computes a call from the values of all its operands, none of which is NULL. */
  @FunctionalInterface
  interface Body {
    @Nullable Object apply(Call call, Object[] values);
  }

  /** Returns an evaluator whose result is NULL if any operand is. */
  static Evaluator propagateNull(Body body) {
    return (call, row, parameters) -> {
      Object[] values = new Object[call.operands().size()];
      boolean hasNull = false;
      for (int index = 0; index < values.length; index++) {
        Object value = call.evaluateOperand(index, row, parameters);
        if (value == null) {
          hasNull = true;
        } else {
          values[index] = value;
        }
      }
      return hasNull ? null : body.apply(call, values);
    };
  }
}
