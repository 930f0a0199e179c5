package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.Callback;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.plan.Route;
import io.cellgate.sql.program.KeySpan;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.TextRows;
import io.cellgate.sql.type.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Locks the rows to update or delete and collects their primary keys, and then changes those rows
 * in that order.
 */
final class ModifyByKeysExecution extends WriteExecution implements RowSink {
  private final Operation.ModifyByKeys modify;
  private final Route route;

  /** The keys that are not yet in a request. */
  private final Map<Integer, List<KeySpan>> keysByShard = new TreeMap<>();

  /** By shard, the rank of the first of those keys, if they are consecutive in the statement. */
  private final Map<Integer, Long> firstRowNumbers = new HashMap<>();

  private long rowCount;
  private @Nullable QueryCursor cursor;

  ModifyByKeysExecution(
      Operation.ModifyByKeys modify, ExecutionContext context, Callback<StatementResult> callback) {
    super(modify.keyQuery().route().table(), context, callback);
    this.modify = modify;
    route = modify.keyQuery().route();
  }

  @Override
  boolean prepareRequests() {
    if (cursor == null) {
      cursor = new QueryCursor(modify.keyQuery(), this, false);
    }
    cursor.transferRows(this);
    if (!cursor.isFinished()) {
      return false;
    }
    keysByShard.forEach(this::addKeysRequest);
    return true;
  }

  @Override
  public void writeRow(byte[] buffer, int offset, int length) {
    ByteReader reader = new ByteReader(buffer, offset, length);
    @Nullable Object[] values = new Object[table.columns().size()];
    for (int column : table.getPrimaryKey().columns()) {
      values[column] = TextRows.readValue(reader, table.getColumnType(column));
    }
    int shard = route.getShard(values[table.shardKeyColumn()], context.getShardCount());
    List<KeySpan> keys = keysByShard.computeIfAbsent(shard, _ -> new ArrayList<>());
    rowCount++;
    if (keys.isEmpty()) {
      firstRowNumbers.put(shard, rowCount);
    } else if (firstRowNumbers.getOrDefault(shard, 0L) + keys.size() != rowCount) {
      firstRowNumbers.remove(shard);
    }
    keys.add(KeySpan.ofKey(Keys.encodeKey(table, table.getPrimaryKey(), Row.of(values))));
    if (keys.size() == getRowsPerPage(modify.encodedProgram(), table)) {
      addKeysRequest(shard, keys);
      keysByShard.remove(shard);
    }
  }

  @Override
  public boolean isFull() {
    return false;
  }

  private void addKeysRequest(int shard, List<KeySpan> keys) {
    addScanRequest(
        shard,
        modify.encodedProgram(),
        keys,
        Long.MAX_VALUE,
        firstRowNumbers.getOrDefault(shard, Warnings.UNKNOWN_ROW_NUMBER));
  }
}
