package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.CandidateIndex;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.operator.JoinKeys;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Searches in bound expressions. */
final class Expressions {
  private Expressions() {}

  /** Returns the nodes of {@code expression} that are instances of {@code nodeClass}. */
  static <T> List<T> findAll(BoundExpression expression, Class<T> nodeClass) {
    List<T> nodes = new ArrayList<>();
    collectNodes(expression, nodeClass, nodes);
    return nodes;
  }

  static Stream<Integer> findColumnSlots(Stream<BoundExpression> expressions) {
    return expressions
        .flatMap(expression -> findAll(expression, ColumnSlot.class).stream())
        .map(ColumnSlot::slot);
  }

  /**
   * Returns the operands of nested calls of {@code operator}, or else {@code expression} itself.
   */
  static List<BoundExpression> flattenOperands(BoundExpression expression, Operator operator) {
    if (expression instanceof Call call && call.operator() == operator) {
      return call.operands().stream()
          .flatMap(operand -> flattenOperands(operand, operator).stream())
          .toList();
    }
    return List.of(expression);
  }

  /** Returns how many nodes a scan evaluates for each row. It searches the constants of IN. */
  static long estimateRowCost(BoundExpression expression) {
    List<BoundExpression> comparedValues = CandidateIndex.findComparedValues(expression);
    if (comparedValues != null) {
      // It evaluates those values, and at most one of its other operands.
      return comparedValues.stream().mapToLong(Expressions::estimateRowCost).sum()
          + expression.getOperands().stream()
              .mapToLong(Expressions::estimateRowCost)
              .max()
              .orElse(0);
    }
    long operandCost = 0;
    for (BoundExpression operand : expression.getOperands()) {
      operandCost += estimateRowCost(operand);
    }
    boolean isList = expression instanceof Call call && call.operator() == Operator.IN;
    return 1
        + operandCost
        - (isList
            ? expression.getOperands().stream().filter(BoundExpression::isConstant).count()
            : 0);
  }

  /** {@code columns} are {@link ColumnSlot}s. */
  static int[] getSlots(List<BoundExpression> columns) {
    return columns.stream().mapToInt(column -> ((ColumnSlot) column).slot()).toArray();
  }

  /**
   * Returns whether {@code condition} is an equality whose operands {@link JoinKeys} can encode.
   */
  static boolean isHashableEquality(BoundExpression condition) {
    return condition instanceof Call call
        && call.operator() == Operator.EQUAL
        && call.operands().stream().noneMatch(operand -> operand.type().kind() == TypeKind.NULL);
  }

  /** Returns operand {@code side} of each of {@code equalities}. */
  static JoinKeys getJoinKeys(List<Call> equalities, int side) {
    return new JoinKeys(
        equalities.stream().map(equality -> equality.operands().get(side)).toList(),
        equalities.stream().map(equality -> equality.operands().getFirst().type()).toList(),
        SlotSets.of(
            IntStream.range(0, equalities.size())
                .filter(index -> equalities.get(index).operator() == Operator.NULL_SAFE_EQUAL)
                .toArray()),
        -1);
  }

  static boolean isColumn(BoundExpression expression, int slot) {
    return expression instanceof ColumnSlot column && column.slot() == slot;
  }

  private static <T> void collectNodes(
      BoundExpression expression, Class<T> nodeClass, List<T> nodes) {
    if (nodeClass.isInstance(expression)) {
      nodes.add(nodeClass.cast(expression));
    }
    for (BoundExpression operand : expression.getOperands()) {
      collectNodes(operand, nodeClass, nodes);
    }
  }
}
