package io.cellgate.core.error;

import java.util.Arrays;

/**
 * Errors of the transaction and cut layers. The session rolls back the whole transaction before a
 * client receives one of SQLSTATE class 40.
 */
public enum ClusterError implements ErrorCode {
  INTERNAL(1105, "HY000"),
  TRANSACTION_TOO_LARGE(1197, "HY000"),
  LOCK_WAIT_TIMEOUT(1205, "HY000"),
  /** A write conflict, a deadlock or lost locks. The whole transaction was rolled back. */
  CONFLICT(1213, "40001"),
  UNSUPPORTED(1235, "42000"),
  INTERRUPTED(1317, "70100"),
  /** A {@link io.cellgate.core.shard.ShardView#requireValue} guard failed. */
  SCHEMA_CHANGED(1412, "HY000"),
  READ_ONLY_TRANSACTION(1792, "25006"),
  UNKNOWN_LOCKED_TABLE(3568, "HY000"),
  TABLE_LOCKED_TWICE(3569, "HY000"),
  LOCK_NOWAIT(3572, "HY000"),
  NOT_FRESH(9001, "40001"),
  OVERLOADED(9002, "40001"),
  NO_PRIMARY(9003, "40001"),
  /** Not 40003 or 08007: drivers and pools take both classes for a rollback, and may retry. */
  OUTCOME_UNKNOWN(9004, "HY000"),
  INVALID_TOKEN(9005, "HY000"),
  /** A retained snapshot expired, was released or exceeds its disk budget. */
  SNAPSHOT_UNAVAILABLE(9006, "HY000"),
  /** A statement was refused after it had implicitly committed the open transaction. */
  FAILED_AFTER_COMMIT(9007, "HY000");

  private final int code;
  private final String sqlState;

  ClusterError(int code, String sqlState) {
    this.code = code;
    this.sqlState = sqlState;
  }

  /**
   * Returns false for an error such as an overflow, which is a result of the rows that were read.
   */
  public static boolean isClusterError(DatabaseException error) {
    return Arrays.stream(values()).anyMatch(error::hasCode);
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
