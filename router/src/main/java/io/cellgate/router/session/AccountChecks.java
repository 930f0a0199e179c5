package io.cellgate.router.session;

import io.cellgate.core.auth.PasswordHash;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.mysql.ProtocolError;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.catalog.Account;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache.Staleness;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps one connection from using cached accounts that are too old. Root is not among them. */
final class AccountChecks {
  private final SessionState state;
  private Cancellable commandWait = Cancellable.NONE;
  private Cancellable commandTimer = Cancellable.NONE;
  private Cancellable loginWait = Cancellable.NONE;

  /** The password hash with which the connection has logged in, or that it has set since. */
  private @Nullable PasswordHash loginHash;

  AccountChecks(SessionState state) {
    this.state = state;
  }

  boolean isExempt() {
    return state.isRoot();
  }

  /** See {@link AccountFreshness#checkRemainingNanos}. */
  long checkRemainingNanos(Staleness staleness) {
    return isExempt()
        ? Long.MAX_VALUE
        : state.loop.getAccountFreshness(staleness).checkRemainingNanos(state.getUser());
  }

  /** Runs {@code callback} when the accounts are fresh. A {@code timeoutNanos} of 0 means none. */
  void awaitAccounts(Staleness staleness, long timeoutNanos, Callback<Boolean> callback) {
    startWait(state.getUser(), staleness, timeoutNanos, callback, callback::onFailure);
  }

  /** Like {@link #awaitAccounts}, for {@code user}, who is not yet the connection's account. */
  void awaitLoginAccount(String user, Callback<Boolean> callback) {
    startWait(user, Staleness.REPLICA_READ, 0, callback, callback::onFailure);
  }

  /** Like {@link #awaitAccounts} for a replica read, but reports false if replicas refuse it. */
  void tryAwaitAccounts(long timeoutNanos, Callback<Boolean> callback) {
    if (state.loop.cluster.isCutOff()) {
      callback.onSuccess(false);
    } else {
      startWait(
          state.getUser(),
          Staleness.REPLICA_READ,
          timeoutNanos,
          callback,
          _ -> callback.onSuccess(false));
    }
  }

  /**
   * A login must not wait for a failover, so it can rest on replicas that lack a new password. The
   * connection is then closed once the router knows.
   */
  void confirmLogin(Account account) {
    loginWait.cancel();
    loginWait = Cancellable.NONE;
    setLoginHash(account.passwordHash());
    if (checkRemainingNanos(Staleness.CURRENT) < 0) {
      awaitLoginConfirmation();
    }
  }

  /** Keeps the connection valid after it has changed its own password. */
  void setLoginHash(PasswordHash hash) {
    loginHash = hash;
    state.forgetAccount();
  }

  /**
   * Closes the connection and returns false if {@code statement} starts work, and another
   * connection has changed the account's password. A pool would keep a connection whose statements
   * only fail.
   */
  boolean checkPassword(Statement statement) {
    return !hasPasswordChanged() || !ClientGate.startsWork(statement) || checkPassword();
  }

  /** Closes the connection and returns false if another connection has changed the password. */
  boolean checkPassword() {
    if (!hasPasswordChanged()) {
      return true;
    }
    state.connection.closeWithError(
        ProtocolError.SERVER_SHUTDOWN.toException(
            "The connection is closed, because the password of '%s' has changed; connect again"
                .formatted(state.getUser())));
    return false;
  }

  boolean hasPasswordChanged() {
    Catalog catalog = state.getCatalog();
    Account account =
        isExempt() || state.findValidAccount(catalog) != null
            ? null
            : catalog.findAccount(state.getUser());
    return account != null
        && account.id() == state.getPrincipal().accountId()
        && !isLoginValid(account);
  }

  /** Returns false if the password of {@code account} is no longer that of the login. */
  boolean isLoginValid(Account account) {
    return loginHash == null || loginHash.equals(account.passwordHash());
  }

  /** See {@link SessionState#isMovable}. */
  boolean isMovable() {
    return loginWait.equals(Cancellable.NONE);
  }

  void close() {
    cancelCommandWait();
    loginWait.cancel();
  }

  private void awaitLoginConfirmation() {
    AccountFreshness freshness = state.loop.getAccountFreshness(Staleness.CURRENT);
    loginWait =
        freshness.awaitAccounts(
            state.getUser(),
            Callback.of(
                catalog -> finishLoginConfirmation(catalog.findAccount(state.getUser())),
                _ -> awaitLoginConfirmation()));
  }

  private void finishLoginConfirmation(@Nullable Account account) {
    loginWait = Cancellable.NONE;
    if (account != null && !isLoginValid(account)) {
      state.connection.close();
    }
  }

  private void startWait(
      String user,
      Staleness staleness,
      long timeoutNanos,
      Callback<Boolean> callback,
      Consumer<DatabaseException> onFailure) {
    cancelCommandWait();
    if (timeoutNanos > 0) {
      Runnable onTimeout =
          () -> {
            cancelCommandWait();
            callback.onFailure(QueryRunner.createTimeoutError(timeoutNanos));
          };
      commandTimer = state.loop.loop.schedule(timeoutNanos, onTimeout);
    }
    AccountFreshness freshness = state.loop.getAccountFreshness(staleness);
    commandWait =
        freshness.awaitAccounts(
            user,
            Callback.of(
                _ -> {
                  cancelCommandWait();
                  callback.onSuccess(true);
                },
                error -> {
                  cancelCommandWait();
                  onFailure.accept(error);
                }));
  }

  /** Also drops the references to the command's parameters. */
  private void cancelCommandWait() {
    commandWait.cancel();
    commandWait = Cancellable.NONE;
    commandTimer.cancel();
    commandTimer = Cancellable.NONE;
  }
}
