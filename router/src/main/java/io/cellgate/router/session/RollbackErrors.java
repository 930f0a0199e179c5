package io.cellgate.router.session;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.error.ErrorCode;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.metadata.MetadataQueries;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells one client that its transaction was rolled back. Drivers assume what MySQL does: only a
 * write or a locking read of the application rolls back, and only with error 1213. They discard
 * errors elsewhere, and queue statements, so nothing commits until the client ends the transaction.
 */
final class RollbackErrors {
  /**
   * Besides class 40, the errors after which an application may run its transaction again. The
   * others keep MySQL's code after an implicit commit, since tools act on it, as on 1050.
   */
  private static final List<ErrorCode> TRANSIENT_ERRORS =
      List.of(
          ClusterError.LOCK_WAIT_TIMEOUT,
          ClusterError.LOCK_NOWAIT,
          ClusterError.SCHEMA_CHANGED,
          ClusterError.INTERRUPTED,
          ClusterError.SNAPSHOT_UNAVAILABLE,
          SqlError.TABLE_LOCKED,
          SqlError.INDEX_DAMAGED,
          SqlError.STATEMENT_TIMEOUT);

  private final SessionState state;

  /** Whether the running statement has committed writes, and the client does not know yet. */
  private boolean hasUnreportedCommit;

  /** The error with which the previous statement ended an open transaction, else null. */
  private @Nullable DatabaseException lastRollback;

  /**
   * The error that ended a read-write transaction or prevented a BEGIN, until ROLLBACK, BEGIN or a
   * COMMIT that is refused with 1213.
   */
  private @Nullable DatabaseException unacknowledgedRollback;

  /**
   * Whether ROLLBACK TO was answered with OK after {@link #unacknowledgedRollback}, so that the
   * client may assume that its transaction is open. False if that field is null.
   */
  private boolean isResumed;

  /** Whether the running statement has tried to commit, explicitly or implicitly. */
  private boolean hasAttemptedCommit;

  /** Whether the running statement follows a BEGIN that committed and then failed. */
  private boolean followsFailureAfterCommit;

  RollbackErrors(SessionState state) {
    this.state = state;
  }

  static DatabaseException createRepeatedError(DatabaseException cause) {
    return ClusterError.CONFLICT.toException(
        "Transaction was rolled back by an earlier error (%d: %s); send ROLLBACK, and restart it"
            .formatted(cause.getCode(), cause.getMessage()));
  }

  static boolean isTransient(DatabaseException error) {
    return TRANSIENT_ERRORS.stream().anyMatch(error::hasCode);
  }

  void beginStatement() {
    lastRollback = null;
    hasAttemptedCommit = false;
    followsFailureAfterCommit = hasFailedAfterCommit();
  }

  void recordCommitAttempt() {
    hasAttemptedCommit = true;
    isResumed = false;
  }

  void recordCommit(boolean hasWrites) {
    hasUnreportedCommit = hasWrites;
  }

  /** Notes that the client receives an OK packet, or the end of a result set. */
  void reportSuccess() {
    hasUnreportedCommit = false;
  }

  /**
   * Returns the error that the client receives for {@code error}. SQLSTATE class 40 tells it that
   * the whole transaction was rolled back and can run again, so this method makes that true.
   *
   * @param statement the one that failed, or null if it is not parsed yet or has ended, or if the
   *     command runs none, such as PREPARE
   */
  DatabaseException reportFailure(DatabaseException error, @Nullable Statement statement) {
    TransactionState transaction = state.transaction;
    boolean isCommitted =
        hasUnreportedCommit || (followsFailureAfterCommit && opensTransaction(statement));
    hasUnreportedCommit = false;
    boolean wasOpen = transaction.isOpen();
    boolean keepsTransaction =
        statement == null ? !state.connection.isStatementCommand() : isAuxiliary(statement);
    boolean isFailedBegin =
        opensTransaction(statement)
            && state.getSettings().isAutocommit
            && (!wasOpen || error.isRollback());
    if (isFailedBegin && unacknowledgedRollback == null) {
      unacknowledgedRollback = isCommitted ? createFailedAfterCommitError(error) : error;
    }
    if (!error.isRollback() || keepsTransaction) {
      transaction.endAfterFailure(false);
      if (isCommitted && isTransient(error)) {
        return createFailedAfterCommitError(error);
      }
      return wasOpen && error.isRollback() ? error.withSqlState("HY000") : error;
    }
    if (transaction.isLost() && keepsLostTransaction(statement)) {
      return error;
    }
    boolean usesRows =
        !(statement instanceof SessionStatement || statement instanceof DdlStatement);
    boolean isReadWrite = (wasOpen || usesRows) && transaction.isReadWrite();
    transaction.endAfterFailure(true);
    lastRollback = wasOpen ? error : null;
    if (endsTransaction(statement) && !isFailedBegin) {
      unacknowledgedRollback = null;
      isResumed = false;
    } else if (isReadWrite && unacknowledgedRollback == null) {
      unacknowledgedRollback = error;
    }
    if (statement == null) {
      // It may be a driver's own query or a cursor, whose error the driver discards.
      repeatLastRollback();
    }
    if (isCommitted) {
      return createFailedAfterCommitError(error);
    }
    return isReadWrite ? convertToConflict(error) : error;
  }

  /**
   * Makes even the next read fail if the previous statement reported a rollback, because the driver
   * has probably discarded that error.
   */
  void repeatLastRollback() {
    if (lastRollback != null) {
      state.transaction.beginLost(lastRollback);
    }
  }

  boolean isUnacknowledged() {
    return unacknowledgedRollback != null;
  }

  /** Notes a BEGIN. In a resumed transaction it is an implicit commit, which must fail. */
  void acknowledge() {
    if (!isResumed) {
      clearRollback();
    }
  }

  void clearRollback() {
    unacknowledgedRollback = null;
    lastRollback = null;
    isResumed = false;
  }

  /**
   * Returns whether ROLLBACK TO succeeds although a rollback has removed all savepoints. After
   * 1305, TypeORM would pool the connection without ROLLBACK, and its writes would stay refused.
   */
  boolean tryResumeTransaction() {
    isResumed |=
        isUnacknowledged() && !state.transaction.isOpen() && state.getSettings().isAutocommit;
    return isResumed;
  }

  /**
   * Refuses a statement on tables that may belong to the failed transaction. A write would commit
   * alone, and the result of a read can make the client queue a write behind its ROLLBACK.
   */
  void checkTableAccess() {
    if (isResumed || state.getSettings().isAutocommit || hasFailedAfterCommit()) {
      checkCommit();
    }
  }

  /** A driver queues EXECUTE only after PREPARE has succeeded, which can be behind its ROLLBACK. */
  void checkPrepare(Statement statement) {
    if (isUnacknowledged() && !isAuxiliary(statement)) {
      checkTableAccess();
    }
  }

  void checkCommit() {
    if (unacknowledgedRollback == null) {
      return;
    }
    // 1213 would invite a retry of the transaction that may have committed.
    if (hasFailedAfterCommit()) {
      throw ClusterError.FAILED_AFTER_COMMIT.toException(
          "The previous transaction was committed, but the next did not begin; send BEGIN or ROLLBACK");
    }
    throw unacknowledgedRollback.hasCode(ClusterError.OUTCOME_UNKNOWN)
        ? ClusterError.OUTCOME_UNKNOWN.toException(
            "No transaction began, because the previous commit's outcome is unknown; send ROLLBACK")
        : createRepeatedError(unacknowledgedRollback);
  }

  /**
   * Returns whether drivers and shells run {@code statement} on their own, and discard its error.
   * None of these changes the open transaction.
   */
  private boolean isAuxiliary(Statement statement) {
    return switch (statement) {
      case SessionStatement.ShowWarnings _,
          SessionStatement.ShowVariables _,
          SessionStatement.ShowStatus _,
          SessionStatement.ShowProcessList _,
          SessionStatement.ShowCut _,
          SessionStatement.Use _ ->
          true;
      default ->
          MetadataQueries.isMetadataQuery(
                  statement, (String) state.getSessionValue(SessionValue.DATABASE))
              || !CatalogChecks.dependsOnCatalog(statement);
    };
  }

  private boolean hasFailedAfterCommit() {
    return unacknowledgedRollback != null
        && unacknowledgedRollback.hasCode(ClusterError.FAILED_AFTER_COMMIT);
  }

  private static boolean opensTransaction(@Nullable Statement statement) {
    return statement instanceof SessionStatement.Begin
        || (statement instanceof SessionStatement.Commit commit && commit.chain());
  }

  /** No write of the transaction follows these statements, and no driver discards their error. */
  private boolean endsTransaction(@Nullable Statement statement) {
    return statement instanceof SessionStatement.Commit
        || (statement instanceof SessionStatement.SetVariables && hasAttemptedCommit)
        || statement instanceof SessionStatement.LockTables
        || statement instanceof SessionStatement.UnlockTables
        || statement instanceof DdlStatement;
  }

  /** Frameworks discard the errors of these statements, so the next one gets the error too. */
  private static boolean keepsLostTransaction(@Nullable Statement statement) {
    return statement instanceof SessionStatement.RollbackToSavepoint
        || statement instanceof SessionStatement.ReleaseSavepoint;
  }

  private static DatabaseException createFailedAfterCommitError(DatabaseException cause) {
    return ClusterError.FAILED_AFTER_COMMIT.toException(
        "The open transaction was committed, and then this statement failed (%d: %s)"
            .formatted(cause.getCode(), cause.getMessage()));
  }

  /** Returns {@code error} as 1213, the only one of its class at which Connector/J ends a batch. */
  private static DatabaseException convertToConflict(DatabaseException error) {
    return error.hasCode(ClusterError.CONFLICT)
        ? error
        : ClusterError.CONFLICT.toException(
            "Transaction was rolled back by error %d: %s"
                .formatted(error.getCode(), error.getMessage()));
  }
}
