package io.cellgate.workload.protocol;

import java.sql.SQLException;

/** An error without a stack trace, since an overloaded cluster can refuse most requests. */
@SuppressWarnings("serial")
public final class StacklessSqlException extends SQLException {
  public StacklessSqlException(String message, String sqlState, int code) {
    super(message, sqlState, code);
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
