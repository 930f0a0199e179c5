package io.cellgate.sql.expression;

import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.ValueBudget;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operator or function applied to operands that the binder has converted to suit it. */
public record Call(Operator operator, SqlType type, List<BoundExpression> operands)
    implements BoundExpression {
  public Call {
    operands = List.copyOf(operands);
  }

  public static Call of(Operator operator, SqlType type, BoundExpression... operands) {
    return new Call(operator, type, List.of(operands));
  }

  @Override
  public @Nullable Object evaluate(Row row, @Nullable Object[] parameters) {
    Object value = operator.evaluate(this, row, parameters);
    ValueBudget.chargeValue(value);
    return value;
  }

  @Override
  public List<BoundExpression> getOperands() {
    return operands;
  }

  SqlType getOperandType(int index) {
    return operands.get(index).type();
  }

  @Nullable Object evaluateOperand(int index, Row row, @Nullable Object[] parameters) {
    Object value = operands.get(index).evaluate(row, parameters);
    ValueBudget.chargeReads(value, 1);
    return value;
  }
}
