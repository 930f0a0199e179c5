package io.cellgate.sql.expression;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.Select;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides whether MySQL describes an expression as nullable. It follows the syntax, and most string
 * and date functions are nullable whatever their arguments are.
 */
public final class Nullability {
  private static final Set<String> NUMERIC_CASTS = Set.of("BIGINT", "DECIMAL", "DOUBLE", "FLOAT");

  private final Predicate<Expression.Column> isColumnNullable;

  public Nullability(Predicate<Expression.Column> isColumnNullable) {
    this.isColumnNullable = isColumnNullable;
  }

  public boolean isNullable(Expression node) {
    return switch (node) {
      case Literal literal -> literal.kind() == Literal.Kind.NULL;
      case Expression.Column column -> isColumnNullable.test(column);
      case Expression.Unary unary ->
          switch (unary.operator()) {
            case IS_NULL, IS_TRUE, IS_FALSE -> false;
            case NOT, NEGATE, BIT_NOT -> isNullable(unary.operand());
          };
      case Expression.Binary binary ->
          switch (binary.operator()) {
            case NULL_SAFE_EQUAL -> false;
            case DIVIDE, INTEGER_DIVIDE, MODULO -> true;
            default -> isNullable(binary.left()) || isNullable(binary.right());
          };
      case Expression.And and -> hasNullable(and.operands());
      case Expression.Or or -> hasNullable(or.operands());
      case Expression.Row row -> hasNullable(row.elements());
      case Expression.In in -> isNullable(in.operand()) || hasNullable(in.candidates());
      case Expression.Between between ->
          hasNullable(List.of(between.operand(), between.low(), between.high()));
      case Expression.Like like ->
          Stream.of(like.operand(), like.pattern(), like.escape())
              .anyMatch(operand -> operand != null && isNullable(operand));
      case Expression.Case caseNode ->
          caseNode.otherwise() == null
              || isNullable(caseNode.otherwise())
              || caseNode.branches().stream().anyMatch(branch -> isNullable(branch.result()));
      case Expression.Cast cast ->
          !(cast.isLiteral() || NUMERIC_CASTS.contains(cast.type().name()))
              || isNullable(cast.operand());
      case Expression.Aggregate aggregate ->
          aggregate.function() != Expression.AggregateFunction.COUNT
              && aggregate.function() != Expression.AggregateFunction.BIT_XOR;
      case Expression.ListAggregate aggregate ->
          aggregate.function() != Expression.AggregateFunction.COUNT;
      case Expression.Exists _ -> false;
      // MySQL replaces a subquery without tables by its value.
      case Expression.Subquery(Select select)
          when select.from() == null
              && select.where() == null
              && select.having() == null
              && select.limit() == null ->
          !(select.items().getFirst() instanceof Select.Output output)
              || isNullable(output.expression());
      case Expression.Window(Expression.Call call, var _, var _) ->
          !call.arguments().isEmpty() && !call.name().equals("NTILE");
      case Expression.Window window -> isNullable(window.function());
      case Expression.Call call -> isCallNullable(call.name(), call.arguments());
      default -> true;
    };
  }

  private boolean isCallNullable(String name, List<Expression> arguments) {
    return switch (name) {
      case "ISNULL",
          "FIELD",
          "RAND",
          "PI",
          "NOW",
          "CURRENT_TIMESTAMP",
          "LOCALTIME",
          "LOCALTIMESTAMP",
          "UTC_TIMESTAMP",
          "CURDATE",
          "CURRENT_DATE",
          "UTC_DATE",
          "CURTIME",
          "CURRENT_TIME",
          "UTC_TIME",
          "VERSION",
          "CONNECTION_ID",
          "LAST_INSERT_ID",
          "ROW_COUNT",
          "FOUND_ROWS" ->
          false;
      case "IF" -> hasNullable(arguments.subList(1, arguments.size()));
      case "IFNULL", "COALESCE", "ANY_VALUE" -> arguments.stream().allMatch(this::isNullable);
      case "ABS",
          "SIGN",
          "ROUND",
          "TRUNCATE",
          "FLOOR",
          "CEIL",
          "CEILING",
          "GREATEST",
          "LEAST",
          "LENGTH",
          "OCTET_LENGTH",
          "CHAR_LENGTH",
          "CHARACTER_LENGTH",
          "LOCATE",
          "INSTR",
          "FIND_IN_SET",
          "STRCMP",
          "ASCII",
          "ORD",
          "DEGREES",
          "RADIANS",
          "CRC32",
          "REGEXP_LIKE",
          "UNIX_TIMESTAMP" ->
          hasNullable(arguments);
      default -> true;
    };
  }

  private boolean hasNullable(List<Expression> operands) {
    return operands.stream().anyMatch(this::isNullable);
  }
}
