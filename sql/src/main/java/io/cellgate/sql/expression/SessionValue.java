package io.cellgate.sql.expression;

import io.cellgate.sql.type.SqlType;

/** Function results that come from the connection, and are fixed for one statement. */
public enum SessionValue {
  /** The statement's start, in UTC, as a whole number of microseconds. */
  NOW,
  LAST_INSERT_ID,
  ROW_COUNT,
  FOUND_ROWS,
  DATABASE,
  USER,
  VERSION,
  CONNECTION_ID,
  GROUP_CONCAT_MAX_LEN,
  CTE_MAX_RECURSION_DEPTH,

  /** {@code @@position_token}, which follows most writes and so needs a cacheable plan. */
  POSITION_TOKEN,

  /** {@code @@transaction_read_only}, which Connector/J reads before each write. */
  TRANSACTION_READ_ONLY;

  public SqlType getType() {
    return switch (this) {
      case NOW -> Coercions.PRECISE_DATETIME;
      case LAST_INSERT_ID, CONNECTION_ID -> SqlType.UNSIGNED_BIGINT;
      case ROW_COUNT,
          FOUND_ROWS,
          GROUP_CONCAT_MAX_LEN,
          CTE_MAX_RECURSION_DEPTH,
          TRANSACTION_READ_ONLY ->
          SqlType.BIGINT;
      case DATABASE, USER, VERSION, POSITION_TOKEN -> SqlType.STRING;
    };
  }
}
