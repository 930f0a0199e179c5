package io.cellgate.router.variables;

import static java.util.Objects.requireNonNull;

import io.cellgate.router.session.SessionState;
import io.cellgate.router.variables.SystemVariables.Definition;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.catalog.Account;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The values with which an account's sessions start, from ALTER USER ... SET. */
public final class AccountDefaults {
  /** Drivers assume or set the others, such as autocommit and the character sets. */
  private static final SortedSet<String> NAMES =
      new TreeSet<>(
          List.of(
              SystemVariables.LOCK_WAIT_TIMEOUT,
              SystemVariables.MAX_EXECUTION_TIME,
              SystemVariables.MAX_STALENESS,
              SystemVariables.MAX_STATEMENT_TIME,
              SystemVariables.READ_CUT,
              SystemVariables.READ_MODE,
              SystemVariables.RETAIN_SNAPSHOT,
              SystemVariables.SELECT_LIMIT,
              SystemVariables.TRANSACTION_ISOLATION,
              SystemVariables.TRANSACTION_READ_ONLY,
              SystemVariables.WAIT_TIMEOUT));

  private AccountDefaults() {}

  /** Returns {@code statement} in canonical form, or throws if its variable or value is invalid. */
  public static DdlStatement.SetUserDefault normalizeStatement(
      DdlStatement.SetUserDefault statement, SystemVariables variables) {
    String name = variables.getDefinition(statement.variable()).name();
    if (!NAMES.contains(name)) {
      throw SqlError.unsupported("an account default for '" + name + "'; use one of " + NAMES);
    }
    String value = statement.value();
    return new DdlStatement.SetUserDefault(
        statement.user(),
        statement.ifExists(),
        name,
        value == null ? null : String.valueOf(convertValue(variables, name, value)));
  }

  /** Returns {@code settings} with the defaults of {@code account}. */
  public static SessionSettings applyDefaults(
      SessionSettings settings, Account account, boolean isDumpProgram) {
    Map<String, @Nullable Object> values = new HashMap<>();
    account
        .defaults()
        .forEach(
            (name, value) -> values.put(name, convertValue(settings.getVariables(), name, value)));
    if (!account.grants().getSessionLevel().includes(AccessLevel.READ_WRITE)) {
      // It is as fresh, and needs no write rights.
      values.replace(SystemVariables.READ_MODE, "primary", "strong");
    }
    if (isDumpProgram) {
      // The programs never reset it, and would omit rows without an error.
      values.remove(SystemVariables.SELECT_LIMIT);
    }
    return settings.withValues(values);
  }

  /** Returns the value of DEFAULT for the variable {@code name}. */
  static @Nullable Object getDefaultValue(String name, SessionState state) {
    Definition definition = state.getSettings().getVariables().getDefinition(name);
    return NAMES.contains(definition.name())
        ? state.getInitialSettings().getValue(definition.name())
        : definition.defaultValue();
  }

  private static @Nullable Object convertValue(
      SystemVariables variables, String name, Object value) {
    return requireNonNull(variables.getDefinition(name).converter()).convert(name, value);
  }
}
