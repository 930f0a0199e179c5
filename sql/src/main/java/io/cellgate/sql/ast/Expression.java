package io.cellgate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A scalar expression. {@code a NOT IN}, {@code NOT LIKE}, {@code NOT BETWEEN} and {@code IS NOT}
 * arrive as {@link UnaryOperator#NOT} over the positive form. The parser limits the tree's depth.
 */
public sealed interface Expression
    permits Literal,
        Expression.Parameter,
        Expression.Column,
        Expression.SystemVariable,
        Expression.UserVariable,
        Expression.Unary,
        Expression.Binary,
        Expression.And,
        Expression.Or,
        Expression.In,
        Expression.Between,
        Expression.Like,
        Expression.Case,
        Expression.Cast,
        Expression.Collate,
        Expression.Call,
        Expression.Aggregate,
        Expression.Interval,
        Expression.Row,
        Expression.Subquery,
        Expression.Exists,
        Expression.Quantified,
        Expression.ListAggregate,
        Expression.Window,
        Expression.InsertedValue,
        Expression.Default {

  /** A {@code ?}, or a literal that the normalizer extracted. Indexes start at 0. */
  record Parameter(int index) implements Expression {}

  record Column(@Nullable TableName table, String name) implements Expression {}

  /** {@code @@name}, in lower case. */
  record SystemVariable(String name, boolean global) implements Expression {}

  /** {@code @name}, in lower case. */
  record UserVariable(String name) implements Expression {}

  record Unary(UnaryOperator operator, Expression operand) implements Expression {}

  record Binary(BinaryOperator operator, Expression left, Expression right) implements Expression {}

  /** Two or more operands, so that a long chain is not a deep tree. */
  record And(List<Expression> operands) implements Expression {}

  record Or(List<Expression> operands) implements Expression {}

  record In(Expression operand, List<Expression> candidates) implements Expression {}

  record Between(Expression operand, Expression low, Expression high) implements Expression {}

  record Like(Expression operand, Expression pattern, @Nullable Expression escape)
      implements Expression {}

  /** {@code operand} is null in a searched CASE. */
  record Case(@Nullable Expression operand, List<When> branches, @Nullable Expression otherwise)
      implements Expression {}

  record When(Expression condition, Expression result) {}

  /** CAST, CONVERT, {@code BINARY x} and typed literals such as {@code DATE '2024-01-31'}. */
  record Cast(Expression operand, TypeName type, boolean isLiteral) implements Expression {
    public Cast(Expression operand, TypeName type) {
      this(operand, type, false);
    }
  }

  record Collate(Expression operand, String collation) implements Expression {}

  /**
   * A scalar function, with {@code name} in upper case. Special syntax arrives as plain calls:
   * CURRENT_TIMESTAMP without parentheses, SUBSTRING(s FROM p FOR n), POSITION(a IN b) as LOCATE,
   * TRIM([BOTH|LEADING|TRAILING] r FROM s) as TRIM, LTRIM or RTRIM(s, r), {@code c->p} as
   * JSON_EXTRACT, {@code ->>} as JSON_UNQUOTE of that, REGEXP as REGEXP_LIKE, and {@code d +
   * INTERVAL ...} as DATE_ADD or DATE_SUB. The unit of EXTRACT, TIMESTAMPADD and TIMESTAMPDIFF is
   * an upper-case string literal in the first argument.
   */
  record Call(String name, List<Expression> arguments) implements Expression {}

  /** {@code argument} is null for COUNT(*). */
  record Aggregate(AggregateFunction function, boolean distinct, @Nullable Expression argument)
      implements Expression {}

  /** Valid only as an argument of a date function. {@code unit} is in upper case. */
  record Interval(Expression amount, String unit) implements Expression {}

  /** A row constructor, {@code (a, b)}. */
  record Row(List<Expression> elements) implements Expression {}

  /** A subquery that gives one value or row. */
  record Subquery(Select select) implements Expression {}

  record Exists(Select select) implements Expression {}

  /** A comparison with ANY row. IN is {@code = ANY}, and ALL is NOT of the opposite comparison. */
  record Quantified(BinaryOperator operator, Expression operand, Select select)
      implements Expression {}

  /** GROUP_CONCAT, a JSON aggregate, or COUNT(DISTINCT) of several values. */
  record ListAggregate(
      AggregateFunction function,
      boolean distinct,
      List<Expression> arguments,
      List<Select.OrderItem> orderBy,
      String separator)
      implements Expression {}

  /** A call or an aggregate with OVER. {@code isNamed} is whether {@code spec} is only a name. */
  record Window(Expression function, WindowSpec spec, boolean isNamed) implements Expression {}

  /** {@code VALUES(column)} in ON DUPLICATE KEY UPDATE. */
  record InsertedValue(String column, boolean usesRowAlias) implements Expression {}

  /** The keyword DEFAULT as a whole inserted or assigned value. */
  record Default() implements Expression {}

  enum UnaryOperator {
    NOT,
    NEGATE,
    BIT_NOT,
    IS_NULL,
    IS_TRUE,
    IS_FALSE
  }

  enum BinaryOperator {
    EQUAL,
    NULL_SAFE_EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    INTEGER_DIVIDE,
    MODULO,
    BIT_AND,
    BIT_OR,
    BIT_XOR,
    SHIFT_LEFT,
    SHIFT_RIGHT,
    XOR
  }

  enum AggregateFunction {
    COUNT,
    SUM,
    AVG,
    MIN,
    MAX,
    GROUP_CONCAT,
    JSON_ARRAYAGG,
    JSON_OBJECTAGG,
    BIT_XOR,
    VAR_POP,
    VAR_SAMP,
    STDDEV_POP,
    STDDEV_SAMP;

    public boolean isStatistical() {
      return compareTo(VAR_POP) >= 0;
    }
  }
}
