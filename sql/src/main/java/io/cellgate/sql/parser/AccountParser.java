package io.cellgate.sql.parser;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.GrantScope;
import io.cellgate.sql.ast.ReplicationPrivilege;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the statements that manage accounts. */
final class AccountParser {
  private static final Set<String> READ_PRIVILEGES = Set.of("SELECT");
  private static final Set<String> WRITE_PRIVILEGES = Set.of("INSERT", "UPDATE", "DELETE");
  private static final Set<String> READ_WRITE_PRIVILEGES =
      Set.of("SELECT", "INSERT", "UPDATE", "DELETE");
  private static final Set<String> ALL_PRIVILEGES = Set.of("ALL");

  private final Tokens tokens;

  AccountParser(Tokens tokens) {
    this.tokens = tokens;
  }

  DdlStatement parseStatement() {
    if (tokens.accept("CREATE", "USER")) {
      boolean ifNotExists = tokens.accept("IF", "NOT", "EXISTS");
      return new DdlStatement.CreateUser(parseUser(), ifNotExists, parsePassword());
    } else if (tokens.accept("ALTER", "USER")) {
      boolean ifExists = tokens.accept("IF", "EXISTS");
      String user = parseUserOrSelf();
      return tokens.accept("SET")
          ? parseDefault(user, ifExists)
          : new DdlStatement.AlterUser(user, ifExists, parsePassword());
    } else if (tokens.accept("SET", "PASSWORD")) {
      String user = tokens.accept("FOR") ? parseUserOrSelf() : null;
      tokens.expect("=");
      return new DdlStatement.AlterUser(
          user, false, tokens.readConstant(TokenType.STRING).getBytes());
    } else if (tokens.accept("DROP", "USER")) {
      boolean ifExists = tokens.accept("IF", "EXISTS");
      return new DdlStatement.DropUsers(tokens.readList(this::parseUser), ifExists);
    } else if (tokens.accept("GRANT")) {
      return parseGrant();
    } else if (tokens.accept("REVOKE")) {
      return parseRevoke();
    }
    throw tokens.createUnsupportedError(tokens.advance() + " ");
  }

  /** Returns whether the statement is SET GLOBAL of read_only or super_read_only. */
  static boolean isAtReadOnlySetting(Tokens tokens) {
    int nameIndex =
        tokens.isAt("SET", "GLOBAL")
            ? 2
            : tokens.isAt("SET", "@@") && tokens.getWord(2).equals("GLOBAL") ? 4 : 0;
    return nameIndex > 0
        && Set.of("READ_ONLY", "SUPER_READ_ONLY").contains(tokens.getWord(nameIndex));
  }

  DdlStatement parseReadOnlySetting() {
    tokens.expect("SET");
    if (!tokens.accept("GLOBAL")) {
      tokens.expect("@@");
      tokens.advance();
      tokens.expect(".");
    }
    String name = tokens.readLowerCaseName();
    tokens.expectAny("=", ":=");
    String value = tokens.getType() == TokenType.WORD ? tokens.advance() : parseValueText();
    boolean isOn =
        switch (value.toUpperCase(Locale.ROOT)) {
          case "ON", "TRUE", "1" -> true;
          case "OFF", "FALSE", "0", "DEFAULT" -> false;
          default ->
              throw SqlError.WRONG_VARIABLE_VALUE.toException(
                  "Variable '%s' can't be set to the value of '%s'".formatted(name, value));
        };
    if (isOn && name.equals("read_only")) {
      throw SqlError.unsupported("read_only, which exempts administrators; use super_read_only");
    }
    return new DdlStatement.SetReadOnly(isOn);
  }

  /** Returns null for the connection's own account. */
  @Nullable String parseUserOrSelf() {
    return tokens.accept("CURRENT_USER", "(", ")")
            || tokens.accept("CURRENT_USER")
            || tokens.accept("USER", "(", ")")
        ? null
        : parseUser();
  }

  private String parseUser() {
    String user = tokens.readName();
    if (tokens.accept("@") && !tokens.readName().equals("%")) {
      throw SqlError.unsupported(
          "an account that is restricted to a host; use 'user'@'%' or 'user'");
    }
    return user;
  }

  private DdlStatement parseDefault(@Nullable String user, boolean ifExists) {
    String variable = tokens.readLowerCaseName();
    tokens.expect("=");
    return new DdlStatement.SetUserDefault(
        user, ifExists, variable, tokens.accept("DEFAULT") ? null : parseValueText());
  }

  private String parseValueText() {
    return switch (tokens.getType()) {
      case INTEGER, DECIMAL -> String.valueOf(tokens.readConstant(tokens.getType()).value());
      default -> tokens.readName();
    };
  }

  private byte[] parsePassword() {
    if (!tokens.accept("IDENTIFIED")) {
      throw SqlError.unsupported("CREATE USER or ALTER USER without IDENTIFIED BY 'password'");
    }
    if (tokens.accept("WITH")
        && !Set.of("mysql_native_password", "caching_sha2_password")
            .contains(tokens.readLowerCaseName())) {
      throw SqlError.unsupported(
          "authentication plugins other than mysql_native_password and caching_sha2_password");
    }
    // A syntax error would quote the password, so every other form is reported as unsupported.
    if (!tokens.accept("BY")
        || tokens.getType() != TokenType.STRING
        || !tokens.getType(1).isTerminator()) {
      throw SqlError.unsupported("account options other than one IDENTIFIED BY 'password'");
    }
    return tokens.readConstant(TokenType.STRING).getBytes();
  }

  private DdlStatement parseGrant() {
    Set<String> privileges = parsePrivileges();
    GrantScope scope = parseScope();
    tokens.expect("TO");
    String user = parseUser();
    Set<ReplicationPrivilege> replication = removeGlobalPrivileges(privileges, scope);
    if (privileges.equals(ALL_PRIVILEGES)) {
      if (tokens.accept("WITH", "GRANT", "OPTION") && !scope.equals(GrantScope.GLOBAL)) {
        throw SqlError.unsupported("WITH GRANT OPTION on less than *.*");
      }
      if (!scope.table().isEmpty()) {
        throw SqlError.unsupported(
            "ALL on one table; grant SELECT, INSERT, UPDATE, DELETE, or ALL on its database");
      }
      return new DdlStatement.Grant(user, scope, AccessLevel.ADMIN, replication);
    } else if (privileges.equals(READ_WRITE_PRIVILEGES)) {
      return new DdlStatement.Grant(user, scope, AccessLevel.READ_WRITE, replication);
    } else if (privileges.equals(READ_PRIVILEGES)) {
      return new DdlStatement.Grant(user, scope, AccessLevel.READ_ONLY, replication);
    } else if (privileges.equals(Set.of("USAGE")) || privileges.isEmpty()) {
      return new DdlStatement.Grant(user, scope, AccessLevel.NONE, replication);
    }
    throw SqlError.unsupported(
        "this privilege list; grant SELECT, or SELECT, INSERT, UPDATE, DELETE, or ALL");
  }

  private DdlStatement parseRevoke() {
    boolean all =
        tokens.accept("ALL", "PRIVILEGES", ",", "GRANT", "OPTION")
            || tokens.accept("ALL", ",", "GRANT", "OPTION");
    Set<String> privileges = all ? new HashSet<>(ALL_PRIVILEGES) : parsePrivileges();
    GrantScope scope = all ? GrantScope.GLOBAL : parseScope();
    tokens.expect("FROM");
    String user = parseUser();
    if (privileges.equals(ALL_PRIVILEGES) && scope.equals(GrantScope.GLOBAL)) {
      return new DdlStatement.Revoke(user, null, AccessLevel.NONE, Set.of());
    }
    Set<ReplicationPrivilege> replication = removeGlobalPrivileges(privileges, scope);
    if (privileges.isEmpty()) {
      return new DdlStatement.Revoke(user, scope, AccessLevel.ADMIN, replication);
    } else if (privileges.equals(WRITE_PRIVILEGES)) {
      return new DdlStatement.Revoke(user, scope, AccessLevel.READ_ONLY, replication);
    } else if (Set.of(ALL_PRIVILEGES, READ_WRITE_PRIVILEGES, READ_PRIVILEGES)
        .contains(privileges)) {
      return new DdlStatement.Revoke(user, scope, AccessLevel.NONE, replication);
    }
    throw SqlError.unsupported("this privilege list; revoke INSERT, UPDATE, DELETE, or ALL");
  }

  private Set<String> parsePrivileges() {
    return new HashSet<>(tokens.readList(this::parsePrivilege));
  }

  /**
   * Also removes the privileges that SELECT on *.* includes here, which Debezium's manual lists.
   */
  private static Set<ReplicationPrivilege> removeGlobalPrivileges(
      Set<String> privileges, GrantScope scope) {
    Set<ReplicationPrivilege> removed = EnumSet.noneOf(ReplicationPrivilege.class);
    if (scope.equals(GrantScope.GLOBAL)) {
      for (ReplicationPrivilege privilege : ReplicationPrivilege.values()) {
        if (privileges.remove(privilege.toSql())) {
          removed.add(privilege);
        }
      }
      if (privileges.contains("SELECT")) {
        privileges.removeAll(Set.of("RELOAD", "SHOW DATABASES"));
      }
    }
    return removed;
  }

  /** A wider grant than the one asked for is never made, so an underscore matches only itself. */
  private GrantScope parseScope() {
    if (!tokens.accept("ON")) {
      throw SqlError.unsupported("roles and column privileges");
    }
    tokens.accept("TABLE");
    if (tokens.accept("*", ".", "*")) {
      return GrantScope.GLOBAL;
    }
    if (!tokens.getKeyword(1).equals(".")) {
      throw SqlError.unsupported("a grant without a database name; use ON db.* or ON db.table");
    }
    String database = tokens.readIdentifier();
    tokens.expect(".");
    boolean isWholeDatabase = tokens.accept("*");
    String table = isWholeDatabase ? "" : tokens.readIdentifier();
    if (database.isEmpty() || (table.isEmpty() && !isWholeDatabase)) {
      throw tokens.createSyntaxError("expected a name that is not empty");
    }
    if (isWholeDatabase && database.contains("%")) {
      throw SqlError.unsupported("a grant on a pattern of databases; name each database");
    }
    return new GrantScope(isWholeDatabase ? database.replace("\\_", "_") : database, table);
  }

  private String parsePrivilege() {
    if (tokens.accept("ALL")) {
      tokens.accept("PRIVILEGES");
      return "ALL";
    }
    List<String> words = new ArrayList<>();
    while (tokens.getType() == TokenType.WORD && !tokens.isAt("ON")) {
      words.add(tokens.advance());
    }
    return String.join(" ", words);
  }
}
