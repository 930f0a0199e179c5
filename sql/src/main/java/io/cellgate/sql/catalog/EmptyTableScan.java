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
import org.jspecify.annotations.Nullable;

/** Finds whether a table has no committed row. */
public final class EmptyTableScan {
  private EmptyTableScan() {}

  /** Reads replicas at or above {@code minPosition}, which includes {@code catalog}. */
  public static void start(
      Cluster cluster,
      Catalog catalog,
      long tableId,
      long minPosition,
      Callback<Boolean> callback) {
    boolean[] hasRow = {false};
    TableScans.scanAllShards(
        cluster,
        CatalogPrograms.Kind.FIND_ROW,
        requireNonNull(catalog.findTableById(tableId)),
        minPosition,
        page -> hasRow[0] |= page.readBoolean(),
        Callback.of(_ -> callback.onSuccess(!hasRow[0]), callback::onFailure));
  }

  /** The shard program. It outputs whether the page has a row. */
  static byte @Nullable [] scanPage(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    CatalogTable table = CatalogTable.readFrom(new ByteReader(arguments));
    table.getGuard().require(view);
    KeyRange range =
        KeyRange.ofPrefix(Keys.getIndexPrefix(table.definition().id(), IndexDefinition.PRIMARY_ID));
    try (Cursor cursor =
        view.scan(continuation == null ? range : new KeyRange(continuation, range.end()), false)) {
      cursor.stopAtTombstones();
      for (int cost = 0; cursor.advance(); cost += Cursor.TOMBSTONE_COST) {
        if (!cursor.isTombstone() || cost >= ShardProgram.MAX_KEYS_PER_PAGE) {
          output.writeBoolean(!cursor.isTombstone());
          return cursor.isTombstone() ? cursor.getKey() : null;
        }
      }
    }
    output.writeBoolean(false);
    return null;
  }
}
