package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.IntegerKeys;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.schema.IndexDefinition;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Applies {@link IntegerKeys} to the conditions that MySQL usually looks up in an index. */
final class IntegerLookups {
  private IntegerLookups() {}

  static void convertConjuncts(List<BoundExpression> conjuncts, BoundTable table) {
    if (conjuncts.stream().noneMatch(IntegerLookups::hasMalformedInteger)) {
      return;
    }
    FixedKeys keys = new FixedKeys(table, List.copyOf(conjuncts), BoundExpression::isConstant);
    IndexDefinition uniqueKey = keys.findUniqueKey();
    IntPredicate isKeySlot =
        uniqueKey == null
            ? keys::hasLookup
            : slot -> uniqueKey.columns().contains(slot - table.firstSlot());
    // MySQL checks the rows of a unique key or of ranges again, but not those of another equality.
    conjuncts.replaceAll(conjunct ->
        conjunct instanceof Call call && isLookup(call, isKeySlot)
            ? convertParameters(call, uniqueKey != null || call.operator() != Operator.EQUAL)
            : conjunct);
  }

  private static boolean hasMalformedInteger(BoundExpression expression) {
    return IntegerKeys.isMalformedInteger(expression)
        || expression.getOperands().stream().anyMatch(IntegerLookups::hasMalformedInteger);
  }

  /** Returns whether each alternative of {@code condition} equates a key column with constants. */
  private static boolean isLookup(Call condition, IntPredicate isKeySlot) {
    return Expressions.flattenOperands(condition, Operator.OR).stream()
        .allMatch(disjunct ->
            Expressions.findColumnSlots(Stream.of(disjunct))
                .anyMatch(slot ->
                    new ColumnPredicates(slot, BoundExpression::isConstant).findValues(disjunct)
                            != null
                        && isKeySlot.test(slot)));
  }

  private static BoundExpression convertParameters(
      BoundExpression expression, boolean isRechecked) {
    if (IntegerKeys.isMalformedInteger(expression)) {
      return IntegerKeys.convertParameter(expression, isRechecked);
    }
    if (expression instanceof Call call
        && List.of(Operator.OR, Operator.EQUAL, Operator.IN).contains(call.operator())
        && !call.isConstant()
        && hasMalformedInteger(call)) {
      return new Call(
          call.operator(),
          call.type(),
          call.operands().stream()
              .map(operand -> convertParameters(operand, isRechecked))
              .toList());
    }
    return expression;
  }
}
