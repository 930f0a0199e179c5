package io.cellgate.sql.parser;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.WindowSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Parses OVER and WINDOW. */
final class WindowParser {
  private final Tokens tokens;
  private final QueryParser queries;

  WindowParser(Tokens tokens, QueryParser queries) {
    this.tokens = tokens;
    this.queries = queries;
  }

  /** Returns {@code call}, or the window function that it starts. */
  Expression parseOver(Expression call) {
    if (tokens.isAt("IGNORE", "NULLS")
        || tokens.isAt("FROM", "FIRST", "OVER")
        || tokens.isAt("FROM", "LAST", "OVER")) {
      throw SqlError.unsupported("IGNORE NULLS, FROM FIRST and FROM LAST");
    }
    tokens.accept("RESPECT", "NULLS");
    if (!tokens.accept("OVER")) {
      return call;
    }
    return tokens.isAt("(")
        ? new Expression.Window(call, parseSpec(), false)
        : new Expression.Window(call, new WindowSpec(readName(), List.of(), List.of(), null), true);
  }

  Map<String, WindowSpec> parseWindowClause() {
    Map<String, WindowSpec> windows = new HashMap<>();
    if (tokens.accept("WINDOW")) {
      do {
        String name = readName();
        tokens.expect("AS");
        if (windows.put(name, parseSpec()) != null) {
          throw SqlError.DUPLICATE_WINDOW.toException("Window '" + name + "' is defined twice.");
        }
      } while (tokens.accept(","));
    }
    return Map.copyOf(windows);
  }

  private String readName() {
    return tokens.readIdentifier().toLowerCase(Locale.ROOT);
  }

  private WindowSpec parseSpec() {
    tokens.expect("(");
    String baseName =
        tokens.isAtIdentifier() && !tokens.isAt("ROWS") && !tokens.isAt("GROUPS")
            ? readName()
            : null;
    List<Expression> partitionBy =
        tokens.accept("PARTITION", "BY")
            ? tokens.readList(queries.getExpressionParser()::parseExpression)
            : List.of();
    WindowSpec spec = new WindowSpec(baseName, partitionBy, queries.parseOrderBy(), parseFrame());
    tokens.refuse("EXCLUDE", "EXCLUDE in a window frame");
    tokens.expect(")");
    return spec;
  }

  private WindowSpec.@Nullable Frame parseFrame() {
    tokens.refuse("GROUPS", "GROUPS frames");
    boolean countsRows = tokens.accept("ROWS");
    if (!countsRows && !tokens.accept("RANGE")) {
      return null;
    }
    if (!tokens.accept("BETWEEN")) {
      return new WindowSpec.Frame(
          countsRows, parseBound(), new WindowSpec.Bound(WindowSpec.BoundKind.CURRENT_ROW, null));
    }
    WindowSpec.Bound start = parseBound();
    tokens.expect("AND");
    return new WindowSpec.Frame(countsRows, start, parseBound());
  }

  private WindowSpec.Bound parseBound() {
    if (tokens.accept("CURRENT", "ROW")) {
      return new WindowSpec.Bound(WindowSpec.BoundKind.CURRENT_ROW, null);
    }
    Expression distance = null;
    if (tokens.isAt("INTERVAL")) {
      distance = queries.getExpressionParser().getOperandParser().parseOperand();
    } else if (!tokens.accept("UNBOUNDED")) {
      distance = tokens.getType() == TokenType.STRING ? null : tokens.acceptValue();
      if (distance == null) {
        throw tokens.createError("a frame boundary");
      }
    }
    String direction = tokens.expectAny("PRECEDING", "FOLLOWING");
    return new WindowSpec.Bound(
        WindowSpec.BoundKind.valueOf((distance == null ? "UNBOUNDED_" : "") + direction), distance);
  }
}
