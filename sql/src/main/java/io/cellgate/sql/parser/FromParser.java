package io.cellgate.sql.parser;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.ast.TableSource;
import java.util.ArrayList;
import java.util.List;

/** Parses the tables and joins of a FROM clause. */
final class FromParser {
  private final Tokens tokens;
  private final QueryParser queries;
  private final DepthLimit depthLimit;
  private final List<TableName> tableNames = new ArrayList<>();

  FromParser(Tokens tokens, QueryParser queries, DepthLimit depthLimit) {
    this.tokens = tokens;
    this.queries = queries;
    this.depthLimit = depthLimit;
  }

  /** Returns the tables that all FROM clauses so far have named. */
  List<TableName> getTableNames() {
    return List.copyOf(tableNames);
  }

  TableSource parseTables() {
    TableSource source = parseJoins();
    while (tokens.accept(",")) {
      depthLimit.addParent();
      source =
          new TableSource.Join(
              TableSource.JoinType.INNER,
              source,
              depthLimit.descend(this::parseJoins),
              null,
              List.of());
    }
    return source;
  }

  private TableSource parseJoins() {
    TableSource source = parseTableFactor();
    while (isAtJoin()) {
      source = parseJoin(source);
    }
    return source;
  }

  private boolean isAtJoin() {
    return switch (tokens.getKeyword()) {
      case "JOIN", "STRAIGHT_JOIN", "INNER", "CROSS", "LEFT", "RIGHT", "NATURAL" -> true;
      default -> false;
    };
  }

  private TableSource parseJoin(TableSource left) {
    depthLimit.addParent();
    boolean isNatural = tokens.accept("NATURAL");
    TableSource.JoinType type = parseJoinType();
    TableSource right = parseTableFactor();
    if (isNatural) {
      return new TableSource.Join(type, left, right, null, List.of(), true);
    }
    // In "a JOIN b JOIN c ON p ON q", the first ON belongs to the second join.
    while (isAtJoin() && (type != TableSource.JoinType.INNER || hasSurplusCondition())) {
      TableSource nested = right;
      right = depthLimit.descend(() -> parseJoin(nested));
    }
    Expression condition = queries.parseCondition("ON");
    List<String> usingColumns =
        condition == null && tokens.accept("USING")
            ? tokens.readParenthesizedList(tokens::readIdentifier)
            : List.of();
    if (type != TableSource.JoinType.INNER && condition == null && usingColumns.isEmpty()) {
      throw tokens.createError("ON or USING");
    }
    return new TableSource.Join(type, left, right, condition, usingColumns);
  }

  /** Returns whether the joins ahead are followed by more ON and USING clauses than they take. */
  private boolean hasSurplusCondition() {
    int openJoinCount = 0;
    int depth = 0;
    for (int distance = 0; depth >= 0 && !tokens.getType(distance).isTerminator(); distance++) {
      String keyword = tokens.getKeyword(distance);
      depth += keyword.equals("(") ? 1 : keyword.equals(")") ? -1 : 0;
      switch (depth == 0 ? keyword : "") {
        case "JOIN", "STRAIGHT_JOIN" -> openJoinCount++;
        case "NATURAL" -> openJoinCount--;
        case "ON", "USING" -> {
          if (!tokens.getKeyword(distance + 1).equals("DUPLICATE") && --openJoinCount < 0) {
            return true;
          }
        }
        case ",", "WHERE", "SELECT", "SET" -> depth = -1;
        default -> {}
      }
    }
    return false;
  }

  private TableSource.JoinType parseJoinType() {
    if (tokens.isAt("LEFT") || tokens.isAt("RIGHT")) {
      TableSource.JoinType type = TableSource.JoinType.valueOf(tokens.advance());
      tokens.accept("OUTER");
      tokens.expect("JOIN");
      return type;
    }
    if (!tokens.accept("STRAIGHT_JOIN")) {
      tokens.acceptAny("INNER", "CROSS");
      tokens.expect("JOIN");
    }
    return TableSource.JoinType.INNER;
  }

  private TableSource parseTableFactor() {
    if (tokens.accept("JSON_TABLE", "(")) {
      return new JsonTableParser(tokens)
          .parseTable(queries.getExpressionParser().parseExpression());
    }
    boolean isLateral = tokens.accept("LATERAL");
    if (isLateral || queries.isAtSubquery()) {
      Select select = queries.parseSubquery();
      if (!tokens.accept("AS") && !tokens.isAtIdentifier()) {
        throw SqlError.DERIVED_TABLE_WITHOUT_ALIAS.toException(
            "Every derived table must have its own alias");
      }
      return new TableSource.Derived(
          select, tokens.readIdentifier(), queries.parseColumnNames(), isLateral);
    }
    if (!tokens.accept("(")) {
      return parseTable();
    }
    TableSource source = depthLimit.descend(this::parseTables);
    tokens.expect(")");
    return source;
  }

  private TableSource.Table parseTable() {
    TableName name = tokens.readTableName();
    tableNames.add(name);
    tokens.refuse("(", "table functions");
    // MySQL would read FULL as an alias, and run an inner join.
    if (tokens.isAt("FULL", "JOIN") || tokens.isAt("FULL", "OUTER")) {
      throw SqlError.unsupported("FULL JOIN");
    }
    String alias = tokens.accept("AS") || tokens.isAtIdentifier() ? tokens.readIdentifier() : null;
    List<TableSource.IndexHint> hints = new ArrayList<>();
    while (tokens.isAt("USE") || tokens.isAt("FORCE") || tokens.isAt("IGNORE")) {
      boolean ignored = tokens.advance().equals("IGNORE");
      tokens.expectAny("INDEX", "KEY");
      if (tokens.accept("FOR") && !tokens.expectAny("JOIN", "ORDER", "GROUP").equals("JOIN")) {
        tokens.expect("BY");
      }
      hints.add(new TableSource.IndexHint(ignored, tokens.readArguments(tokens::readName)));
    }
    return new TableSource.Table(name, alias, List.copyOf(hints));
  }
}
