package io.cellgate.router.session;

import io.cellgate.core.error.ErrorCode;

/** Errors of session statements, with MySQL's numbers. */
enum SessionError implements ErrorCode {
  UNKNOWN_CONNECTION(1094, "HY000"),
  NOT_CONNECTION_OWNER(1095, "HY000"),
  COMMAND_DENIED(1142, "42000"),
  UNKNOWN_VARIABLE(1193, "HY000"),
  LIMIT_REACHED(1226, "42000"),
  RIGHTS_REQUIRED(1227, "42000"),
  WRONG_VARIABLE_VALUE(1231, "42000"),
  READ_ONLY_VARIABLE(1238, "HY000"),
  UNKNOWN_SAVEPOINT(1305, "42000"),
  TRANSACTION_IN_PROGRESS(1568, "25001"),
  STATEMENT_TIMEOUT(3024, "HY000");

  private final int code;
  private final String sqlState;

  SessionError(int code, String sqlState) {
    this.code = code;
    this.sqlState = sqlState;
  }

  @Override
  public int getCode() {
    return code;
  }

  @Override
  public String getSqlState() {
    return sqlState;
  }
}
