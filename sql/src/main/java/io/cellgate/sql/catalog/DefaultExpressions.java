package io.cellgate.sql.catalog;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.expression.Binder;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.expression.ParameterSlot;
import io.cellgate.sql.expression.Scope;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.parser.Parser;
import io.cellgate.sql.type.Row;
import io.cellgate.sql.type.SqlType;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks and evaluates the DEFAULT clauses of columns for DDL. */
final class DefaultExpressions {
  private static final Set<String> VOLATILE_FUNCTIONS =
      Set.of("RAND", "RANDOM_BYTES", "UUID", "UUID_SHORT");

  private DefaultExpressions() {}

  /** The only session value that a default may read is the time, in parameter 0. */
  private record DefaultScope(Predicate<Expression> isRefused, String refusedFeature)
      implements Scope {
    @Override
    public @Nullable BoundExpression resolve(Expression node) {
      if (isRefused.test(node)) {
        throw SqlError.unsupported(refusedFeature);
      }
      return null;
    }

    @Override
    public BoundExpression bindSessionValue(SessionValue value) {
      if (value != SessionValue.NOW) {
        throw SqlError.unsupported("a DEFAULT that depends on the connection");
      }
      return new ParameterSlot(0, value.getType());
    }
  }

  static @Nullable Object evaluateLiteral(Expression literal, SqlType type) {
    Scope scope =
        new DefaultScope(
            node -> !(node instanceof Literal || node instanceof Expression.Unary),
            "a DEFAULT other than a literal, CURRENT_TIMESTAMP or an expression in parentheses");
    return new Binder(scope).bindAssignment(literal, type).evaluate(Row.EMPTY, new Object[0]);
  }

  static BoundExpression bindExpression(String text, SqlType type) {
    if (text.indexOf('\uFFFD') >= 0) {
      throw SqlError.unsupported(
          "a DEFAULT expression that is not UTF-8; use a hexadecimal literal");
    }
    Scope scope =
        new DefaultScope(
            DefaultExpressions::readsData, "a DEFAULT that reads a column, variable or table");
    return new Binder(scope).bindAssignment(Parser.parseExpression(text), type);
  }

  /** Returns the value that all existing rows get in a new column with the default {@code text}. */
  static @Nullable Object evaluateOnce(String text, SqlType type, LocalDateTime statementTime) {
    Scope scope =
        new DefaultScope(
            node ->
                node instanceof Expression.Call call && VOLATILE_FUNCTIONS.contains(call.name()),
            "adding a column whose DEFAULT differs for each existing row");
    Object[] now = {statementTime.truncatedTo(ChronoUnit.MICROS)};
    return new Binder(scope)
        .bindAssignment(Parser.parseExpression(text), type)
        .evaluate(Row.EMPTY, now);
  }

  private static boolean readsData(Expression node) {
    return node instanceof Expression.Column
        || node instanceof Expression.Parameter
        || node instanceof Expression.SystemVariable
        || node instanceof Expression.UserVariable
        || node instanceof Expression.Subquery;
  }
}
