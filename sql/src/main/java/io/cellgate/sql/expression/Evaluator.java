package io.cellgate.sql.expression;

import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.TypeKind;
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

  /**
   * Returns an evaluator whose result is NULL at the first operand that is. Later operands raise no
   * warning or error. {@code operandOrder} lists all indexes, or is empty for left to right.
   */
  static Evaluator propagateNull(Body body, int... operandOrder) {
    return (call, row, parameters) -> {
      Object[] values = new Object[call.operands().size()];
      for (int step = 0; step < values.length; step++) {
        int index = operandOrder.length == 0 ? step : operandOrder[step];
        Object value = call.evaluateOperand(index, row, parameters);
        if (value == null) {
          return null;
        }
        values[index] = value;
      }
      return body.apply(call, values);
    };
  }

  /** As in MySQL, only DECIMAL arithmetic skips the operand after a NULL. */
  static Evaluator createArithmetic(Body body) {
    Evaluator onDecimals = propagateNull(body);
    Evaluator onOthers = evaluateAllOperands(body);
    return (call, row, parameters) ->
        (call.type().kind() == TypeKind.DECIMAL ? onDecimals : onOthers)
            .evaluate(call, row, parameters);
  }

  /** Returns an evaluator that evaluates every operand, and whose result is NULL if any is. */
  static Evaluator evaluateAllOperands(Body body) {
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
