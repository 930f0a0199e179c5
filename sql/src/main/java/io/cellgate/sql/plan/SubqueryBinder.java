package io.cellgate.sql.plan;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.Call;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.expression.Constant;
import io.cellgate.sql.expression.Operator;
import io.cellgate.sql.expression.VolatileFunctions;
import io.cellgate.sql.operator.Subquery;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;

/** Binds an expression whose operand is a subquery, to the slot of its result. */
final class SubqueryBinder {
  private final QueryContext context;
  private final NameResolver clauseResolver;

  /** {@code context} is that of the subquery. */
  SubqueryBinder(QueryContext context, NameResolver clauseResolver) {
    this.context = context;
    this.clauseResolver = clauseResolver;
  }

  static boolean hasSubquery(Expression node) {
    return switch (node) {
      case Expression.Subquery _, Expression.Exists _, Expression.Quantified _ -> true;
      case Expression.Binary(var _, Expression.Row _, Expression.Subquery _) -> true;
      case Expression.Binary(var _, Expression.Subquery _, Expression.Row _) -> true;
      default -> false;
    };
  }

  BoundExpression bindNode(Expression node) {
    return switch (node) {
      case Expression.Subquery(Select select) -> bindScalar(select);
      case Expression.Exists(Select select) ->
          addSubquery(
              Subquery.Kind.EXISTS,
              bindQuery(select),
              Constant.of(1L),
              new int[0],
              SqlType.TRUTH_VALUE);
      case Expression.Quantified any -> {
        if (any.select().limit() != null) {
          throw SqlError.unsupported(
              "LIMIT in an IN, ALL, ANY or SOME subquery, as MySQL does not");
        }
        if (any.operand() instanceof Expression.Row
            && any.operator() != Expression.BinaryOperator.EQUAL) {
          throw createColumnCountError(1);
        }
        yield bindComparison(
            Subquery.Kind.ANY,
            any.select(),
            row -> new Expression.Binary(any.operator(), any.operand(), row));
      }
      case Expression.Binary(var operator, var left, Expression.Subquery(Select select)) ->
          bindComparison(
              Subquery.Kind.SCALAR, select, row -> new Expression.Binary(operator, left, row));
      case Expression.Binary(var operator, Expression.Subquery(Select select), var right) ->
          bindComparison(
              Subquery.Kind.SCALAR, select, row -> new Expression.Binary(operator, row, right));
      default -> throw new IllegalArgumentException("not a subquery: " + node);
    };
  }

  private BoundExpression bindScalar(Select select) {
    BoundQuery query = bindQuery(select);
    if (query.outputs().size() != 1) {
      throw createColumnCountError(1);
    }
    if (query instanceof QueryBlock block && block.isConstantRow()) {
      // MySQL replaces such a subquery by its value, which then keeps its own digits.
      return block.outputs().getFirst();
    }
    SqlType type = query.columns().getFirst().type();
    context.binder().recordColumnOrder(query.columns());
    int[] outputSlots = context.slots().allocateSlots(1);
    return addSubquery(
        Subquery.Kind.SCALAR,
        query,
        ColumnSlot.ofValues(outputSlots[0], type, query.outputs()),
        outputSlots,
        type.kind() == TypeKind.ENUM ? SqlType.ofString(type.collation()) : type);
  }

  private BoundExpression bindComparison(
      Subquery.Kind kind, Select select, UnaryOperator<Expression> compareWithRow) {
    BoundQuery query = bindQuery(select);
    context.binder().recordColumnOrder(query.columns());
    if (query instanceof QueryBlock block && block.isConstantRow() && block.outputs().size() == 1) {
      Expression constant = new Expression.Subquery(select);
      Placeholders resolver = new Placeholders(clauseResolver);
      return context
          .binder()
          .bind(compareWithRow.apply(resolver.add(constant, block.outputs().getFirst())), resolver);
    }
    int[] outputSlots = context.slots().allocateSlots(query.outputs().size());
    Placeholders placeholders = new Placeholders(clauseResolver);
    List<Expression> row = new ArrayList<>();
    for (int index = 0; index < outputSlots.length; index++) {
      row.add(
          placeholders.add(
              ColumnSlot.ofValues(
                  outputSlots[index],
                  query.columns().get(index).type(),
                  List.of(query.outputs().get(index)))));
    }
    Expression comparison =
        compareWithRow.apply(row.size() == 1 ? row.getFirst() : new Expression.Row(row));
    BoundExpression condition = context.binder().bind(comparison, placeholders);
    if (Expressions.flattenOperands(condition, Operator.AND).stream()
        .flatMap(conjunct -> conjunct.getOperands().stream())
        .anyMatch(SubqueryBinder::isEnumAsNumber)) {
      // MySQL reads the member's index in some plans, and its text in others.
      throw SqlError.unsupported(
          "comparing an ENUM with a number through IN, ANY or ALL of a subquery; add + 0 to the ENUM");
    }
    return addSubquery(kind, query, condition, outputSlots, SqlType.TRUTH_VALUE);
  }

  private static boolean isEnumAsNumber(BoundExpression operand) {
    return operand instanceof Call call
        && call.operator() == Operator.CONVERT
        && call.type().getFamily().isNumber()
        && call.operands().getFirst().type().kind() == TypeKind.ENUM;
  }

  private BoundQuery bindQuery(Select select) {
    int earlierCallCount = context.binder().getVolatileCallCount();
    BoundQuery query = QueryBinder.bindQuery(select, context);
    if (context.binder().getVolatileCallCount() > earlierCallCount) {
      // MySQL runs such a subquery again for each row.
      throw VolatileFunctions.createRefusal("in a subquery");
    }
    return query;
  }

  private BoundExpression addSubquery(
      Subquery.Kind kind,
      BoundQuery query,
      BoundExpression value,
      int[] outputSlots,
      SqlType type) {
    SlotTable slots = context.slots();
    BitSet outerSlots =
        SlotSets.subtract(
            SlotSets.unite(query.outerSlots(), slots.findSlots(value)), SlotSets.of(outputSlots));
    int slot = slots.allocateSlot();
    slots.addSubquery(new BoundSubquery(slot, kind, query, value, outputSlots, outerSlots));
    return ColumnSlot.ofValues(slot, type, List.of(value)).toComputedValue();
  }

  private static DatabaseException createColumnCountError(int expectedCount) {
    return SqlError.OPERAND_COLUMN_COUNT.toException(
        "Operand should contain " + expectedCount + " column(s)");
  }
}
