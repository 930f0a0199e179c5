package io.cellgate.sql.expression;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Expression.AggregateFunction;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/** Binds the aggregates that take several arguments or collect their values. */
public final class ListAggregates {
  private static final Constant NO_KEY = new Constant(null, SqlType.BYTES);

  private ListAggregates() {}

  /**
   * Binds {@code node}, whose arguments are in the scope of {@code binder}.
   *
   * @param defaultOrder orders the values that the call leaves unordered, so that the result does
   *     not depend on the shards
   * @param maxLength {@code group_concat_max_len}
   */
  public static Aggregate bind(
      Expression.ListAggregate node,
      Binder binder,
      List<BoundExpression> defaultOrder,
      Supplier<BoundExpression> maxLength) {
    List<Expression> arguments = node.arguments();
    if (node.function() == AggregateFunction.COUNT) {
      return new Aggregate(
          AggregateFunction.COUNT,
          true,
          Concatenation.createDistinctKey(arguments.stream().map(binder::bind).toList()));
    }
    List<BoundExpression> order = new ArrayList<>();
    List<Boolean> descending = new ArrayList<>();
    for (Select.OrderItem item : node.orderBy()) {
      order.add(binder.bind(resolvePosition(item.expression(), arguments)));
      descending.add(item.descending());
    }
    List<BoundExpression> distinctValues =
        node.distinct() ? arguments.stream().map(binder::bind).toList() : List.of();
    order.addAll(node.distinct() ? distinctValues : defaultOrder);
    descending.addAll(Collections.nCopies(order.size() - descending.size(), false));
    boolean isText = node.function() == AggregateFunction.GROUP_CONCAT;
    String valueFunction =
        isText
            ? "CONCAT"
            : node.function() == AggregateFunction.JSON_ARRAYAGG ? "JSON_ARRAY" : "JSON_OBJECT";
    return new Aggregate(
        node.function(),
        node.distinct(),
        binder.bind(new Expression.Call(valueFunction, arguments)),
        false,
        new Concatenation(
            Concatenation.createSortKey(order, descending),
            node.distinct() ? Concatenation.createDistinctKey(distinctValues) : NO_KEY,
            isText ? node.separator() : ", ",
            isText ? maxLength.get() : Constant.of(Long.MAX_VALUE)),
        false);
  }

  private static Expression resolvePosition(Expression key, List<Expression> arguments) {
    if (!(key instanceof Literal literal) || literal.kind() != Literal.Kind.INTEGER) {
      return key;
    }
    if (literal.getLong() < 1 || literal.getLong() > arguments.size()) {
      throw SqlError.UNKNOWN_COLUMN.toException(
          "Unknown column '%d' in 'order clause'".formatted(literal.getLong()));
    }
    return arguments.get((int) literal.getLong() - 1);
  }
}
