package io.cellgate.sql.expression;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.Values;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites an expression for one execution's parameters, so that a scan does not repeat per row
 * what is the same for all rows, such as parsing a date or searching a long IN list linearly.
 */
public final class ConstantFolding {
  private static final int MAX_FOLDED_BYTES = 1024;

  private static final int MIN_LONG_LIST_SIZE = 64;

  private ConstantFolding() {}

  /** Returns an expression with the same value or error as {@code expression} for every row. */
  public static BoundExpression fold(BoundExpression expression, @Nullable Object[] parameters) {
    if (expression instanceof ParameterSlot parameter) {
      return new Constant(parameters[parameter.slot()], parameter.type());
    }
    if (!(expression instanceof Call call) || call.operator().isVolatile()) {
      return expression;
    }
    List<BoundExpression> operands =
        call.operands().stream().map(operand -> fold(operand, parameters)).toList();
    Call folded = new Call(call.operator(), call.type(), operands);
    return JsonDecimals.preserveDecimals(call, simplifyCall(folded, parameters));
  }

  private static BoundExpression simplifyCall(Call call, @Nullable Object[] parameters) {
    List<BoundExpression> operands = call.operands();
    if (operands.stream().map(JsonDecimals::removeMarker).allMatch(Constant.class::isInstance)
        && call.operator() != Operator.JSON_DOCUMENT) {
      return evaluateConstant(call, parameters);
    }
    return call.operator() == Operator.IN && areConstants(operands.subList(1, operands.size()))
        ? sortCandidates(call)
        : CandidateIndex.indexTerms(call);
  }

  /** Returns whether {@code expression} has an IN list that is too long to search linearly. */
  public static boolean hasLongList(BoundExpression expression) {
    if (!(expression instanceof Call call)) {
      return false;
    }
    if (call.operator() == Operator.IN && call.operands().size() > MIN_LONG_LIST_SIZE) {
      return true;
    }
    for (BoundExpression operand : call.operands()) {
      if (hasLongList(operand)) {
        return true;
      }
    }
    return false;
  }

  private static boolean areConstants(List<BoundExpression> operands) {
    return operands.stream().allMatch(Constant.class::isInstance);
  }

  private static BoundExpression evaluateConstant(Call call, @Nullable Object[] parameters) {
    try {
      Warnings warnings = new Warnings();
      Object value =
          warnings.<@Nullable Object>callCollecting(() -> call.evaluate(Row.EMPTY, parameters));
      return warnings.getCount() == 0 && isSmall(value) ? new Constant(value, call.type()) : call;
    } catch (DatabaseException _) {
      // The error, like a warning, counts only if a row reaches this branch.
      return call;
    }
  }

  /** A short statement can compute many long strings, which must not all be retained at once. */
  private static boolean isSmall(@Nullable Object value) {
    return Values.getVariableBytes(value) <= MAX_FOLDED_BYTES;
  }

  private static Call sortCandidates(Call in) {

    List<BoundExpression> operands = new ArrayList<>(in.operands());
    operands.subList(1, operands.size()).sort(Logic.createCandidateOrder(in.getOperandType(0)));
    return new Call(Operator.IN_SORTED, in.type(), operands);
  }
}
