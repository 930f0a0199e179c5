package io.cellgate.sql.plan;

import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.program.GuardedTable;
import java.util.List;

/**
 * How to run every statement of one shape and parameter types. Immutable and thread-safe.
 *
 * @param columns empty unless the statement returns rows
 * @param cacheable false if the plan holds the value of a variable
 * @param isVolatile whether it calls RAND or UUID, so that no result of it may be used again
 * @param tables the stored tables that the statement names
 * @param sessionValues the values that follow the statement's own parameters
 * @param keyPatterns the argument of {@link SafeUpdates#checkPatterns}
 */
public record Plan(
    List<ResultColumn> columns,
    Access access,
    boolean cacheable,
    boolean isVolatile,
    List<GuardedTable> tables,
    List<SessionValue> sessionValues,
    List<SafeUpdates.KeyPatterns> keyPatterns,
    Operation operation) {
  /** The kind of session that a plan runs on. */
  public enum Access {
    /** None. */
    ROUTER,
    /** Any session. */
    READ,
    /** A transaction, in which it locks rows. */
    LOCK,
    /** A transaction, in which it changes rows. */
    WRITE
  }

  public List<ResultColumn> getColumns() {
    return columns;
  }

  public Access getAccess() {
    return access;
  }

  public boolean isCacheable() {
    return cacheable;
  }

  /**
   * Returns whether an execution on replicas, with {@code parameterCount} short parameters, only
   * copies values. It then raises no warning, and needs no {@code ValueBudget}.
   */
  public boolean copiesValues(int parameterCount, int shardCount) {
    if (operation instanceof Operation.Query query) {
      return parameterCount == 0 && query.selectsShortValues();
    }
    return access == Access.READ
        && operation instanceof Operation.KeyRead read
        && read.keys() != null
        && read.keys().hasOnlyPlainValues()
        && (read.limit() == null || KeyTemplate.isPlainValue(read.limit()))
        && !(read instanceof Operation.KeyListRead list && !list.isCheaperThanScan(shardCount));
  }
}
