package io.cellgate.workload.client;

import java.sql.SQLException;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Classifies errors by the codes that cellgate documents. */
public final class SqlErrors {
  private static final Set<Integer> REFUSAL_CODES = Set.of(1205, 1213, 9001, 9002, 9003);
  private static final int OVERLOAD_CODE = 9002;
  private static final int OUTCOME_UNKNOWN_CODE = 9004;
  private static final int DUPLICATE_KEY_CODE = 1062;
  private static final int LOCK_WAIT_TIMEOUT_CODE = 1205;
  private static final int CONFLICT_CODE = 1213;
  private static final Pattern ROLLBACK_CAUSE =
      Pattern.compile("Transaction was rolled back by error (\\d{4}):");

  private SqlErrors() {}

  /** Returns the code of {@code error}, or that of the refusal which it reports as error 1213. */
  public static int getCauseCode(SQLException error) {
    Matcher cause = ROLLBACK_CAUSE.matcher(String.valueOf(error.getMessage()));
    return error.getErrorCode() == CONFLICT_CODE && cause.find()
        ? Integer.parseInt(cause.group(1))
        : error.getErrorCode();
  }

  /** Returns whether the server declined the statement, which then had no effect. */
  public static boolean isRefusal(SQLException error) {
    return REFUSAL_CODES.contains(error.getErrorCode());
  }

  /** Returns whether a future's {@code failure} is error 9002, or a rollback that it caused. */
  public static boolean isOverload(Throwable failure) {
    return unwrapFailure(failure) instanceof SQLException error
        && getCauseCode(error) == OVERLOAD_CODE;
  }

  /** Returns whether the transaction has ended. Connector/J gives 1205 the same SQLSTATE. */
  public static boolean isRollback(SQLException error) {
    return String.valueOf(error.getSQLState()).startsWith("40")
        && error.getErrorCode() != LOCK_WAIT_TIMEOUT_CODE;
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
