package io.cellgate.router.session;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.auth.PasswordHash;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.SharedBudget;
import io.cellgate.mysql.MysqlConnection;
import io.cellgate.router.variables.AccountDefaults;
import io.cellgate.router.variables.SessionSettings;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.catalog.Account;
import io.cellgate.sql.catalog.Catalog;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Authenticates one connection, and holds its account's part of the connection limits. */
final class LoginHandler {
  private final ServerState server;
  private final MysqlConnection connection;
  private final SessionState state;
  private final Responder responder;
  private final Consumer<String> useDatabase;

  /** Holds one permit if the account had no rights at login. */
  private final BudgetReservation restrictedPermit;

  /** The owner whose {@link ConnectionShares} count includes this connection. */
  private @Nullable Long shareOwner;

  /** The account of the last password check, which {@link #logIn} follows. */
  private @Nullable Account verifiedAccount;

  /** Whether a password check waits for the cluster, and is not an administrator's. */
  private boolean hasRefusableLogin;

  /** {@code useDatabase} finishes a login that names a database. */
  LoginHandler(SessionState state, Responder responder, Consumer<String> useDatabase) {
    this.server = state.server;
    this.connection = state.connection;
    this.state = state;
    this.responder = responder;
    this.useDatabase = useDatabase;
    this.restrictedPermit =
        new BudgetReservation(
            server.restrictedConnectionPermits, () -> SharedBudget.RESTRICTED_OWNER);
  }

  void verifyPassword(String user, Predicate<PasswordHash> isMatch, Callback<Boolean> callback) {
    verifyPassword(user, isMatch, /* hasFreshAccounts= */ false, callback);
  }

  private void verifyPassword(
      String user,
      Predicate<PasswordHash> isMatch,
      boolean hasFreshAccounts,
      Callback<Boolean> callback) {
    Function<Catalog, @Nullable Account> findMatch =
        catalog -> {
          Account account = server.findAccount(catalog, user);
          return account != null && isMatch.test(account.passwordHash()) ? account : null;
        };
    Consumer<@Nullable Account> respond =
        account -> {
          hasRefusableLogin = false;
          verifiedAccount = account;
          server.counters.failedLogins.add(account == null ? 1 : 0);
          callback.onSuccess(account != null);
        };
    Account cached = findMatch.apply(state.getCatalog());
    boolean isAdministrator =
        cached != null && cached.grants().getSessionLevel() == AccessLevel.ADMIN;
    DatabaseException refusal = server.gate.findLoginRefusal(isAdministrator);
    if (refusal != null) {
      server.counters.failedLogins.add(cached == null ? 1 : 0);
      connection.closeWithError(refusal);
      return;
    }
    hasRefusableLogin = !isAdministrator;
    boolean isRoot = user.equals(Account.ROOT_USER);
    if (!isRoot && cached != null && !hasFreshAccounts) {
      state.accountChecks.awaitLoginAccount(
          user,
          responder.continueWith(
              _ -> verifyPassword(user, isMatch, /* hasFreshAccounts= */ true, callback)));
    } else if (isRoot
        || (cached != null && cached.grants().getSessionLevel() != AccessLevel.NONE)) {
      responder.runGuarded(() -> respond.accept(cached));
    } else {
      // An account without rights may have been cached between its CREATE USER and its GRANT.
      state.loop.accounts.checkLogin(
          catalog -> findMatch.apply(catalog) != null,
          responder.continueWith(isAccepted ->
              respond.accept(isAccepted ? findMatch.apply(state.getCatalog()) : null)));
    }
  }

  /** After a change of user, a pool may lend another connection as soon as it has the answer. */
  void logIn(String user, String database, int collationId) {
    Callback<Long> next = responder.continueWith(_ -> startSession(user, database, collationId));
    state.namedLocks.releaseAll(next::onSuccess);
  }

  private void startSession(String user, String database, int collationId) {
    state.loop.admission.recordLogin();
    Account account = requireNonNull(verifiedAccount);
    try {
      resetState(
          new Principal(user, account.id()),
          server.defaultSettings.withClientCollation(collationId));
      state.accountChecks.confirmLogin(account);
      limitRestrictedConnections();
    } catch (DatabaseException e) {
      responder.sendError(e);
      return;
    }
    if (!tryAcquireShare()) {
      server.refuseClient(connection, "the remaining ones are reserved for other accounts");
    } else if (database.isEmpty()) {
      state.setDatabase(null);
      responder.sendOk();
    } else {
      useDatabase.accept(database);
    }
  }

  void resetState(Principal principal, SessionSettings settings) {
    Account account = server.findAccount(state.getCatalog(), principal.user());
    state.transaction.readCut.setBinding(null);
    state.reset(
        principal,
        account == null
            ? settings
            : AccountDefaults.applyDefaults(settings, account, connection.isDumpProgram()));
  }

  boolean hasRefusableLogin() {
    return hasRefusableLogin;
  }

  void close() {
    releaseShare();
    server.clientMemory.releaseConnection();
    restrictedPermit.releaseAll();
  }

  /** A change of user to the same account keeps its share, even on a full router. */
  private boolean tryAcquireShare() {
    long owner = state.getBudgetOwner();
    if (shareOwner == null || shareOwner != owner) {
      releaseShare();
      if (server.connectionShares.tryAcquire(owner, state.hasAccess(AccessLevel.ADMIN))) {
        shareOwner = owner;
      }
    }
    return shareOwner != null;
  }

  private void releaseShare() {
    if (shareOwner != null) {
      server.connectionShares.release(shareOwner);
      shareOwner = null;
    }
  }

  private void limitRestrictedConnections() {
    restrictedPermit.releaseAll();
    if (state.getBudgetOwner() == SharedBudget.RESTRICTED_OWNER
        && !restrictedPermit.tryReserve(1)) {
      throw SqlError.LIMIT_REACHED.toException(
          "Accounts without rights already have %d connections to this router"
              .formatted(server.restrictedConnectionPermits.getUsedBytes()));
    }
  }
}
