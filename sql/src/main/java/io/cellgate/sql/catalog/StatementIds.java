package io.cellgate.sql.catalog;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.SqlType;
import java.util.List;

/** The AUTO_INCREMENT values that one attempt of a statement generates or gives explicitly. */
public final class StatementIds {
  private static final String REFUSAL_PREFIX = "The generated AUTO_INCREMENT value ";

  private final Cluster cluster;
  private final EventLoop loop;
  private final CatalogTable table;
  private final IdSequence sequence;
  private long checkPosition = IdCounter.NO_RANGE_USED;

  /** Whether this statement must read the counter, while others go on using the range. */
  boolean needsCounterRead;

  StatementIds(Cluster cluster, EventLoop loop, CatalogTable table, IdSequence sequence) {
    this.cluster = cluster;
    this.loop = loop;
    this.table = table;
    this.sequence = sequence;
  }

  public static DatabaseException createExhaustedError(TableDefinition table) {
    SqlType type = table.getColumnType(table.findAutoIncrementColumn());

    return SqlError.AUTO_INCREMENT_EXHAUSTED.toException(
        "The AUTO_INCREMENT values of table '"
            + table.name()
            + "' are exhausted"
            + (type.equals(SqlType.UNSIGNED_BIGINT) ? "; generated values end at 2^63 - 1" : ""));
  }

  /**
   * Returns whether {@code id} is in the last ninth of the column's range. Skipping past such a
   * value that no row has could exhaust the column, which is worse than a wait for its lock.
   */
  public static boolean isNearColumnMaximum(TableDefinition table, long id) {
    long margin = id / 8;
    return id > 0
        && (id > Long.MAX_VALUE - margin
            || !Numbers.isInRange(
                table.getColumnType(table.findAutoIncrementColumn()), id + margin));
  }

  /** Returns the error with which a shard refuses the generated value {@code id}. */
  public static DatabaseException createRefusal(long id) {
    return SqlError.AUTO_INCREMENT_CONFLICT.toException(
        REFUSAL_PREFIX + id + " was already inserted explicitly; retry the statement");
  }

  /** Returns whether new values can cure {@code error}. MySQL's own error of that code is final. */
  public static boolean isRefusal(DatabaseException error) {
    return error.hasCode(SqlError.AUTO_INCREMENT_CONFLICT)
        && (error.getMessage().startsWith(REFUSAL_PREFIX)
            || IdCounter.isUncheckedRangeError(error));
  }

  /** Returns the first of {@code count} consecutive values. Later ones can exceed the column. */
  public void allocate(int count, Callback<Long> callback) {
    sequence.serve(createRequest(count, List.of(), callback));
  }

  /**
   * Keeps all routers from generating any of the positive {@code ids}, and makes this router's
   * later values exceed them. A row with such a value may commit only after this.
   */
  public void claim(List<Long> ids, Callback<Long> callback) {
    sequence.serve(createRequest(0, ids, callback));
  }

  /** Like {@link #claim}, for values that the shards have already written. */
  public void claimWrittenIds(List<Long> ids, Callback<Long> callback) {
    // Without a range, no shard has compared the range's age with its own start.
    needsCounterRead = checkPosition == IdCounter.NO_RANGE_USED;
    claim(ids, callback);
  }

  /** Like {@link #claim}, but does nothing and returns false if that needs a round trip. */
  public boolean tryClaim(List<Long> ids) {
    return sequence.tryClaim(createRequest(0, ids, Callback.of(_ -> {}, _ -> {})));
  }

  /**
   * Returns a value above which this statement owns all values up to its last allocated one,
   * including those that its explicit values made the router skip.
   */
  public long getHighestUsedByOthers() {
    return sequence.getHighestUsedByOthers(this);
  }

  /** Lets this router generate again the values above {@code highestUsed}, which no row got. */
  public void release(long highestUsed) {
    sequence.releaseValues(this, highestUsed);
  }

  /**
   * Notes that a shard refused a generated value from {@code firstId} on. No value is released,
   * since the transaction keeps the locks of the rows that were accepted.
   */
  public void reportRefusal(long firstId) {
    sequence.invalidate(firstId);
  }

  /** Like {@link #reportRefusal}, for a refusal by {@link IdCounter#requireCheckedRange}. */
  public void reportUncheckedRange() {
    sequence.invalidateCheck(checkPosition);
  }

  /** Returns the position of the oldest read of the counter on which the statement relies. */
  public long getCheckPosition() {
    return checkPosition;
  }

  void recordCheckPosition(long position) {
    checkPosition = Math.min(checkPosition, position);
  }

  private IdSequence.Request createRequest(int count, List<Long> ids, Callback<Long> callback) {
    return new IdSequence.Request(this, cluster, loop, table, count, ids, callback);
  }
}
