package io.cellgate.workload.client;

import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.CompletionException;

/** Classifies errors by the codes that cellgate documents. */
public final class SqlErrors {
  private static final Set<Integer> REFUSAL_CODES = Set.of(1205, 1213, 9001, 9002, 9003);
  private static final int OUTCOME_UNKNOWN_CODE = 9004;
  private static final int DUPLICATE_KEY_CODE = 1062;

  private SqlErrors() {}

  /** Returns whether the server declined the statement, which then had no effect. */
  public static boolean isRefusal(SQLException error) {
    return REFUSAL_CODES.contains(error.getErrorCode());
  }

  /** Returns the cause of a future's {@code failure}, which a dependent stage wraps. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  public static boolean isDuplicateKey(SQLException error) {
    return error.getErrorCode() == DUPLICATE_KEY_CODE;
  }

  /** Returns whether an idempotent request that failed with {@code error} may succeed later. */
  public static boolean isTransient(SQLException error) {
    String sqlState = error.getSQLState();
    return isRefusal(error)
        || error.getErrorCode() == OUTCOME_UNKNOWN_CODE
        || (sqlState != null && sqlState.startsWith("08"));
  }
}
