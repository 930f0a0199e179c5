package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.expression.UnionTypes;
import java.util.BitSet;
import java.util.stream.Stream;

/**
 * In a query with window functions, MySQL passes the results of those and of aggregates, and each
 * operand beside them, through a temporary table. That rounds quotients to their scale.
 *
 * @param resultSlots those of the window functions and aggregates
 */
record WindowRounding(BitSet resultSlots) {
  BoundExpression roundOperands(BoundExpression expression) {
    return expression instanceof Call && readsResult(expression)
        ? roundOperand(expression)
        : expression;
  }

  private BoundExpression roundOperand(BoundExpression operand) {
    if (operand.isConstant()) {
      return operand;
    }
    // An implicit conversion is no expression of its own in MySQL.
    if (operand instanceof Call call
        && (readsResult(call)
            || call.operator() == Operator.CONVERT
            || call.operator() == Operator.BRANCH_CONVERT)) {
      return new Call(
          call.operator(), call.type(), call.operands().stream().map(this::roundOperand).toList());
    }
    return UnionTypes.roundQuotient(operand);
  }

  private boolean readsResult(BoundExpression expression) {
    return !resultSlots.isEmpty()
        && Expressions.findColumnSlots(Stream.of(expression)).anyMatch(resultSlots::get);
  }
}
