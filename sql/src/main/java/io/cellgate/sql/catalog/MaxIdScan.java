package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.OrphanedEntries;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Numbers;
import org.jspecify.annotations.Nullable;

/** Finds the highest AUTO_INCREMENT value that any row of a table has, or 0. */
final class MaxIdScan {
  private MaxIdScan() {}

  /** Reads replicas at or above {@code minPosition}. */
  static void start(
      Cluster cluster, CatalogTable table, long minPosition, Callback<Long> callback) {
    long[] maximum = {0};
    TableScans.scanAllShards(
        cluster,
        CatalogPrograms.Kind.SCAN_MAX_ID,
        table,
        minPosition,
        page -> maximum[0] = Math.max(maximum[0], page.readLong()),
        Callback.of(_ -> callback.onSuccess(maximum[0]), callback::onFailure));
  }

  /** The shard program. It reads one row if an index starts with the column, and else all. */
  static byte @Nullable [] scanPage(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    CatalogTable catalogTable = CatalogTable.readFrom(new ByteReader(arguments));
    catalogTable.getGuard().require(view);
    TableDefinition table = catalogTable.definition();
    int column = table.findAutoIncrementColumn();
    IndexDefinition index =
        table.indexes().stream()
            .filter(candidate -> candidate.readable() && candidate.columns().getFirst() == column)
            .findFirst()
            .orElse(table.getPrimaryKey());
    boolean isSorted = index.columns().getFirst() == column;
    KeyRange range = KeyRange.ofPrefix(Keys.getIndexPrefix(table.id(), index.id()));
    boolean mayHaveOrphans = OrphanedEntries.canOccurIn(table, index);
    StoredRow row = new StoredRow(table);
    long maximum = 0;
    byte[] nextEnd = null;
    try (Cursor cursor =
        view.scan(continuation == null ? range : new KeyRange(range.start(), continuation), true)) {
      cursor.stopAtTombstones();
      for (int cost = 0; nextEnd == null && cursor.advance(); ) {
        if (cursor.isTombstone()) {
          cost += Cursor.TOMBSTONE_COST;
        } else if (mayHaveOrphans && OrphanedEntries.isOrphaned(table, index, cursor.getKey())) {
          cost++;
        } else {
          byte[] rowBytes =
              index.isPrimary() ? cursor.getValue() : requireNonNull(view.get(cursor.getValue()));
          cost += 1 + rowBytes.length / Cursor.VALUE_BYTES_PER_COST;
          row.reset(rowBytes);
          if (row.getValue(column) instanceof Number id) {
            maximum = Math.max(maximum, Numbers.toSaturatedLong(id));
            if (isSorted) {
              break;
            }
          }
        }
        nextEnd = cost >= ShardProgram.MAX_KEYS_PER_PAGE ? cursor.getKey() : null;
      }
    }
    output.writeLong(maximum);
    return nextEnd;
  }
}
