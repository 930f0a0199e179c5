package io.cellgate.sql.parser;

import io.cellgate.core.shard.LockMode;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.Locking.WaitPolicy;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.ast.TableSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses queries: SELECT, WITH and set operations. */
final class QueryParser {
  private static final int MAX_COLUMN_NAME_LENGTH = 255;

  private final Tokens tokens;
  private final DepthLimit depthLimit = new DepthLimit();
  private final ExpressionParser expressions;
  private final FromParser tables;
  private final WindowParser windows;
  private final List<Select.LockClause> lockClauses = new ArrayList<>();
  private int blockCount;
  private int subqueryDepth;

  QueryParser(Tokens tokens) {
    this.tokens = tokens;
    expressions = new ExpressionParser(tokens, depthLimit, this);
    tables = new FromParser(tokens, this, depthLimit);
    windows = new WindowParser(tokens, this);
  }

  ExpressionParser getExpressionParser() {
    return expressions;
  }

  WindowParser getWindowParser() {
    return windows;
  }

  Statement parseStatement() {
    return switch (tokens.getKeyword()) {
      case "INSERT", "REPLACE", "UPDATE", "DELETE" ->
          new WriteParser(tokens, this).parseStatement();
      default -> {
        Select select = parseQuery();
        yield blockCount == 1 && !(select.from() instanceof TableSource.Derived)
            ? select
            : select.withNested(
                new Select.Nested(tables.getTableNames(), List.copyOf(lockClauses)));
      }
    };
  }

  /** Returns whether the statement so far has a SELECT. */
  boolean hasParsedQuery() {
    return blockCount > 0;
  }

  boolean isInSubquery() {
    return subqueryDepth > 0;
  }

  boolean isAtQuery() {
    return tokens.isAt("SELECT") || tokens.isAt("WITH") || isAtSubquery();
  }

  /** Returns whether a parenthesis starts here that has a query in it, and nothing else. */
  boolean isAtSubquery() {
    int openCount = 0;
    while (openCount < DepthLimit.MAX_DEPTH && tokens.getKeyword(openCount).equals("(")) {
      openCount++;
    }
    if (openCount == 0 || !Set.of("SELECT", "WITH").contains(tokens.getKeyword(openCount))) {
      return false;
    }
    // What follows each inner query tells "((SELECT 1) UNION ...)" from "((SELECT 1) + 1)".
    int depth = openCount;
    for (int distance = openCount;
        openCount > 1 && !tokens.getType(distance).isTerminator();
        distance++) {
      String keyword = tokens.getKeyword(distance);
      depth += keyword.equals("(") ? 1 : keyword.equals(")") ? -1 : 0;
      if (depth < openCount) {
        openCount = depth;
        if (!Set.of(")", "UNION", "INTERSECT", "EXCEPT", "ORDER", "LIMIT")
            .contains(tokens.getKeyword(distance + 1))) {
          return false;
        }
      }
    }
    return true;
  }

  Select parseSubquery() {
    tokens.expect("(");
    subqueryDepth++;
    Select select = parseQuery();
    subqueryDepth--;
    tokens.expect(")");
    return select;
  }

  Select parseQuery() {
    return depthLimit.descend(() -> tokens.getTableUses().parseQuery(this::parseQueryExpression));
  }

  private Select parseQueryExpression() {
    List<Select.CommonTable> commonTables = parseWith();
    boolean isParenthesized = tokens.isAt("(");
    Select select = addFinalClauses(parseSetOperations(false), isParenthesized);
    if (commonTables.isEmpty()) {
      return select;
    }
    return (select.extensions().commonTables().isEmpty() ? select : wrapQuery(select))
        .withCommonTables(commonTables);
  }

  TableSource parseTables() {
    return tables.parseTables();
  }

  List<String> parseColumnNames() {
    return tokens.isAt("(") ? tokens.readParenthesizedList(tokens::readIdentifier) : List.of();
  }

  private List<Select.CommonTable> parseWith() {
    if (!tokens.accept("WITH")) {
      return List.of();
    }
    boolean recursive = tokens.accept("RECURSIVE");
    Set<String> names = new HashSet<>();
    List<Select.CommonTable> commonTables =
        tokens.readList(() -> {
          String name = tokens.readIdentifier();
          if (!names.add(name)) {
            throw SqlError.DUPLICATE_ALIAS.toException("Not unique table/alias: '" + name + "'");
          }
          List<String> columnNames = parseColumnNames();
          tokens.expect("AS");
          if (recursive) {
            tokens.getTableUses().addCommonTable(name);
          }
          Select query = parseSubquery();
          tokens.getTableUses().addCommonTable(name);
          return new Select.CommonTable(name, columnNames, query, recursive);
        });
    tokens.refuse("UPDATE", "WITH before UPDATE");
    tokens.refuse("DELETE", "WITH before DELETE");
    return commonTables;
  }

  /** INTERSECT binds tighter than UNION and EXCEPT. */
  private Select parseSetOperations(boolean isIntersection) {
    Select left = isIntersection ? parseQueryTerm() : parseSetOperations(true);
    List<Select> operands = new ArrayList<>(List.of(left));
    TableSource.SetOperator operator = null;
    boolean all = false;
    while (isIntersection
        ? tokens.isAt("INTERSECT")
        : tokens.isAt("UNION") || tokens.isAt("EXCEPT")) {
      TableSource.SetOperator next = TableSource.SetOperator.valueOf(tokens.advance());
      boolean isNextAll = !tokens.accept("DISTINCT") && tokens.accept("ALL");
      // UNION DISTINCT also removes the duplicates of an earlier UNION ALL.
      if (operator != null
          && (next != operator || next != TableSource.SetOperator.UNION || (isNextAll && !all))) {
        depthLimit.addParent();
        operands = new ArrayList<>(List.of(combineQueries(operator, all, operands)));
      }
      operator = next;
      all = isNextAll;
      operands.add(isIntersection ? parseQueryTerm() : parseSetOperations(true));
    }
    return operator == null ? left : combineQueries(operator, all, operands);
  }

  private Select combineQueries(
      TableSource.SetOperator operator, boolean all, List<Select> operands) {
    return Select.ofAllRows(
        new TableSource.SetOperation(operator, all, List.copyOf(operands)), getTimeoutMillis());
  }

  private Select parseQueryTerm() {
    tokens.refuse("TABLE", "the statement TABLE");
    tokens.refuse("VALUES", "the statement VALUES");
    return tokens.isAt("(") ? parseSubquery() : depthLimit.parseSibling(this::parseBlock);
  }

  private Select parseBlock() {
    tokens.expect("SELECT");
    blockCount++;
    boolean distinct = parseSelectOptions();
    List<Select.Item> items = tokens.readList(this::parseItem);
    TableSource from = tokens.accept("FROM") && !tokens.accept("DUAL") ? parseTables() : null;
    Expression where = parseCondition("WHERE");
    List<Expression> groupBy =
        tokens.accept("GROUP", "BY") ? tokens.readList(expressions::parseExpression) : List.of();
    boolean rollup = !groupBy.isEmpty() && tokens.accept("WITH", "ROLLUP");
    Expression having = parseCondition("HAVING");
    var extensions =
        new Select.Extensions(List.of(), rollup, windows.parseWindowClause(), Select.Nested.NONE);
    return new Select(
        distinct,
        items,
        from,
        where,
        groupBy,
        having,
        List.of(),
        null,
        null,
        Select.Lock.NONE,
        getTimeoutMillis(),
        extensions);
  }

  private Select addFinalClauses(Select body, boolean isParenthesized) {
    List<Select.OrderItem> orderBy = parseOrderBy();
    Expression limit = parseLimit();
    Expression offset = null;
    if (limit != null && tokens.accept(",")) {
      offset = limit;
      limit = parseRowCount();
    } else if (limit != null && tokens.accept("OFFSET")) {
      offset = parseRowCount();
    }
    Select.Lock lock = parseLock();
    lockClauses.addAll(lock.clauses());
    if (!lock.clauses().isEmpty()
        && (isParenthesized || body.from() instanceof TableSource.SetOperation)) {
      throw SqlError.unsupported(
          "a locking clause after a set operation or parenthesis; put it inside the parentheses");
    }
    if (orderBy.isEmpty() && limit == null && lock.clauses().isEmpty()) {
      return body;
    }
    Select select = body.limit() == null ? body : wrapQuery(body);
    return select.withFinalClauses(
        orderBy.isEmpty() ? select.orderBy() : orderBy,
        limit,
        offset,
        isParenthesized ? select.lock() : lock);
  }

  private Select wrapQuery(Select select) {
    return Select.ofAllRows(
        new TableSource.Derived(select, "", List.of(), false), getTimeoutMillis());
  }

  private long getTimeoutMillis() {
    return tokens.getHints().maxExecutionMillis();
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
          default -> {
            String text = tokens.getTextSince(firstIndex);
            tokens
                .getTableUses()
                .recordImplicitName(
                    text.substring(0, Math.min(text.length(), MAX_COLUMN_NAME_LENGTH)),
                    firstIndex,
                    tokens.getIndex());
            yield text;
          }
        };
    return new Select.Output(
        expression, name.substring(0, Math.min(name.length(), MAX_COLUMN_NAME_LENGTH)), false);
  }

  private boolean isAtWildcard(int distance) {
    return tokens.getKeyword(distance).equals(".") && tokens.getKeyword(distance + 1).equals("*");
  }

  @Nullable Expression parseCondition(String keyword) {
    return tokens.accept(keyword) ? expressions.parseExpression() : null;
  }

  List<Select.OrderItem> parseOrderBy() {
    return tokens.accept("ORDER", "BY")
        ? tokens.readList(() ->
            new Select.OrderItem(
                expressions.parseExpression(), !tokens.accept("ASC") && tokens.accept("DESC")))
        : List.of();
  }

  @Nullable Expression parseLimit() {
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
            tokens.accept("OF") ? tokens.readList(tokens::readTableAlias) : List.of();
        WaitPolicy waitPolicy =
            tokens.accept("NOWAIT")
                ? WaitPolicy.NOWAIT
                : tokens.accept("SKIP", "LOCKED") ? WaitPolicy.SKIP_LOCKED : WaitPolicy.WAIT;
        clauses.add(new Select.LockClause(new Locking(mode, waitPolicy), tables));
      } else if (tokens.accept("LOCK", "IN", "SHARE", "MODE")) {
        clauses.add(new Select.LockClause(Locking.SHARED, List.of()));
      } else {
        if (!clauses.isEmpty()) {
          tokens.getTableUses().recordLockClause();
        }
        return new Select.Lock(List.copyOf(clauses));
      }
    }
  }
}
