package io.cellgate.router.session;

import io.cellgate.core.error.DatabaseException;

/** An input of {@link TransactionTransitions}. */
sealed interface TransactionEvent {
  /** The events without parameters. */
  enum Step implements TransactionEvent {
    START_STATEMENT,
    /** The client receives an OK packet, or the end of a result set. */
    REPORT_SUCCESS,
    READ,
    WRITE,
    /** An explicit or implicit commit is about to be sent. */
    REQUEST_COMMIT,
    /** The same for BEGIN, with which a client also restarts a failed transaction. */
    REQUEST_COMMIT_FOR_BEGIN,
    FINISH_COMMIT,
    /** The commit has ended with an error outside SQLSTATE class 40. */
    ABANDON_COMMIT,
    ROLLBACK,
    RESET,
    SAVEPOINT,
    ROLLBACK_TO_SAVEPOINT,
    RELEASE_SAVEPOINT,
    /** The driver has probably discarded the last error. */
    DISCARD_ERROR
  }

  /** A transaction opens, by a statement or because autocommit is off. */
  record Begin(TransactionPhase.Mode mode) implements TransactionEvent {}

  /** The shards have ended the open transaction. {@code cause} can be of any SQLSTATE class. */
  record SessionLoss(DatabaseException cause) implements TransactionEvent {}

  /**
   * A command ends with {@code error}.
   *
   * @param opensReadWrite whether a statement on rows would open a read-write transaction
   */
  record Failure(DatabaseException error, StatementClass statement, boolean opensReadWrite)
      implements TransactionEvent {}
}
