package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.expression.UnionTypes;
import java.util.BitSet;
import java.util.stream.Stream;

/**
 * Rounds quotients as MySQL's temporary table does, which holds the result of each window function,
 * and each operand beside one or beside an aggregate. {@link AggregateRules} decides that for the
 * aggregates themselves.
 */
record OperandRounding(BitSet windowSlots, BitSet aggregateSlots) {
  BoundExpression roundOperands(BoundExpression expression) {
    return expression instanceof Call && readsResult(expression)
        ? roundOperand(expression)
        : expression;
  }

  private BoundExpression roundOperand(BoundExpression operand) {
    if (operand.isConstant()
        || (operand instanceof ColumnSlot slot && aggregateSlots.get(slot.slot()))) {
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
    return Expressions.findColumnSlots(Stream.of(expression))
        .anyMatch(slot -> windowSlots.get(slot) || aggregateSlots.get(slot));
  }
}
