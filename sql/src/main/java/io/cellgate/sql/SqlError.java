package io.cellgate.sql;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.error.ErrorCode;

/** Errors of the SQL layer, with the numbers and SQLSTATEs that MySQL uses. */
public enum SqlError implements ErrorCode {
  DATABASE_EXISTS(1007, "HY000"),
  DROP_UNKNOWN_DATABASE(1008, "HY000"),
  NO_DATABASE_SELECTED(1046, "3D000"),
  NULL_NOT_ALLOWED(1048, "23000"),
  UNKNOWN_DATABASE(1049, "42000"),
  TABLE_EXISTS(1050, "42S01"),
  DROP_UNKNOWN_TABLE(1051, "42S02"),
  AMBIGUOUS_COLUMN(1052, "23000"),
  UNKNOWN_COLUMN(1054, "42S22"),
  INVALID_GROUP_KEY(1056, "42000"),
  DUPLICATE_COLUMN(1060, "42S21"),
  DUPLICATE_INDEX(1061, "42000"),
  DUPLICATE_KEY(1062, "23000"),
  INVALID_COLUMN_SPECIFIER(1063, "42000"),
  SYNTAX(1064, "42000"),
  DUPLICATE_ALIAS(1066, "42000"),
  INVALID_DEFAULT(1067, "42000"),
  COLUMN_TOO_LONG(1074, "42000"),
  NO_TABLES_USED(1096, "HY000"),
  COLUMN_SPECIFIED_TWICE(1110, "42000"),
  INVALID_AGGREGATE_USE(1111, "HY000"),
  UNKNOWN_CHARACTER_SET(1115, "42000"),
  TOO_MANY_TABLES(1116, "HY000"),
  TOO_MANY_COLUMNS(1117, "HY000"),
  VALUE_COUNT_MISMATCH(1136, "21S01"),
  UNKNOWN_TABLE(1146, "42S02"),
  UNKNOWN_INDEX(1176, "42000"),
  WRONG_ARGUMENTS(1210, "HY000"),
  OPERAND_COLUMN_COUNT(1241, "21000"),
  COLUMN_OUT_OF_RANGE(1264, "22003"),
  DATA_TRUNCATED(1265, "01000"),
  COLLATION_MISMATCH(1267, "HY000"),
  UNKNOWN_COLLATION(1273, "HY000"),
  DUPLICATE_ENUM_VALUE(1291, "HY000"),
  TRUNCATED_VALUE(1292, "22007"),
  INVALID_CHARACTER_STRING(1300, "HY000"),
  RESULT_TOO_LONG(1301, "HY000"),
  NO_DEFAULT(1364, "HY000"),
  DIVISION_BY_ZERO(1365, "22012"),
  INCORRECT_VALUE(1366, "HY000"),
  DATA_TOO_LONG(1406, "22001"),
  SCALE_TOO_LARGE(1425, "42000"),
  PRECISION_TOO_LARGE(1426, "42000"),
  SCALE_ABOVE_PRECISION(1427, "42000"),
  DATETIME_OVERFLOW(1441, "22008"),
  INCORRECT_TEMPORAL_VALUE(1525, "HY000"),
  WRONG_ARGUMENT_COUNT(1582, "42000"),
  RESULT_OUT_OF_RANGE(1690, "22003"),
  INVALID_JSON(3140, "22032"),
  INVALID_JSON_PATH(3143, "42000"),
  QUERY_MEMORY_EXCEEDED(3170, "HY000");

  private final int code;
  private final String sqlState;

  SqlError(int code, String sqlState) {
    this.code = code;
    this.sqlState = sqlState;
  }

  /** Returns error 1235 for {@code feature}, a noun phrase such as "subqueries". */
  public static DatabaseException unsupported(String feature) {
    return ClusterError.UNSUPPORTED.toException("cellgate does not support " + feature);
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
