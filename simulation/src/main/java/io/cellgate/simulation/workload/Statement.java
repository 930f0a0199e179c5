package io.cellgate.simulation.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The operations of one batch, by shard.
 *
 * @param delayNanos the client's idle time before the statement
 * @param pageSize the rows per page
 * @param rolledBack whether the client then rolls back to the savepoint before the statement
 */
public record Statement(
    Map<Integer, List<Operation>> operations, long delayNanos, int pageSize, boolean rolledBack) {
  public static final int MAX_ROWS_PER_SHARD = 18;
  static final Operation FULL_SCAN = new Operation(Operation.Kind.SCAN, 0, MAX_ROWS_PER_SHARD);

  /** Returns a statement that runs {@code kind} on each of {@code rows}. */
  public static Statement create(Operation.Kind kind, Row... rows) {
    Map<Integer, List<Operation>> operations = new TreeMap<>();
    for (Row row : rows) {
      operations
          .computeIfAbsent(row.shard(), _ -> new ArrayList<>())
          .add(new Operation(kind, row.key()));
    }
    return new Statement(operations, 0, Integer.MAX_VALUE, false);
  }

  /** Returns a statement that reads every row of the cluster. */
  public static Statement createFullScan(int shardCount) {
    Map<Integer, List<Operation>> operations = new TreeMap<>();
    for (int shard = 0; shard < shardCount; shard++) {
      operations.put(shard, List.of(FULL_SCAN));
    }
    return new Statement(operations, 0, Integer.MAX_VALUE, false);
  }

  public Statement withDelay(long newDelayNanos) {
    return new Statement(operations, newDelayNanos, pageSize, rolledBack);
  }

  public Statement withPageSize(int newPageSize) {
    return new Statement(operations, delayNanos, newPageSize, rolledBack);
  }

  Statement withRollback() {
    return new Statement(operations, delayNanos, pageSize, true);
  }
}
