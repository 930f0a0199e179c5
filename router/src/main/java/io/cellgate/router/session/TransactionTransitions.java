package io.cellgate.router.session;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.router.session.TransactionEvent.Begin;
import io.cellgate.router.session.TransactionEvent.Failure;
import io.cellgate.router.session.TransactionEvent.SessionLoss;
import io.cellgate.router.session.TransactionEvent.Step;
import io.cellgate.router.session.TransactionPhase.Active;
import io.cellgate.router.session.TransactionPhase.CommitRefused;
import io.cellgate.router.session.TransactionPhase.Committed;
import io.cellgate.router.session.TransactionPhase.Failed;
import io.cellgate.router.session.TransactionPhase.Idle;
import io.cellgate.router.session.TransactionPhase.Mode;
import io.cellgate.router.session.TransactionPhase.Stage;

/**
 * The state machine of a connection's transaction, as pure functions. Drivers assume what MySQL
 * does: only a write or a locking read rolls back, and only with error 1213. They discard errors
 * elsewhere, and queue statements, so nothing commits until the client ends a failed transaction.
 */
final class TransactionTransitions {
  private TransactionTransitions() {}

  /** Returns whether the statement must fail with {@link TransactionErrors#createRefusal}. */
  static boolean isRefused(TransactionPhase phase, TransactionEvent event, boolean isAutocommit) {
    if (phase instanceof Active active) {
      return active.earlierRollback() != null
          && (event == Step.REQUEST_COMMIT
              || (event == Step.REQUEST_COMMIT_FOR_BEGIN && active.hasWrites()));
    }
    if (!(phase instanceof Failed failed && event instanceof Step step)) {
      return false;
    }
    Stage stage = failed.stage();
    boolean isAssumedOpen = failed.isUnreported() || stage == Stage.RESUMED;
    return switch (step) {
      // The result of a read can make the client queue a write behind its ROLLBACK. With autocommit
      // off, the read opens a transaction that cannot commit.
      case READ ->
          isAssumedOpen
              || stage == Stage.AFTER_COMMIT
              || (isAutocommit && stage != Stage.READ_ONLY);
      case WRITE -> true;
      case REQUEST_COMMIT -> stage != Stage.READ_ONLY;
      case REQUEST_COMMIT_FOR_BEGIN -> isAssumedOpen;
      case ROLLBACK_TO_SAVEPOINT, RELEASE_SAVEPOINT -> isAutocommit && failed.isUnreported();
      // TypeORM answers an error with ROLLBACK, and then commits each later nested transaction.
      case SAVEPOINT -> false;
      case START_STATEMENT,
          REPORT_SUCCESS,
          FINISH_COMMIT,
          ABANDON_COMMIT,
          ROLLBACK,
          RESET,
          DISCARD_ERROR ->
          false;
    };
  }

  /** Returns the next phase. It also applies to an event that {@link #isRefused}. */
  static TransactionPhase applyEvent(
      TransactionPhase phase, TransactionEvent event, boolean isAutocommit) {
    // Each statement has three such steps, and pattern switches on constants are slow.
    if (phase instanceof Idle && event instanceof Step) {
      return phase;
    }
    if (phase instanceof Active
        && (event == Step.START_STATEMENT || event == Step.READ || event == Step.REPORT_SUCCESS)) {
      return phase;
    }
    return switch (phase) {
      case Active active -> applyToActive(active, event, isAutocommit);
      case Failed failed -> applyToFailed(failed, event, isAutocommit);
      case Idle _, Committed _, CommitRefused _ ->
          applyWithoutTransaction(phase, event, isAutocommit);
    };
  }

  /** Drivers take the code 1213 for a rollback whatever its SQLSTATE is, so it always is one. */
  static boolean causesRollback(Failure failure) {
    return failure.error().isRollback()
        && (failure.statement() != StatementClass.AUXILIARY
            || failure.error().hasCode(ClusterError.CONFLICT));
  }

  /** Returns whether the statement of {@code failure} belongs to a read-write transaction. */
  static boolean isInReadWriteTransaction(TransactionPhase phase, Failure failure) {
    if (phase instanceof Active active) {
      return active.isReadWrite();
    }
    return phase.hasStage(Stage.UNREPORTED)
        || (failure.opensReadWrite()
            && (failure.statement() == StatementClass.ROWS
                || failure.statement() == StatementClass.UNKNOWN));
  }

  private static TransactionPhase applyWithoutTransaction(
      TransactionPhase phase, TransactionEvent event, boolean isAutocommit) {
    return switch (event) {
      case Begin(Mode mode) -> new Active(mode, false, null);
      case Failure failure when isAutocommit && failure.statement().opensTransaction() ->
          failBegin(
              phase instanceof Committed
                  ? TransactionErrors.createFailedAfterCommitError(failure.error())
                  : failure.error());
      case Failure failure
          when causesRollback(failure) && isInReadWriteTransaction(phase, failure) ->
          new Failed(Stage.REPORTED, failure.error(), 0);
      case Step.DISCARD_ERROR ->
          phase instanceof CommitRefused(DatabaseException cause)
              ? new Failed(Stage.UNREPORTED, cause, 0)
              : phase;
      case Step.FINISH_COMMIT -> phase;
      case Step _, Failure _, SessionLoss _ -> Idle.INSTANCE;
    };
  }

  /** The statements that follow would otherwise run under autocommit. */
  private static Failed failBegin(DatabaseException error) {
    boolean mayHaveCommitted =
        error.hasCode(ClusterError.FAILED_AFTER_COMMIT)
            || error.hasCode(ClusterError.OUTCOME_UNKNOWN);
    return new Failed(mayHaveCommitted ? Stage.AFTER_COMMIT : Stage.REPORTED, error, 0);
  }

  private static TransactionPhase applyToActive(
      Active active, TransactionEvent event, boolean isAutocommit) {
    return switch (event) {
      case Begin(Mode mode) -> new Active(mode, active.hasWrites(), active.earlierRollback());
      case Step.WRITE -> new Active(active.mode(), true, active.earlierRollback());
      case Step.REQUEST_COMMIT_FOR_BEGIN ->
          active.hasWrites() ? active : new Active(active.mode(), false, null);
      // The client now takes the writes before its savepoint for uncommitted, not for lost.
      case Step.ROLLBACK_TO_SAVEPOINT ->
          active.earlierRollback() == null
              ? active
              : new Failed(Stage.RESUMED, active.earlierRollback(), 0);
      case Step.FINISH_COMMIT -> active.hasWrites() ? new Committed() : Idle.INSTANCE;
      case Step.ABANDON_COMMIT, Step.ROLLBACK, Step.RESET -> Idle.INSTANCE;
      case SessionLoss(DatabaseException cause) ->
          new Failed(
              active.isReadWrite() ? Stage.UNREPORTED : Stage.READ_ONLY_UNREPORTED, cause, 0);
      case Failure failure when causesRollback(failure) -> {
        Stage stage = active.isReadWrite() ? Stage.REPORTED : Stage.READ_ONLY;
        yield reportRollback(new Failed(stage, failure.error(), 0), failure, true, isAutocommit);
      }
      case Step _, Failure _ -> active;
    };
  }

  private static TransactionPhase applyToFailed(
      Failed failed, TransactionEvent event, boolean isAutocommit) {
    Stage stage = failed.stage();
    long savepointCount = failed.openSavepointCount();
    return switch (event) {
      case Begin(Mode mode) ->
          new Active(
              mode,
              false,
              stage == Stage.READ_ONLY && mode != Mode.READ_WRITE ? null : failed.cause());
      case Step.REQUEST_COMMIT ->
          switch (stage) {
            case READ_ONLY -> Idle.INSTANCE;
            case RESUMED -> failed.withStage(Stage.REPORTED);
            case UNREPORTED, READ_ONLY_UNREPORTED, REPORTED, AFTER_COMMIT, NESTED_PENDING -> failed;
          };
      case Step.REQUEST_COMMIT_FOR_BEGIN ->
          switch (stage) {
            case UNREPORTED, READ_ONLY_UNREPORTED -> failed;
            case RESUMED -> failed.withStage(Stage.REPORTED);
            // If this BEGIN fails too, its error must not invite a retry of what has committed.
            case AFTER_COMMIT ->
                TransactionErrors.hasCommitted(failed) ? new Committed() : Idle.INSTANCE;
            case REPORTED, READ_ONLY, NESTED_PENDING -> Idle.INSTANCE;
          };
      case Step.ROLLBACK ->
          isAutocommit && savepointCount > 0
              ? failed.withStage(Stage.NESTED_PENDING)
              : Idle.INSTANCE;
      case Step.RESET -> Idle.INSTANCE;
      case Step.SAVEPOINT -> new Failed(stage, failed.cause(), savepointCount + 1);
      case Step.ROLLBACK_TO_SAVEPOINT ->
          acceptsAnySavepoint(failed, isAutocommit)
              ? new Failed(
                  stage == Stage.REPORTED ? Stage.RESUMED : stage,
                  failed.cause(),
                  Math.max(0, savepointCount - 1))
              : failed;
      case Step.DISCARD_ERROR ->
          switch (stage) {
            case REPORTED -> failed.withStage(Stage.UNREPORTED);
            case READ_ONLY -> failed.withStage(Stage.READ_ONLY_UNREPORTED);
            case UNREPORTED, READ_ONLY_UNREPORTED, RESUMED, AFTER_COMMIT, NESTED_PENDING -> failed;
          };
      case Failure failure -> failAgain(failed, failure, isAutocommit);
      case Step _, SessionLoss _ -> failed;
    };
  }

  /**
   * Returns whether ROLLBACK TO succeeds although the rollback has removed all savepoints. After
   * 1305, TypeORM would pool the connection without ROLLBACK, and its writes would stay refused.
   * Django, which turns autocommit off, would discard any error, and silently replace its COMMIT
   * with ROLLBACK.
   */
  static boolean acceptsAnySavepoint(TransactionPhase phase, boolean isAutocommit) {
    if (!isAutocommit) {
      return phase instanceof Failed
          || (phase instanceof Active active && active.earlierRollback() != null);
    }
    return phase.hasStage(Stage.REPORTED)
        || phase.hasStage(Stage.RESUMED)
        || phase.hasStage(Stage.AFTER_COMMIT)
        || phase.hasStage(Stage.READ_ONLY);
  }

  private static TransactionPhase failAgain(Failed failed, Failure failure, boolean isAutocommit) {
    if (failed.hasStage(Stage.READ_ONLY) && failure.statement().opensTransaction()) {
      return failed.withStage(Stage.REPORTED);
    }
    if (!causesRollback(failure)) {
      return failed;
    }
    return switch (failed.stage()) {
      case AFTER_COMMIT -> failed;
      case NESTED_PENDING -> isAutocommit ? failed : reportRollback(failed, failure, false, false);
      case UNREPORTED, READ_ONLY_UNREPORTED, READ_ONLY -> {
        Stage stage = isInReadWriteTransaction(failed, failure) ? Stage.REPORTED : Stage.READ_ONLY;
        yield failed.isUnreported() && failure.statement() == StatementClass.SAVEPOINT_CLEANUP
            ? failed
            : reportRollback(failed.withStage(stage), failure, failed.isUnreported(), isAutocommit);
      }
      case REPORTED, RESUMED -> reportRollback(failed, failure, false, isAutocommit);
    };
  }

  /** Returns {@code reported}, unless the statement ends the transaction or its error is unseen. */
  private static TransactionPhase reportRollback(
      Failed reported, Failure failure, boolean wasOpen, boolean isAutocommit) {
    return switch (failure.statement()) {
      case COMMIT -> new CommitRefused(reported.cause());
      case COMMIT_AND_CHAIN -> isAutocommit ? reported : new CommitRefused(reported.cause());
      case AUXILIARY, UNKNOWN -> wasOpen ? reported.withStage(Stage.UNREPORTED) : reported;
      case BEGIN ->
          reported.hasStage(Stage.READ_ONLY) ? reported.withStage(Stage.REPORTED) : reported;
      case ROWS, SAVEPOINT_CLEANUP, OTHER -> reported;
    };
  }
}
