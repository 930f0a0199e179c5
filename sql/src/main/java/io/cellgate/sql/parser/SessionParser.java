package io.cellgate.sql.parser;

import io.cellgate.sql.ast.Expression;
import io.cellgate.sql.ast.Literal;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.SessionStatement.Scope;
import io.cellgate.sql.ast.SessionStatement.Setting;
import io.cellgate.sql.ast.SessionStatement.SystemVariableSetting;
import io.cellgate.sql.ast.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses transaction control, SET, USE, KILL and table locks. */
final class SessionParser {
  private final Tokens tokens;
  private final ExpressionParser expressions;

  /** In SET, a scope keyword also applies to the assignments after it. */
  private boolean globalScope;

  SessionParser(Tokens tokens, ExpressionParser expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  SessionStatement parseStatement() {
    if (tokens.accept("BEGIN")) {
      tokens.accept("WORK");
      return new SessionStatement.Begin(null, false);
    } else if (tokens.accept("START")) {
      return parseStartTransaction();
    } else if (tokens.accept("COMMIT")) {
      return new SessionStatement.Commit(parseCompletion());
    } else if (tokens.accept("ROLLBACK")) {
      return parseRollback();
    } else if (tokens.accept("SAVEPOINT")) {
      return new SessionStatement.Savepoint(tokens.readIdentifier());
    } else if (tokens.accept("RELEASE", "SAVEPOINT")) {
      return new SessionStatement.ReleaseSavepoint(tokens.readIdentifier());
    } else if (tokens.accept("USE")) {
      return new SessionStatement.Use(tokens.readIdentifier());
    } else if (tokens.accept("DO")) {
      return new SessionStatement.Do(tokens.readList(expressions::parseExpression));
    } else if (tokens.accept("KILL")) {
      boolean queryOnly = !tokens.accept("CONNECTION") && tokens.accept("QUERY");
      return new SessionStatement.Kill(expressions.parseExpression(), queryOnly);
    } else if (tokens.accept("LOCK")) {
      return parseLockTables();
    } else if (tokens.accept("UNLOCK")) {
      tokens.expectAny("TABLES", "TABLE");
      return new SessionStatement.UnlockTables();
    } else if (tokens.accept("SET")) {
      return tokens.isAt("TRANSACTION")
              || (tokens.isAtIdentifier() && tokens.getKeyword(1).equals("TRANSACTION"))
          ? parseSetTransaction()
          : new SessionStatement.SetVariables(tokens.readList(this::parseSetting));
    }
    throw tokens.createError("a statement");
  }

  private SessionStatement parseStartTransaction() {
    if (!tokens.accept("TRANSACTION")) {
      throw tokens.createUnsupportedError("START ");
    }
    Boolean readOnly = null;
    boolean consistentSnapshot = false;
    if (!tokens.getType().isTerminator()) {
      do {
        if (tokens.accept("WITH", "CONSISTENT", "SNAPSHOT")) {
          consistentSnapshot = true;
        } else {
          readOnly = parseAccessMode(readOnly);
        }
      } while (tokens.accept(","));
    }
    return new SessionStatement.Begin(readOnly, consistentSnapshot);
  }

  private boolean parseAccessMode(@Nullable Boolean earlierMode) {
    if (earlierMode != null) {
      throw tokens.createSyntaxError("expected at most one access mode");
    }
    tokens.expect("READ");
    return tokens.expectAny("ONLY", "WRITE").equals("ONLY");
  }

  private SessionStatement parseRollback() {
    if (tokens.accept("TO") || tokens.accept("WORK", "TO")) {
      tokens.accept("SAVEPOINT");
      return new SessionStatement.RollbackToSavepoint(tokens.readIdentifier());
    }
    return new SessionStatement.Rollback(parseCompletion());
  }

  /** Returns whether a new transaction follows. */
  private boolean parseCompletion() {
    tokens.accept("WORK");
    boolean chain = !tokens.accept("AND", "NO", "CHAIN") && tokens.accept("AND", "CHAIN");
    tokens.accept("NO", "RELEASE");
    return chain;
  }

  private SessionStatement parseLockTables() {
    if (!tokens.acceptAny("TABLES", "TABLE")) {
      throw tokens.createUnsupportedError("LOCK ");
    }
    List<TableName> tables = new ArrayList<>();
    boolean write = false;
    do {
      tables.add(tokens.readTableName());
      if (tokens.accept("AS") || tokens.isAtIdentifier()) {
        tokens.readIdentifier();
      }
      tokens.accept("LOW_PRIORITY");
      write |= tokens.expectAny("READ", "WRITE").equals("WRITE");
      tokens.accept("LOCAL");
    } while (tokens.accept(","));
    return new SessionStatement.LockTables(List.copyOf(tables), write);
  }

  private SessionStatement parseSetTransaction() {
    Scope scope =
        tokens.accept("GLOBAL")
            ? Scope.GLOBAL
            : tokens.acceptAny("SESSION", "LOCAL") ? Scope.SESSION : Scope.DEFAULT;
    tokens.expect("TRANSACTION");
    String isolationLevel = null;
    Boolean readOnly = null;
    do {
      if (isolationLevel == null && tokens.accept("ISOLATION", "LEVEL")) {
        isolationLevel =
            switch (tokens.expectAny("READ", "REPEATABLE", "SERIALIZABLE")) {
              case "READ" -> "READ-" + tokens.expectAny("COMMITTED", "UNCOMMITTED");
              case "REPEATABLE" -> "REPEATABLE-" + tokens.expectAny("READ");
              default -> "SERIALIZABLE";
            };
      } else {
        readOnly = parseAccessMode(readOnly);
      }
    } while (tokens.accept(","));
    List<Setting> settings = new ArrayList<>();
    if (isolationLevel != null) {
      settings.add(
          new SystemVariableSetting(
              "transaction_isolation", scope, Literal.ofString(isolationLevel)));
    }
    if (readOnly != null) {
      settings.add(
          new SystemVariableSetting(
              "transaction_read_only", scope, Literal.ofLong(readOnly ? 1 : 0)));
    }
    return new SessionStatement.SetVariables(List.copyOf(settings));
  }

  private Setting parseSetting() {
    boolean isNames = tokens.isAt("NAMES");
    if (tokens.acceptAny("NAMES", "CHARSET") || tokens.accept("CHARACTER", "SET")) {
      String characterSet = tokens.accept("DEFAULT") ? "utf8mb4" : tokens.readLowerCaseName();
      return new SessionStatement.NamesSetting(
          characterSet,
          tokens.accept("COLLATE") && !tokens.accept("DEFAULT") ? tokens.readLowerCaseName() : null,
          !isNames);
    }
    if (tokens.isAt("@")) {
      String name = expressions.getOperandParser().parseUserVariableName();
      tokens.expectAny("=", ":=");
      return new SessionStatement.UserVariableSetting(name, expressions.parseExpression());
    }
    boolean hasScope = !tokens.isAt("@@") || tokens.getKeyword(2).equals(".");
    Expression.SystemVariable variable =
        tokens.isAt("@@")
            ? expressions.getOperandParser().parseSystemVariable()
            : parseScopedVariable();
    tokens.expectAny("=", ":=");
    Scope scope = variable.global() ? Scope.GLOBAL : hasScope ? Scope.SESSION : Scope.DEFAULT;
    // mysqldump writes '+' in a versioned comment, and then the set as a second string.
    if (variable.name().equals("gtid_purged") && tokens.getType(1) == TokenType.STRING) {
      tokens.readString();
    }
    return new SystemVariableSetting(variable.name(), scope, parseSettingValue());
  }

  private Expression.SystemVariable parseScopedVariable() {
    if (Set.of("PERSIST", "PERSIST_ONLY", "STATEMENT", "ROLE", "DEFAULT")
        .contains(tokens.getKeyword())) {
      throw tokens.createUnsupportedError("SET ");
    }
    if (tokens.accept("GLOBAL")) {
      globalScope = true;
    } else if (tokens.acceptAny("SESSION", "LOCAL")) {
      globalScope = false;
    }
    return new Expression.SystemVariable(
        tokens.readIdentifier().toLowerCase(Locale.ROOT), globalScope);
  }

  private Expression parseSettingValue() {
    boolean singleToken = tokens.getType(1).isTerminator() || tokens.getKeyword(1).equals(",");
    if (singleToken
        && (tokens.isAtIdentifier()
            || Set.of("ON", "ALL", "BINARY", "PRIMARY").contains(tokens.getKeyword()))) {
      return Literal.ofString(tokens.readName());
    }
    return expressions.parseAssignedValue();
  }
}
