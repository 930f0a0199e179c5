package io.cellgate.router.session;

import io.cellgate.core.error.DatabaseException;
import org.jspecify.annotations.Nullable;

/**
 * The state of one connection's transaction. Only {@link TransactionTransitions} changes it. See
 * journal/transaction-phases.md.
 */
sealed interface TransactionPhase {
  /** Where an open transaction runs. */
  enum Mode {
    READ_WRITE,
    READ_ONLY,
    LONG_SNAPSHOT
  }

  /** What the client may assume about a transaction that has failed. */
  enum Stage {
    /** It is open, because the client has not seen the error. BEGIN is refused once. */
    UNREPORTED,
    /** As {@link #UNREPORTED}, for a read-only transaction. {@link #READ_ONLY} follows it. */
    READ_ONLY_UNREPORTED,
    /** It has failed, but more of its statements can be queued. */
    REPORTED,
    /** As {@link #REPORTED}, for a read-only transaction. Only writes are refused. */
    READ_ONLY,
    /** It is open, because ROLLBACK TO was answered with OK. BEGIN is refused once. */
    RESUMED,
    /** It did not begin, and the one before it has or may have committed. */
    AFTER_COMMIT,
    /** It has ended with ROLLBACK, but a nested transaction of it is still running. */
    NESTED_PENDING
  }

  /** No transaction is open. */
  enum Idle implements TransactionPhase {
    INSTANCE
  }

  /** The running statement has committed writes, and the client does not know that yet. */
  record Committed() implements TransactionPhase {}

  /** As {@link Idle}, but the driver can still discard the error of the previous statement. */
  record CommitRefused(DatabaseException cause) implements TransactionPhase {}

  /**
   * A transaction is open. No other phase holds locks or a snapshot between statements.
   *
   * @param earlierRollback if not null, this may be the remainder of the transaction that this
   *     error has ended, and cannot commit
   */
  record Active(Mode mode, boolean hasWrites, @Nullable DatabaseException earlierRollback)
      implements TransactionPhase {
    /** Returns whether this is a read-write transaction, or may be the remainder of one. */
    boolean isReadWrite() {
      return mode == Mode.READ_WRITE || earlierRollback != null;
    }
  }

  /**
   * The client's transaction was rolled back or did not begin, and can have more statements.
   *
   * @param openSavepointCount the SAVEPOINT statements since then that no ROLLBACK TO has matched
   */
  record Failed(Stage stage, DatabaseException cause, long openSavepointCount)
      implements TransactionPhase {
    Failed withStage(Stage newStage) {
      return new Failed(newStage, cause, openSavepointCount);
    }
  }

  /**
   * Returns whether the transaction is open, or the client has had no error that says otherwise.
   */
  default boolean isOpen() {
    return this instanceof Active || isUnreported();
  }

  default boolean isUnreported() {
    return hasStage(Stage.UNREPORTED) || hasStage(Stage.READ_ONLY_UNREPORTED);
  }

  default boolean hasMode(Mode expected) {
    return this instanceof Active active && active.mode == expected;
  }

  default boolean hasStage(Stage expected) {
    return this instanceof Failed failed && failed.stage == expected;
  }
}
