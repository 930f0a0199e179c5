package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.IntegerKeys;
import io.cellgate.sql.expression.IntegerKeys.OnMismatch;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.schema.IndexDefinition;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Applies {@link IntegerKeys} to the conditions that MySQL can look up in an index. */
final class IntegerLookups {
  private static final Set<Operator> CONNECTIVES = Set.of(Operator.AND, Operator.OR, Operator.NOT);
  private static final Set<Operator> COMPARISONS =
      Set.of(
          Operator.EQUAL,
          Operator.NULL_SAFE_EQUAL,
          Operator.NOT_EQUAL,
          Operator.IN,
          Operator.LESS,
          Operator.LESS_OR_EQUAL,
          Operator.GREATER,
          Operator.GREATER_OR_EQUAL);

  private IntegerLookups() {}

  /** Unless {@code hasUsualPlan}, the conditions alone do not predict MySQL's use of indexes. */
  static void convertConjuncts(
      List<BoundExpression> conjuncts, BoundTable table, boolean hasUsualPlan) {
    if (conjuncts.stream().noneMatch(IntegerLookups::hasMalformedInteger)) {
      return;
    }
    FixedKeys keys = new FixedKeys(table, List.copyOf(conjuncts), BoundExpression::isConstant);
    IndexDefinition uniqueKey = keys.findUniqueKey();
    if (hasUsualPlan && uniqueKey != null) {
      // MySQL reads that row in advance, and then checks all conditions.
      IntPredicate isKeySlot = slot -> uniqueKey.columns().contains(slot - table.firstSlot());
      conjuncts.replaceAll(conjunct ->
          isLookup(conjunct, isKeySlot)
              ? convertParameters(conjunct, table, OnMismatch.RETURN_NULL)
              : conjunct);
      return;
    }
    boolean isPredictable =
        hasUsualPlan
            && conjuncts.stream().filter(conjunct -> hasIndexedColumn(conjunct, table)).count()
                == 1;
    conjuncts.replaceAll(conjunct -> {
      if (!isPredictable || !isLookup(conjunct, keys::hasLookup)) {
        return convertParameters(conjunct, table, OnMismatch.REFUSE);
      }
      // MySQL checks the rows of ranges again, but not those of an equality.
      boolean isEquality = conjunct instanceof Call call && call.operator() == Operator.EQUAL;
      return convertParameters(
          conjunct, table, isEquality ? OnMismatch.ROUND : OnMismatch.RETURN_NULL);
    });
  }

  private static boolean hasIndexedColumn(BoundExpression expression, BoundTable table) {
    return Expressions.findColumnSlots(Stream.of(expression))
        .anyMatch(slot ->
            table.indexes().stream()
                .anyMatch(index -> index.columns().contains(slot - table.firstSlot())));
  }

  static boolean hasMalformedInteger(BoundExpression expression) {
    return IntegerKeys.isMalformedInteger(expression)
        || expression.getOperands().stream().anyMatch(IntegerLookups::hasMalformedInteger);
  }

  /** Returns whether each alternative of {@code condition} equates a key column with constants. */
  private static boolean isLookup(BoundExpression condition, IntPredicate isKeySlot) {
    return Expressions.flattenOperands(condition, Operator.OR).stream()
        .allMatch(disjunct ->
            Expressions.findColumnSlots(Stream.of(disjunct))
                .anyMatch(slot ->
                    new ColumnPredicates(slot, BoundExpression::isConstant).findValues(disjunct)
                            != null
                        && isKeySlot.test(slot)));
  }

  /**
   * Returns whether an alternative of {@code condition} reads only unindexed columns of {@code
   * table}.
   */
  private static boolean needsScan(BoundExpression condition, BoundTable table) {
    return Expressions.flattenOperands(condition, Operator.OR).stream()
        .anyMatch(disjunct ->
            Expressions.findColumnSlots(Stream.of(disjunct)).anyMatch(table::containsSlot)
                && !hasIndexedColumn(disjunct, table));
  }

  private static BoundExpression convertParameters(
      BoundExpression condition, BoundTable table, OnMismatch onMismatch) {
    if (!(condition instanceof Call call) || !hasMalformedInteger(call) || needsScan(call, table)) {
      return condition;
    }
    Stream<BoundExpression> operands = call.operands().stream();
    if (CONNECTIVES.contains(call.operator())) {
      operands = operands.map(operand -> convertParameters(operand, table, onMismatch));
    } else if (COMPARISONS.contains(call.operator())
        && call.operands().stream()
            .anyMatch(
                operand -> operand instanceof ColumnSlot && hasIndexedColumn(operand, table))) {
      operands =
          operands.map(operand ->
              IntegerKeys.isMalformedInteger(operand)
                  ? IntegerKeys.convertParameter(operand, onMismatch)
                  : operand);
    }
    return new Call(call.operator(), call.type(), operands.toList());
  }
}
