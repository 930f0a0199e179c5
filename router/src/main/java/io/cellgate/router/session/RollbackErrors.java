package io.cellgate.router.session;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.ShowStatement;
import io.cellgate.sql.ast.Statement;
import org.jspecify.annotations.Nullable;

/**
 * The forms in which a client receives an error of SQLSTATE class 40. Drivers assume what MySQL
 * does: only a statement of the application rolls a transaction back, and only with error 1213.
 */
final class RollbackErrors {
  private RollbackErrors() {}

  /**
   * Returns whether drivers and shells run {@code statement} on their own, and discard its error.
   * Null stands for a command such as PREPARE. None of these changes the open transaction.
   */
  static boolean isAuxiliary(@Nullable Statement statement) {
    return switch (statement) {
      case null -> true;
      case ShowStatement _,
          SessionStatement.ShowWarnings _,
          SessionStatement.ShowVariables _,
          SessionStatement.ShowStatus _,
          SessionStatement.ShowProcessList _,
          SessionStatement.ShowCut _,
          SessionStatement.Use _ ->
          true;
      default -> false;
    };
  }

  /** Returns {@code error} for a transaction that stays open. */
  static DatabaseException toStatementError(DatabaseException error) {
    return error.withSqlState("HY000");
  }

  /** Returns {@code error} as 1213, the only one of its class at which Connector/J ends a batch. */
  static DatabaseException toConflict(DatabaseException error) {
    return error.hasCode(ClusterError.CONFLICT)
        ? error
        : ClusterError.CONFLICT.toException(
            "Transaction was rolled back by error %d: %s"
                .formatted(error.getCode(), error.getMessage()));
  }

  static DatabaseException toFailureAfterCommit(DatabaseException error) {
    return ClusterError.FAILED_AFTER_COMMIT.toException(
        "The open transaction was committed, and then this statement failed (%d: %s)"
            .formatted(error.getCode(), error.getMessage()));
  }
}
