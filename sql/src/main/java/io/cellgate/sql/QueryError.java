package io.cellgate.sql;

import io.cellgate.core.error.ErrorCode;

/** Errors of grouping and of functions, with the numbers and SQLSTATEs that MySQL uses. */
public enum QueryError implements ErrorCode {
  COLUMN_NOT_GROUPED(1055, "42000"),
  UNKNOWN_ERROR(1105, "HY000"),
  COLUMN_WITHOUT_GROUP_BY(1140, "42000"),
  INCORRECT_FUNCTION_ARGUMENT(1411, "HY000"),
  DATETIME_OVERFLOW(1441, "22008"),
  AGGREGATE_ONLY_IN_ORDER_BY(3029, "HY000"),
  ORDER_NOT_IN_DISTINCT(3065, "HY000"),
  INVALID_JSON_ARGUMENT(3141, "22032");

  private final int code;
  private final String sqlState;

  QueryError(int code, String sqlState) {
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
