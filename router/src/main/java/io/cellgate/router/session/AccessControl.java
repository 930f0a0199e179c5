package io.cellgate.router.session;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.LockMode;
import io.cellgate.router.session.StatementTemplate.CompiledPlan;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.ShowStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.catalog.Account;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache.Staleness;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Decides which statements an account may run. */
public final class AccessControl {
  private AccessControl() {}

  static void checkStatement(StatementTemplate template, SessionState state) {
    DatabaseException denial = findDenial(template, state);
    if (denial != null) {
      throw denial;
    }
  }

  /** Like {@link ScopedAccess#checkPlan}. It records an account that may run the statement. */
  static void checkPlan(
      StatementTemplate template, CompiledPlan compiled, Catalog planCatalog, SessionState state) {
    Catalog catalog = state.getCatalog();
    Account account = state.findValidAccount(catalog);
    if (account != null && compiled.authorizedAccounts().contains(account)) {
      return;
    }
    ScopedAccess.checkPlan(template, compiled, planCatalog, state);
    // Another loop can publish a catalog at any time, and the checks use the newest one.
    if (account != null
        && compiled.plan().isCacheable()
        && findDenial(template, state) == null
        && state.getCatalog().getGeneration() == catalog.getGeneration()) {
      compiled.authorizedAccounts().addAccount(account);
    }
  }

  private static @Nullable DatabaseException findDenial(
      StatementTemplate template, SessionState state) {
    Statement statement = template.getStatement();
    AccessLevel required =
        statement instanceof DdlStatement ddl
                && new TemporaryTableDdl(state, template.getDatabase())
                    .changesOnlyTemporaryTables(ddl)
            ? AccessLevel.READ_WRITE
            : getRequiredLevel(statement, state.getUser());
    if (required == null) {
      return null;
    }
    if (!state.hasAccess(
        ScopedAccess.changesDatabase(template) ? AccessLevel.READ_WRITE : required)) {
      return createError(getErrorCode(statement), required, state);
    }
    return state.getGrants().getGlobalLevel().includes(required)
        ? null
        : ScopedAccess.findDenial(template, required, state);
  }

  /** As in MySQL, this error precedes those of planning, and starts no transaction. */
  static void checkAccessMode(Statement statement, SessionState state) {
    if (state.transaction.isReadOnly()
        && getRequiredLevel(statement, state.getUser()) == AccessLevel.READ_WRITE
        && !(statement instanceof Select select && takesOnlySharedLocks(select))) {
      throw state.transaction.readCut.isSet()
          ? ReadCut.createWriteError()
          : TransactionState.createReadOnlyError();
    }
  }

  /**
   * Returns whether the client's token may cover a change of rights that the cached accounts lack.
   * A permitted read is exempt, since the check would double its cost and involve another shard.
   */
  static boolean needsAccountsAtToken(StatementTemplate template, SessionState state) {
    if (!state.transaction.catalogChecks.hasUncheckedToken()
        || state.getUser().equals(Account.ROOT_USER)) {
      return false;
    }
    AccessLevel required = getRequiredLevel(template.getStatement(), state.getUser());
    return required != null
        && (required != AccessLevel.READ_ONLY || findDenial(template, state) != null);
  }

  /** Returns false for DDL too, which reads the newest accounts itself. */
  static boolean usesCachedAccounts(Statement statement, SessionState state) {
    return !(statement instanceof DdlStatement)
        && (getRequiredLevel(statement, state.getUser()) != null
            || needsCurrentAccounts(statement, state));
  }

  /** Returns whether {@code statement} locks a table, or may start a long snapshot. */
  private static boolean needsCurrentAccounts(Statement statement, SessionState state) {
    return switch (statement) {
      case SessionStatement.LockTables lock -> lock.write();
      case SessionStatement.FlushTables flush -> flush.withReadLock();
      case SessionStatement.Begin begin ->
          begin.consistentSnapshot() || state.getSettings().retainsSnapshot;
      case Select select -> state.transaction.needsLongSnapshot() && select.hasTables();
      default -> false;
    };
  }

  /** The accounts must be as current as the rows, and no more, or a failover would delay reads. */
  static Staleness getAccountStaleness(Statement statement, SessionState state) {
    TransactionState transaction = state.transaction;
    if (needsCurrentAccounts(statement, state)) {
      return Staleness.CURRENT;
    }
    boolean usesPrimaries =
        (transaction.readsPrimaries()
                || getRequiredLevel(statement, state.getUser()) == AccessLevel.READ_WRITE)
            && state.hasAccess(AccessLevel.READ_WRITE);
    return usesPrimaries && !transaction.hasFixedCut()
        ? Staleness.CURRENT
        : getReplicaReadStaleness(state);
  }

  static Staleness getReplicaReadStaleness(SessionState state) {
    return state.getSettings().replicaRecency == CutOptions.Recency.STRONG
            && !state.transaction.hasFixedCut()
        ? Staleness.CURRENT
        : Staleness.REPLICA_READ;
  }

  private static boolean takesOnlySharedLocks(Select select) {
    return select.getLockClauses().stream()
        .allMatch(clause -> clause.locking().mode() == LockMode.SHARED);
  }

  public static void checkAccess(AccessLevel required, SessionState state) {
    if (!state.hasAccess(required)) {
      throw createError(SqlError.COMMAND_DENIED, required, state);
    }
  }

  private static DatabaseException createError(
      SqlError code, AccessLevel required, SessionState state) {
    String reason =
        state.hasAccess(AccessLevel.NONE)
            ? "it needs " + required.name().toLowerCase(Locale.ROOT).replace('_', '-') + " rights"
            : "the account of this connection was dropped, or has a new password";
    return code.toException("Command denied to user '" + state.getUser() + "': " + reason);
  }

  private static SqlError getErrorCode(Statement statement) {
    return switch (statement) {
      case DdlStatement.CreateDatabase _,
          DdlStatement.AlterDatabase _,
          DdlStatement.DropDatabase _ ->
          SqlError.DATABASE_ACCESS_DENIED;
      case DdlStatement.CreateUser _,
          DdlStatement.AlterUser _,
          DdlStatement.SetUserDefault _,
          DdlStatement.DropUsers _,
          DdlStatement.Grant _,
          DdlStatement.Revoke _,
          DdlStatement.FlushPrivileges _ ->
          SqlError.RIGHTS_REQUIRED;
      case ShowStatement show when show.subject() == ShowStatement.Subject.GRANTS ->
          SqlError.RIGHTS_REQUIRED;
      default -> SqlError.COMMAND_DENIED;
    };
  }

  /** Returns null if even the connection of a dropped account may run {@code statement}. */
  private static @Nullable AccessLevel getRequiredLevel(Statement statement, String user) {
    return switch (statement) {
      case Select select when !select.getLockClauses().isEmpty() -> AccessLevel.READ_WRITE;
      case Select select -> select.hasTables() ? AccessLevel.READ_ONLY : null;
      case Statement.Explain(Select select, boolean analyzes)
          when analyzes && !select.getLockClauses().isEmpty() ->
          AccessLevel.READ_WRITE;
      case Statement.Insert _, Statement.Update _, Statement.Delete _ -> AccessLevel.READ_WRITE;
      case SessionStatement.Begin begin when begin.consistentSnapshot() -> AccessLevel.READ_ONLY;
      case SessionStatement.ShowBinlog _ -> AccessLevel.NONE;
      case SessionStatement.ShowCut _, SessionStatement.FlushTables _, Statement.Explain _ ->
          AccessLevel.READ_ONLY;
      case SessionStatement.LockTables lock when lock.write() -> AccessLevel.READ_WRITE;
      case SessionStatement.ShowDigests _ -> AccessLevel.ADMIN;
      case SessionStatement _ -> null;
      case ShowStatement show when show.subject() == ShowStatement.Subject.GRANTS ->
          getAccountLevel(show.name(), user);
      case ShowStatement _ -> AccessLevel.READ_ONLY;
      case DdlStatement.SetUserDefault set -> getAccountLevel(set.user(), user);
      case DdlStatement.AlterUser alter -> getAccountLevel(alter.user(), user);
      case DdlStatement.Temporary _ -> AccessLevel.READ_WRITE;
      case DdlStatement _ -> AccessLevel.ADMIN;
    };
  }

  /** Everyone may inspect their own account and change its password. */
  private static AccessLevel getAccountLevel(@Nullable String targetUser, String user) {
    return targetUser == null || targetUser.equals(user) ? AccessLevel.NONE : AccessLevel.ADMIN;
  }
}
