package io.cellgate.core.error;

/** A stable MySQL error number and SQLSTATE. Each layer lists its own in an enum. */
public interface ErrorCode {
  int getCode();

  String getSqlState();

  default DatabaseException toException(String message) {
    return new DatabaseException(this, message);
  }
}
