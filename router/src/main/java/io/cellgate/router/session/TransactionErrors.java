package io.cellgate.router.session;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.error.ErrorCode;
import io.cellgate.router.session.TransactionEvent.Failure;
import io.cellgate.router.session.TransactionPhase.Active;
import io.cellgate.router.session.TransactionPhase.Committed;
import io.cellgate.router.session.TransactionPhase.Failed;
import io.cellgate.router.session.TransactionPhase.Stage;
import io.cellgate.sql.SqlError;
import java.util.List;
import java.util.Objects;

/**
 * Chooses the errors that tell a client about its transaction. SQLSTATE class 40 means that all of
 * it was rolled back and can run again.
 */
final class TransactionErrors {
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

  private TransactionErrors() {}

  static boolean isTransient(DatabaseException error) {
    return TRANSIENT_ERRORS.stream().anyMatch(error::hasCode);
  }

  /** Returns the error that the client receives for {@code failure}, which ends {@code phase}. */
  static DatabaseException convertError(TransactionPhase phase, Failure failure) {
    DatabaseException error = failure.error();
    if (phase instanceof Committed
        || (hasCommitted(phase) && failure.statement().opensTransaction())) {
      return error.isRollback() || isTransient(error) ? createFailedAfterCommitError(error) : error;
    }
    if (!error.isRollback()) {
      return error;
    }
    if (phase.hasStage(Stage.AFTER_COMMIT)) {
      return createRefusal(phase);
    }
    if (!TransactionTransitions.causesRollback(failure)) {
      return phase.isOpen() ? error.withSqlState("HY000") : error;
    }
    return TransactionTransitions.isInReadWriteTransaction(phase, failure)
        ? convertToConflict(error)
        : error;
  }

  /** Returns whether a BEGIN has committed writes and then failed. */
  static boolean hasCommitted(TransactionPhase phase) {
    return phase.hasStage(Stage.AFTER_COMMIT)
        && getCause(phase).hasCode(ClusterError.FAILED_AFTER_COMMIT);
  }

  /**
   * Returns the error for an event that {@link TransactionTransitions#isRefused} in {@code phase}.
   */
  static DatabaseException createRefusal(TransactionPhase phase) {
    // 1213 would invite a retry of the transaction that may have committed.
    if (hasCommitted(phase)) {
      return ClusterError.FAILED_AFTER_COMMIT.toException(
          "The previous transaction was committed, but the next did not begin; send BEGIN or ROLLBACK");
    }
    if (phase.hasStage(Stage.AFTER_COMMIT)) {
      return ClusterError.OUTCOME_UNKNOWN.toException(
          "No transaction began, because the previous commit's outcome is unknown; send ROLLBACK");
    }
    DatabaseException cause = getCause(phase);
    return ClusterError.CONFLICT.toException(
        "Transaction was rolled back by an earlier error (%d: %s); %s"
            .formatted(
                cause.getCode(),
                cause.getMessage(),
                phase.hasStage(Stage.NESTED_PENDING)
                    ? "a later savepoint was still open at ROLLBACK, so send BEGIN"
                    : "send ROLLBACK, and restart it"));
  }

  private static DatabaseException getCause(TransactionPhase phase) {
    return phase instanceof Failed failed
        ? failed.cause()
        : Objects.requireNonNull(((Active) phase).earlierRollback());
  }

  static DatabaseException createFailedAfterCommitError(DatabaseException cause) {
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
