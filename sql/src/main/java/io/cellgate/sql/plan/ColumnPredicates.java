package io.cellgate.sql.plan;

import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.expression.VolatileFunctions;
import io.cellgate.sql.program.KeyCondition;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the conditions that compare one column with known values. The binder casts an operand
 * that needs conversion, so a comparison of a bare column agrees with that column's key order.
 *
 * @param isKnown whether an expression can be evaluated before the column's table is read
 */
record ColumnPredicates(int slot, Predicate<BoundExpression> isKnown) {
  ColumnPredicates {
    isKnown = isKnown.and(value -> !VolatileFunctions.isVolatile(value));
  }

  /** Returns values such that {@code condition} holds exactly if the column has one, or null. */
  @Nullable List<BoundExpression> findValues(BoundExpression condition) {
    if (!(condition instanceof Call call)) {
      return null;
    }
    List<BoundExpression> operands = call.operands();
    return switch (call.operator()) {
      case EQUAL -> {
        List<BoundExpression> values = matchValues(operands);
        yield values == null ? matchValues(operands.reversed()) : values;
      }
      case IN -> matchValues(operands);
      case IS_NULL -> isColumn(operands.getFirst()) ? List.of(KeyCondition.IS_NULL) : null;
      case OR -> uniteValues(operands, this::findValues);
      default -> null;
    };
  }

  /** Returns the fewest values of which the column has one if all conjuncts hold, or null. */
  @Nullable List<BoundExpression> findImpliedValues(List<BoundExpression> conjuncts) {
    List<BoundExpression> fewest = null;
    for (BoundExpression conjunct : conjuncts) {
      List<BoundExpression> disjuncts = Expressions.flattenOperands(conjunct, Operator.OR);
      List<BoundExpression> values =
          disjuncts.size() == 1
              ? findValues(conjunct)
              : uniteValues(
                  disjuncts,
                  disjunct ->
                      findImpliedValues(Expressions.flattenOperands(disjunct, Operator.AND)));
      if (values != null && (fewest == null || values.size() < fewest.size())) {
        fewest = values;
      }
    }
    return fewest;
  }

  /** Returns the lower or upper bound that {@code condition} is equivalent to, or null. */
  KeyCondition.@Nullable Bound findBound(BoundExpression condition, boolean lower) {
    if (!(condition instanceof Call call)) {
      return null;
    }
    Operator operator = call.operator();
    boolean isLess = operator == Operator.LESS || operator == Operator.LESS_OR_EQUAL;
    if (!isLess && operator != Operator.GREATER && operator != Operator.GREATER_OR_EQUAL) {
      return null;
    }
    List<BoundExpression> operands = isLess == lower ? call.operands().reversed() : call.operands();
    BoundExpression column = operands.getFirst();
    // An ENUM compares as a string, but its keys are in the order of its members.
    if (!isColumn(column)
        || column.type().kind() == TypeKind.ENUM
        || !isKnown.test(operands.getLast())) {
      return null;
    }
    boolean inclusive = operator == Operator.LESS_OR_EQUAL || operator == Operator.GREATER_OR_EQUAL;
    return new KeyCondition.Bound(operands.getLast(), inclusive);
  }

  /** Returns a conjunct that matches the column with a known LIKE pattern, or null. */
  @Nullable Call findLike(List<BoundExpression> conjuncts) {
    for (BoundExpression conjunct : conjuncts) {
      if (conjunct instanceof Call call
          && call.operator() == Operator.LIKE
          && matchValues(call.operands()) != null) {
        return call;
      }
    }
    return null;
  }

  private @Nullable List<BoundExpression> matchValues(List<BoundExpression> operands) {
    List<BoundExpression> values = operands.subList(1, operands.size());
    if (!isColumn(operands.getFirst()) || !values.stream().allMatch(isKnown)) {
      return null;
    }
    return values.stream().filter(value -> !value.equals(KeyCondition.IS_NULL)).toList();
  }

  private boolean isColumn(BoundExpression expression) {
    return Expressions.isColumn(expression, slot);
  }

  private static @Nullable List<BoundExpression> uniteValues(
      List<BoundExpression> disjuncts,
      Function<BoundExpression, @Nullable List<BoundExpression>> findValues) {
    List<BoundExpression> union = new ArrayList<>();
    for (BoundExpression disjunct : disjuncts) {
      List<BoundExpression> values = findValues.apply(disjunct);
      if (values == null) {
        return null;
      }
      union.addAll(values);
    }
    return union;
  }
}
