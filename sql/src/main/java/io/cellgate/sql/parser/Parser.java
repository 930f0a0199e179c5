package io.cellgate.sql.parser;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.Statement;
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
        parseStatement(tokens), tokens.getParameterCount(), tokens.getHints().positionToken());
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
          case "SELECT", "(", "INSERT", "REPLACE", "UPDATE", "DELETE" -> queries.parseStatement();
          case "EXPLAIN", "DESCRIBE", "DESC" -> parseExplain(tokens, queries);
          case "SHOW" -> new ShowParser(tokens, expressions).parseShow();
          case "CREATE", "ALTER", "DROP", "TRUNCATE", "RENAME" ->
              tokens.getKeyword(1).equals("USER") && !tokens.isAt("TRUNCATE")
                  ? new AccountParser(tokens).parseStatement()
                  : new DdlParser(tokens, expressions).parseStatement();
          case "GRANT", "REVOKE", "FLUSH" -> new AccountParser(tokens).parseStatement();
          case "ANALYZE" -> skipHistogram(tokens);
          case "TABLE", "VALUES" -> throw tokens.createUnsupportedError("the statement ");
          default ->
              tokens.isAt("SET", "PASSWORD")
                  ? new AccountParser(tokens).parseStatement()
                  : new SessionParser(tokens, expressions).parseStatement();
        };
    tokens.expectEnd();
    return statement;
  }

  /**
   * Ignores the statement with which a dump restores a histogram, since no plan uses statistics.
   */
  private static Statement skipHistogram(Tokens tokens) {
    if (tokens.accept("ANALYZE", "TABLE") && tokens.isAtIdentifier()) {
      tokens.readTableName();
      if (tokens.accept("UPDATE", "HISTOGRAM", "ON")) {
        tokens.readIdentifier();
        if (tokens.accept("WITH")) {
          tokens.readInteger(Integer.MAX_VALUE);
          tokens.expect("BUCKETS");
          return new SessionStatement.SetVariables(List.of());
        }
      }
    }
    throw SqlError.unsupported("ANALYZE");
  }

  private static Statement parseExplain(Tokens tokens, QueryParser queries) {
    tokens.advance();
    if (tokens.isAt("FORMAT", "=") || tokens.isAt("FOR")) {
      throw tokens.createUnsupportedError("EXPLAIN ");
    }
    return tokens.isAtIdentifier()
        ? new ShowParser(tokens, queries.getExpressionParser()).parseDescribe()
        : new Statement.Explain(queries.parseStatement());
  }
}
