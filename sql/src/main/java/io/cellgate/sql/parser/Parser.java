package io.cellgate.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.ShowStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.TableName;
import java.util.List;

/**
 * Parses the MySQL dialect by recursive descent. Malformed text is error 1064, and a MySQL
 * construct that the syntax tree cannot express is error 1235.
 */
public final class Parser {
  private Parser() {}

  public static ParsedStatement parse(String text) {
    return parse(text.getBytes(UTF_8));
  }

  /** Parses one statement, which can have {@code ?} placeholders. */
  public static ParsedStatement parse(byte[] text) {
    Tokens tokens = new Tokens(text, 0, text.length, Tokens.ParameterSource.PLACEHOLDERS);
    return new ParsedStatement(
        parseStatement(tokens),
        tokens.getParameterCount(),
        tokens.getHints().positionToken(),
        tokens.getTokenParameterIndex(),
        tokens.getTableUses().listUses());
  }

  public static Expression parseExpression(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    Tokens tokens = new Tokens(bytes, 0, bytes.length, Tokens.ParameterSource.PLACEHOLDERS);
    Expression expression = new QueryParser(tokens).getExpressionParser().parseExpression();
    tokens.expectEnd();
    return expression;
  }

  static Statement parseStatement(Tokens tokens) {
    if (tokens.getType().isTerminator()) {
      if (!tokens.isAfterComment()) {
        throw SqlError.EMPTY_QUERY.toException("Query was empty");
      }
      // Dumps send statements that are only a comment for another server version.
      return new SessionStatement.SetVariables(List.of());
    }
    QueryParser queries = new QueryParser(tokens);
    ExpressionParser expressions = queries.getExpressionParser();
    Statement statement =
        switch (tokens.getKeyword()) {
          case "SELECT", "WITH", "(", "INSERT", "REPLACE", "UPDATE", "DELETE" ->
              queries.parseStatement();
          case "EXPLAIN", "DESCRIBE", "DESC" -> parseExplain(tokens, queries);
          case "LOAD" -> new LoadDataParser(tokens, queries).parseStatement();
          case "ANALYZE" -> parseAnalyze(tokens);
          case "SHOW" -> new ShowParser(tokens, expressions).parseShow();
          case "CREATE", "ALTER", "DROP", "TRUNCATE", "RENAME" ->
              tokens.getKeyword(1).equals("USER") && !tokens.isAt("TRUNCATE")
                  ? new AccountParser(tokens).parseStatement()
                  : new DdlParser(tokens, expressions).parseStatement();
          case "FLUSH" -> parseFlush(tokens);
          case "GRANT", "REVOKE" -> new AccountParser(tokens).parseStatement();
          case "TABLE", "VALUES" -> throw tokens.createUnsupportedError("the statement ");
          case String _ when tokens.isAt("SET", "PASSWORD") ->
              new AccountParser(tokens).parseStatement();
          case String _ when AccountParser.isAtReadOnlySetting(tokens) ->
              new AccountParser(tokens).parseReadOnlySetting();
          default -> new SessionParser(tokens, expressions).parseStatement();
        };
    tokens.expectEnd();
    if (queries.hasParsedQuery()
        && (statement instanceof SessionStatement || statement instanceof ShowStatement)) {
      // These need no right to read tables.
      throw SqlError.unsupported("subqueries in SET and SHOW");
    }
    return statement;
  }

  private static Statement parseFlush(Tokens tokens) {
    tokens.advance();
    tokens.acceptAny("LOCAL", "NO_WRITE_TO_BINLOG");
    if (tokens.accept("PRIVILEGES")) {
      return new DdlStatement.FlushPrivileges();
    }
    boolean isOfTables = tokens.acceptAny("TABLES", "TABLE");
    boolean withReadLock = isOfTables && tokens.accept("WITH", "READ", "LOCK");
    if (!isOfTables || !tokens.getType().isTerminator()) {
      throw tokens.createUnsupportedError(isOfTables ? "FLUSH TABLES " : "FLUSH ");
    }
    return new SessionStatement.FlushTables(withReadLock);
  }

  private static Statement parseAnalyze(Tokens tokens) {
    tokens.advance();
    tokens.acceptAny("LOCAL", "NO_WRITE_TO_BINLOG");
    tokens.expectAny("TABLE", "TABLES");
    List<TableName> tables = tokens.readList(tokens::readTableName);
    if (tables.size() == 1 && tokens.accept("UPDATE", "HISTOGRAM", "ON")) {
      return skipHistogram(tokens);
    }
    tokens.refuse("UPDATE", "histograms");
    tokens.refuse("DROP", "histograms");
    return new DdlStatement.AnalyzeTables(tables, List.of());
  }

  /** Ignores the statement with which a dump restores a histogram, since no plan uses one. */
  private static Statement skipHistogram(Tokens tokens) {
    tokens.readIdentifier();
    if (!tokens.accept("WITH")) {
      throw SqlError.unsupported("histograms");
    }
    tokens.readInteger(Integer.MAX_VALUE);
    tokens.expect("BUCKETS");
    return new DdlStatement.UpdateHistogram();
  }

  private static Statement parseExplain(Tokens tokens, QueryParser queries) {
    tokens.advance();
    if (tokens.accept("FORMAT", "=") && !tokens.acceptAny("TRADITIONAL", "TREE")) {
      throw SqlError.unsupported("an EXPLAIN FORMAT other than TRADITIONAL or TREE");
    }
    if (tokens.isAt("FOR")) {
      throw tokens.createUnsupportedError("EXPLAIN ");
    }
    if (tokens.accept("ANALYZE")) {
      if (!queries.isAtQuery()) {
        throw SqlError.unsupported("EXPLAIN ANALYZE of anything but a SELECT");
      }
      return new Statement.Explain(queries.parseStatement(), true);
    }
    return tokens.isAtIdentifier()
        ? new ShowParser(tokens, queries.getExpressionParser()).parseDescribe()
        : new Statement.Explain(queries.parseStatement(), false);
  }
}
