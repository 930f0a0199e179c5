package io.cellgate.sql.parser;

import io.cellgate.core.shard.LockMode;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.Locking.WaitPolicy;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.Statement.Assignment;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.ast.TableSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Parses SELECT, INSERT, REPLACE, UPDATE and DELETE. */
final class QueryParser {
  private static final int MAX_COLUMN_NAME_LENGTH = 255;

  private final Tokens tokens;
  private final DepthLimit depthLimit = new DepthLimit();
  private final ExpressionParser expressions;

  QueryParser(Tokens tokens) {
    this.tokens = tokens;
    this.expressions = new ExpressionParser(tokens, depthLimit, this::parseSelect);
  }

  ExpressionParser getExpressionParser() {
    return expressions;
  }

  Statement parseStatement() {
    return switch (tokens.getKeyword()) {
      case "INSERT", "REPLACE" -> parseInsert();
      case "UPDATE" -> parseUpdate();
      case "DELETE" -> parseDelete();
      case "(" -> throw SqlError.unsupported("a parenthesized query");
      default -> parseSelect();
    };
  }

  private Select parseSelect() {
    return depthLimit.descend(this::parseSelectClauses);
  }

  private Select parseSelectClauses() {
    tokens.expect("SELECT");
    boolean distinct = parseSelectOptions();
    List<Select.Item> items = tokens.readList(this::parseItem);
    TableSource from = tokens.accept("FROM") && !tokens.accept("DUAL") ? parseTables() : null;
    Expression where = parseCondition("WHERE");
    List<Expression> groupBy =
        tokens.accept("GROUP", "BY") ? tokens.readList(expressions::parseExpression) : List.of();
    Expression having = parseCondition("HAVING");
    List<Select.OrderItem> orderBy = parseOrderBy();
    Expression limit = parseLimit();
    Expression offset = null;
    if (limit != null && tokens.accept(",")) {
      offset = limit;
      limit = parseRowCount();
    } else if (limit != null && tokens.accept("OFFSET")) {
      offset = parseRowCount();
    }
    return new Select(
        distinct,
        items,
        from,
        where,
        groupBy,
        having,
        orderBy,
        limit,
        offset,
        parseLock(),
        tokens.getHints().maxExecutionMillis());
  }

  /** Returns whether DISTINCT is among the options. The others do not change a result. */
  private boolean parseSelectOptions() {
    boolean distinct = false;
    while (true) {
      if (tokens.acceptAny("DISTINCT", "DISTINCTROW")) {
        distinct = true;
      } else if (!tokens.acceptAny(
          "ALL",
          "HIGH_PRIORITY",
          "STRAIGHT_JOIN",
          "SQL_NO_CACHE",
          "SQL_CACHE",
          "SQL_SMALL_RESULT",
          "SQL_BIG_RESULT",
          "SQL_BUFFER_RESULT")) {
        return distinct;
      }
    }
  }

  private Select.Item parseItem() {
    if (tokens.accept("*")) {
      return new Select.AllColumns(null);
    }
    if (isAtWildcard(1) || (tokens.getKeyword(1).equals(".") && isAtWildcard(3))) {
      String database = isAtWildcard(1) ? null : tokens.readIdentifier();
      if (database != null) {
        tokens.expect(".");
      }
      TableName table = new TableName(database, tokens.readIdentifier());
      tokens.expect(".", "*");
      return new Select.AllColumns(table);
    }
    int firstIndex = tokens.getIndex();
    Expression expression = expressions.parseExpression();
    if (tokens.accept("AS") || tokens.isAtIdentifier() || tokens.getType() == TokenType.STRING) {
      if (tokens.isAt("SOUNDS", "LIKE") || tokens.isAt("MEMBER", "OF")) {
        throw tokens.createUnsupportedError("the operator ");
      }
      return new Select.Output(
          expression,
          tokens.getType() == TokenType.STRING ? tokens.readString() : tokens.readIdentifier(),
          true);
    }
    String name =
        switch (expression) {
          case Expression.Column column -> column.name();
          case Literal literal when literal.kind() == Literal.Kind.STRING -> literal.getString();
          case Literal literal when literal.kind() == Literal.Kind.NULL -> "NULL";
          default -> tokens.getTextSince(firstIndex);
        };
    return new Select.Output(
        expression, name.substring(0, Math.min(name.length(), MAX_COLUMN_NAME_LENGTH)), false);
  }

  private boolean isAtWildcard(int distance) {
    return tokens.getKeyword(distance).equals(".") && tokens.getKeyword(distance + 1).equals("*");
  }

  private TableSource parseTables() {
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
    for (TableSource.JoinType type = parseJoinType(); type != null; type = parseJoinType()) {
      depthLimit.addParent();
      TableSource right = parseTableFactor();
      Expression condition = parseCondition("ON");
      List<String> usingColumns =
          condition == null && tokens.accept("USING")
              ? tokens.readParenthesizedList(tokens::readIdentifier)
              : List.of();
      if (type == TableSource.JoinType.LEFT && condition == null && usingColumns.isEmpty()) {
        throw tokens.createError("ON or USING");
      }
      source = new TableSource.Join(type, source, right, condition, usingColumns);
    }
    return source;
  }

  private TableSource.@Nullable JoinType parseJoinType() {
    if (tokens.accept("LEFT", "JOIN") || tokens.accept("LEFT", "OUTER", "JOIN")) {
      return TableSource.JoinType.LEFT;
    }
    return tokens.acceptAny("JOIN", "STRAIGHT_JOIN")
            || tokens.accept("INNER", "JOIN")
            || tokens.accept("CROSS", "JOIN")
        ? TableSource.JoinType.INNER
        : null;
  }

  private TableSource parseTableFactor() {
    tokens.refuse("LATERAL", "LATERAL");
    if (!tokens.accept("(")) {
      return parseTable();
    }
    if (tokens.isAt("SELECT")) {
      Select select = parseSelect();
      tokens.expect(")");
      tokens.accept("AS");
      return new TableSource.Derived(select, tokens.readIdentifier());
    }
    TableSource source = depthLimit.descend(this::parseTables);
    tokens.expect(")");
    return source;
  }

  private TableSource.Table parseTable() {
    TableName name = tokens.readTableName();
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

  private @Nullable Expression parseCondition(String keyword) {
    return tokens.accept(keyword) ? expressions.parseExpression() : null;
  }

  private List<Select.OrderItem> parseOrderBy() {
    return tokens.accept("ORDER", "BY")
        ? tokens.readList(() ->
            new Select.OrderItem(
                expressions.parseExpression(), !tokens.accept("ASC") && tokens.accept("DESC")))
        : List.of();
  }

  private @Nullable Expression parseLimit() {
    return tokens.accept("LIMIT") ? parseRowCount() : null;
  }

  private Expression parseRowCount() {
    Expression count =
        tokens.getType() == TokenType.INTEGER || tokens.isAt("?") ? tokens.acceptValue() : null;
    if (count == null) {
      throw tokens.createError("a row count");
    }
    return count;
  }

  private Select.Lock parseLock() {
    List<Select.LockClause> clauses = new ArrayList<>();
    while (true) {
      if (tokens.accept("FOR")) {
        LockMode mode =
            tokens.expectAny("UPDATE", "SHARE").equals("UPDATE")
                ? LockMode.EXCLUSIVE
                : LockMode.SHARED;
        List<TableName> tables =
            tokens.accept("OF") ? tokens.readList(tokens::readTableName) : List.of();
        WaitPolicy waitPolicy =
            tokens.accept("NOWAIT")
                ? WaitPolicy.NOWAIT
                : tokens.accept("SKIP", "LOCKED") ? WaitPolicy.SKIP_LOCKED : WaitPolicy.WAIT;
        clauses.add(new Select.LockClause(new Locking(mode, waitPolicy), tables));
      } else if (tokens.accept("LOCK", "IN", "SHARE", "MODE")) {
        clauses.add(new Select.LockClause(Locking.SHARED, List.of()));
      } else {
        return new Select.Lock(List.copyOf(clauses));
      }
    }
  }

  private Statement parseInsert() {
    boolean replace = tokens.advance().equals("REPLACE");
    tokens.acceptAny("LOW_PRIORITY", "HIGH_PRIORITY", "DELAYED");
    Statement.Insert.Mode mode =
        replace
            ? Statement.Insert.Mode.REPLACE
            : tokens.accept("IGNORE") ? Statement.Insert.Mode.IGNORE : Statement.Insert.Mode.INSERT;
    tokens.accept("INTO");
    TableName table = tokens.readTableName();
    List<String> columns;
    List<List<Expression>> rows;
    if (tokens.accept("SET")) {
      List<Assignment> assignments = parseAssignments();
      columns =
          assignments.stream()
              .map(assignment -> getColumnName(table, assignment.column()))
              .toList();
      rows = List.of(assignments.stream().map(Assignment::value).toList());
    } else {
      columns =
          tokens.isAt("(") && !tokens.isAt("(", "SELECT")
              ? tokens.readArguments(
                  () -> getColumnName(table, expressions.getOperandParser().parseColumn()))
              : List.of();
      if (tokens.isAt("SELECT") || tokens.isAt("(", "SELECT") || tokens.isAt("TABLE")) {
        throw SqlError.unsupported("INSERT ... SELECT");
      }
      tokens.expectAny("VALUES", "VALUE");
      tokens.refuse("ROW", "VALUES ROW");
      rows = tokens.readList(() -> tokens.readArguments(expressions::parseAssignedValue));
    }
    if (!replace && tokens.accept("AS")) {
      expressions.getOperandParser().setInsertedRowAlias(tokens.readIdentifier(), columns);
      tokens.refuse("(", "column aliases for the inserted row");
    }
    List<Assignment> onDuplicateKey =
        !replace && tokens.accept("ON", "DUPLICATE", "KEY", "UPDATE")
            ? parseAssignments()
            : List.of();
    return new Statement.Insert(table, mode, columns, rows, onDuplicateKey);
  }

  private static String getColumnName(TableName table, Expression.Column column) {
    TableName qualifier = column.table();
    if (qualifier != null && !qualifier.name().equals(table.name())) {
      throw SqlError.UNKNOWN_COLUMN.toException(
          "Unknown column '" + qualifier.name() + "." + column.name() + "' in 'field list'");
    }
    return column.name();
  }

  private List<Assignment> parseAssignments() {
    return tokens.readList(() -> {
      Expression.Column column = expressions.getOperandParser().parseColumn();
      tokens.expectAny("=", ":=");
      return new Assignment(column, expressions.parseAssignedValue());
    });
  }

  private Statement parseUpdate() {
    tokens.expect("UPDATE");
    tokens.accept("LOW_PRIORITY");
    tokens.refuse("IGNORE", "UPDATE IGNORE");
    if (!(parseTables() instanceof TableSource.Table table)) {
      throw SqlError.unsupported("multi-table UPDATE");
    }
    tokens.expect("SET");
    return new Statement.Update(
        table, parseAssignments(), parseCondition("WHERE"), parseOrderBy(), parseLimit());
  }

  private Statement parseDelete() {
    tokens.expect("DELETE");
    tokens.accept("LOW_PRIORITY");
    tokens.accept("QUICK");
    tokens.refuse("IGNORE", "DELETE IGNORE");
    // Hibernate writes a single-table DELETE with an alias in the multi-table form.
    String target = tokens.isAtIdentifier() ? tokens.readIdentifier() : null;
    tokens.refuse(",", "multi-table DELETE");
    tokens.refuse(".", "multi-table DELETE");
    tokens.expect("FROM");
    if (!(parseTables() instanceof TableSource.Table table) || tokens.isAt("USING")) {
      throw SqlError.unsupported("multi-table DELETE");
    }
    if (target != null
        && !target.equals(Objects.requireNonNullElse(table.alias(), table.name().name()))) {
      throw SqlError.UNKNOWN_TABLE_IN_CONTEXT.toException(
          "Unknown table '" + target + "' in MULTI DELETE");
    }
    return new Statement.Delete(table, parseCondition("WHERE"), parseOrderBy(), parseLimit());
  }
}
