package io.cellgate.sql.parser;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.ShowStatement;
import io.cellgate.sql.ast.ShowStatement.Subject;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.ast.TableName;
import org.jspecify.annotations.Nullable;

/** Parses SHOW and DESCRIBE. */
final class ShowParser {
  private final Tokens tokens;
  private final ExpressionParser expressions;
  private boolean full;

  ShowParser(Tokens tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  /** Parses what follows DESCRIBE. */
  Statement parseDescribe() {
    TableName table = tokens.readTableName();
    Expression like = tokens.getType().isTerminator() ? null : Literal.ofString(tokens.readName());
    return new ShowStatement(Subject.COLUMNS, false, table.database(), table.name(), like, null);
  }

  Statement parseShow() {
    tokens.expect("SHOW");
    full = tokens.accept("FULL");
    boolean global = !tokens.acceptAny("SESSION", "LOCAL") && tokens.accept("GLOBAL");
    if (tokens.accept("VARIABLES")) {
      return new SessionStatement.ShowVariables(global, parseColumnFilter("Variable_name"));
    } else if (tokens.accept("STATUS")) {
      return new SessionStatement.ShowStatus(global, parseColumnFilter("Variable_name"));
    } else if (tokens.isAt("WARNINGS") || tokens.isAt("ERRORS") || tokens.isAt("COUNT")) {
      return parseShowWarnings();
    } else if (tokens.accept("PROCESSLIST")) {
      return new SessionStatement.ShowProcessList(full);
    } else if (tokens.accept("STATEMENT", "DIGESTS")) {
      return new SessionStatement.ShowDigests(parseColumnFilter("Digest_text"));
    } else if (tokens.accept("BINARY", "LOG", "STATUS") || tokens.accept("MASTER", "STATUS")) {
      return new SessionStatement.ShowBinlog(false);
    } else if (tokens.accept("BINARY", "LOGS") || tokens.accept("MASTER", "LOGS")) {
      return new SessionStatement.ShowBinlog(true);
    } else if (tokens.accept("CUT")) {
      return new SessionStatement.ShowCut();
    } else if (tokens.accept("CREATE")) {
      return parseShowCreate();
    } else if (tokens.accept("GRANTS")) {
      return parseFilter(
          Subject.GRANTS,
          null,
          tokens.accept("FOR") ? new AccountParser(tokens).parseUserOrSelf() : null);
    }
    Subject subject = parseSubject();
    return switch (subject) {
      case COLUMNS, INDEXES -> {
        tokens.expectAny("FROM", "IN");
        TableName table = tokens.readTableName();
        yield parseFilter(subject, parseDatabase(table.database()), table.name());
      }
      case TABLES, TABLE_STATUS, TRIGGERS, EVENTS ->
          parseFilter(subject, parseDatabase(null), null);
      default -> parseFilter(subject, null, null);
    };
  }

  private Statement parseShowWarnings() {
    boolean countOnly = tokens.accept("COUNT", "(", "*", ")");
    boolean errorsOnly = tokens.accept("ERRORS");
    if (!errorsOnly) {
      tokens.expect("WARNINGS");
    }
    long offset = 0;
    long limit = Long.MAX_VALUE;
    if (!countOnly && tokens.accept("LIMIT")) {
      limit = tokens.readInteger(Long.MAX_VALUE);
      if (tokens.accept(",")) {
        offset = limit;
        limit = tokens.readInteger(Long.MAX_VALUE);
      } else if (tokens.accept("OFFSET")) {
        offset = tokens.readInteger(Long.MAX_VALUE);
      }
    }
    return new SessionStatement.ShowWarnings(errorsOnly, countOnly, offset, limit);
  }

  private Subject parseSubject() {
    if (tokens.accept("TABLE", "STATUS")) {
      return Subject.TABLE_STATUS;
    } else if (tokens.accept("PROCEDURE", "STATUS")
        || tokens.accept("FUNCTION", "STATUS")
        || tokens.accept("PACKAGE", "STATUS")) {
      return Subject.ROUTINE_STATUS;
    } else if (tokens.accept("CHARACTER", "SET") || tokens.accept("CHARSET")) {
      return Subject.CHARACTER_SETS;
    }
    tokens.accept("STORAGE");
    Subject subject =
        switch (tokens.getKeyword()) {
          case "DATABASES", "SCHEMAS" -> Subject.DATABASES;
          case "TABLES" -> Subject.TABLES;
          case "COLUMNS", "FIELDS" -> Subject.COLUMNS;
          case "INDEX", "INDEXES", "KEYS" -> Subject.INDEXES;
          case "TRIGGERS" -> Subject.TRIGGERS;
          case "EVENTS" -> Subject.EVENTS;
          case "COLLATION" -> Subject.COLLATIONS;
          case "ENGINES" -> Subject.ENGINES;
          case "PLUGINS" -> Subject.PLUGINS;
          default -> throw tokens.createUnsupportedError("SHOW ");
        };
    tokens.advance();
    return subject;
  }

  private Statement parseShowCreate() {
    if (tokens.acceptAny("DATABASE", "SCHEMA")) {
      Subject subject =
          tokens.accept("IF", "NOT", "EXISTS")
              ? Subject.CREATE_DATABASE_IF_NOT_EXISTS
              : Subject.CREATE_DATABASE;
      return new ShowStatement(subject, false, tokens.readIdentifier(), null, null, null);
    }
    Subject subject = tokens.isAt("VIEW") ? Subject.CREATE_VIEW : Subject.CREATE_TABLE;
    if (!tokens.acceptAny("TABLE", "VIEW")) {
      throw tokens.createUnsupportedError("SHOW CREATE ");
    }
    TableName table = tokens.readTableName();
    return new ShowStatement(subject, false, table.database(), table.name(), null, null);
  }

  private @Nullable String parseDatabase(@Nullable String defaultDatabase) {
    return tokens.acceptAny("FROM", "IN") ? tokens.readIdentifier() : defaultDatabase;
  }

  private Statement parseFilter(Subject subject, @Nullable String database, @Nullable String name) {
    Expression like = tokens.accept("LIKE") ? expressions.parseUnary() : null;
    return new ShowStatement(
        subject, full, database, name, like, like == null ? parseWhere() : null);
  }

  private @Nullable Expression parseColumnFilter(String likeColumn) {
    return tokens.accept("LIKE")
        ? new Expression.Like(
            new Expression.Column(null, likeColumn), expressions.parseUnary(), null)
        : parseWhere();
  }

  private @Nullable Expression parseWhere() {
    return tokens.accept("WHERE") ? expressions.parseExpression() : null;
  }
}
