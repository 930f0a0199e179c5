package io.cellgate.router.session;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.router.session.StatementTemplate.CompiledPlan;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.GrantScope;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.ShowStatement;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.Grants;
import io.cellgate.sql.parser.TableUse;
import io.cellgate.sql.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks the grants on databases and tables, where an account's global level does not suffice. */
final class ScopedAccess {
  private ScopedAccess() {}

  /**
   * Returns why the account lacks {@code required} on what {@code template} names, or null. It
   * looks at names only, so that the error does not show whether a table exists.
   */
  static @Nullable DatabaseException findDenial(
      StatementTemplate template, AccessLevel required, SessionState state) {
    String currentDatabase = template.getDatabase();
    return switch (template.getStatement()) {
      case ShowStatement _ -> null; // It runs on restrictCatalog.
      case DdlStatement.CreateDatabase create -> findDatabaseDenial(create.name(), state);
      case DdlStatement.DropDatabase drop -> findDatabaseDenial(drop.name(), state);
      case DdlStatement.AlterDatabase alter ->
          findDatabaseDenial(Catalog.resolveDatabaseName(alter.name(), currentDatabase), state);
      default -> findTableDenial(template, required, state);
    };
  }

  /** Returns whether {@code template} is DDL that a grant on a database can permit. */
  static boolean changesDatabase(StatementTemplate template) {
    return switch (template.getStatement()) {
      case DdlStatement.CreateDatabase _,
          DdlStatement.DropDatabase _,
          DdlStatement.AlterDatabase _ ->
          true;
      case DdlStatement _ -> !template.getTableUses().isEmpty();
      default -> false;
    };
  }

  /**
   * A view gives no rights of its own: the account must be able to read all tables behind it, and
   * to write them if the statement locks the view's rows.
   */
  static void checkPlan(
      StatementTemplate template, CompiledPlan compiled, Catalog catalog, SessionState state) {
    Plan plan = compiled.plan();
    Grants grants = state.getGrants();
    if (grants
        .getGlobalLevel()
        .includes(
            plan.getAccess() == Plan.Access.READ
                ? AccessLevel.READ_ONLY
                : AccessLevel.READ_WRITE)) {
      return;
    }
    checkTables(
        compiled.tables(),
        locksViews(template, plan, catalog) ? AccessLevel.READ_WRITE : AccessLevel.READ_ONLY,
        state);
  }

  /** Returns the tables of {@code plan}, including those behind views. */
  static List<GrantScope> listTables(Plan plan) {
    return plan.tables().stream()
        .map(table -> new GrantScope(table.definition().database(), table.definition().name()))
        .toList();
  }

  static void checkTables(List<GrantScope> tables, AccessLevel level, SessionState state) {
    for (GrantScope scope : tables) {
      // Only the connection that creates a table can name it by its private database.
      if (!state.getGrants().allowsAccess(scope, level)
          && !Catalog.isPrivateDatabase(scope.database())) {
        throw createTableError(scope, level, state);
      }
    }
  }

  private static boolean locksViews(StatementTemplate template, Plan plan, Catalog catalog) {
    if (plan.getAccess() == Plan.Access.READ) {
      return false;
    }
    // If the statement has no locking clause, the definition of a view has.
    return (plan.getAccess() == Plan.Access.LOCK
            && template.getStatement() instanceof Select select
            && select.getLockClauses().isEmpty())
        || template.getTableUses().stream()
            .filter(use -> !use.isReadOnly())
            .map(TableUse::name)
            .anyMatch(name ->
                catalog.findView(
                        Catalog.resolveDatabaseName(name.database(), template.getDatabase()),
                        name.name())
                    != null);
  }

  /** Returns {@code catalog} without what the account has no right on, for metadata queries. */
  static Catalog restrictCatalog(Catalog catalog, SessionState state) {
    Grants grants = state.getGrants();
    return grants.getGlobalLevel() == AccessLevel.NONE
        ? catalog.restrictTo(state.getUser(), grants)
        : catalog;
  }

  /** Omits the child table from error 1451, since the account may have no right on it. */
  static DatabaseException redactError(DatabaseException error, SessionState state) {
    return error.hasCode(SqlError.ROW_IS_REFERENCED)
            && state.getGrants().getGlobalLevel() == AccessLevel.NONE
        ? SqlError.ROW_IS_REFERENCED.toException(
            "Cannot delete or update a parent row: a foreign key constraint fails")
        : error;
  }

  static DatabaseException createDatabaseError(String database, SessionState state) {
    return SqlError.DATABASE_ACCESS_DENIED.toException(
        "Access denied for user '%s' to database '%s'".formatted(state.getUser(), database));
  }

  private static @Nullable DatabaseException findDatabaseDenial(String name, SessionState state) {
    return state.getGrants().allowsAccess(GrantScope.ofDatabase(name), AccessLevel.ADMIN)
        ? null
        : createDatabaseError(name, state);
  }

  private static @Nullable DatabaseException findTableDenial(
      StatementTemplate template, AccessLevel required, SessionState state) {
    Grants grants = state.getGrants();
    for (TableUse use : template.getTableUses()) {
      String database = Catalog.resolveDatabaseName(use.name().database(), template.getDatabase());
      // Any other statement would plan information_schema from the whole catalog.
      if (Catalog.isInformationSchema(database) && template.getStatement() instanceof Select) {
        continue;
      }
      GrantScope scope = new GrantScope(database, use.name().name());
      AccessLevel level = use.isReadOnly() ? AccessLevel.READ_ONLY : required;
      if (!grants.allowsAccess(scope, level)) {
        return createTableError(scope, level, state);
      }
    }
    return null;
  }

  private static DatabaseException createTableError(
      GrantScope scope, AccessLevel required, SessionState state) {
    return SqlError.COMMAND_DENIED.toException(
        "Command denied to user '%s' for table '%s.%s': it needs %s"
            .formatted(state.getUser(), scope.database(), scope.table(), required.getPrivileges()));
  }
}
