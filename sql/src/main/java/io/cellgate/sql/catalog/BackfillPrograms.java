package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The two shard programs of an {@link IndexBackfill}. Both are idempotent. */
final class BackfillPrograms {
  private BackfillPrograms() {}

  static ShardRequest createScanRequest(int shard, IndexBuild build, byte[] startKey) {
    return CatalogPrograms.Kind.SCAN_KEYS.createRequest(
        shard, startArguments(build).writeBytes(startKey).toByteArray());
  }

  static ShardRequest createWriteRequest(int shard, IndexBuild build, List<byte[]> primaryKeys) {
    return CatalogPrograms.Kind.WRITE_INDEX_ENTRIES.createRequest(
        shard, encodeKeys(startArguments(build), primaryKeys).toByteArray());
  }

  static List<byte[]> decodeKeys(byte[] output) {
    return new ByteReader(output).readList(ByteReader::readBytes);
  }

  /** Outputs one page of primary keys, which is empty at the end of the table. */
  static byte @Nullable [] scanKeys(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    TableDefinition table = readGuardedTable(view, IndexBuild.readFrom(reader));
    KeyRange rows = KeyRange.ofPrefix(Keys.getIndexPrefix(table.id(), IndexDefinition.PRIMARY_ID));
    List<byte[]> keys = new ArrayList<>();
    try (Cursor cursor = view.scan(new KeyRange(reader.readBytes(), rows.end()), false)) {
      // A tombstone is listed like a row that is deleted later, so the next page starts after it.
      cursor.stopAtTombstones();
      for (int cost = 0; cost < ShardProgram.MAX_KEYS_PER_PAGE && cursor.advance(); ) {
        keys.add(cursor.getKey());
        // The size of the listed rows also bounds the transactions that then read them.
        cost +=
            cursor.isTombstone()
                ? Cursor.TOMBSTONE_COST
                : 1 + cursor.getValue().length / Cursor.VALUE_BYTES_PER_COST;
      }
    }
    encodeKeys(output, keys);
    return null;
  }

  /** Indexes the newest version of each listed row that still exists. */
  static byte @Nullable [] writeEntries(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    IndexBuild build = IndexBuild.readFrom(reader);
    TableDefinition table = readGuardedTable(view, build);
    StoredRow row = new StoredRow(table);
    for (byte[] primaryKey : reader.readList(ByteReader::readBytes)) {
      byte[] rowBytes = view.getForUpdate(primaryKey);
      if (rowBytes != null) {
        row.reset(rowBytes);
        build.indexes().forEach(index -> writeEntry(view, table, index, row, primaryKey));
      }
    }
    return null;
  }

  private static void writeEntry(
      ShardView view, TableDefinition table, IndexDefinition index, Row row, byte[] primaryKey) {
    byte[] key = Keys.encodeKey(table, index, row);
    byte[] existing = index.unique() ? view.getForUpdate(key) : null;
    if (existing == null) {
      view.put(key, primaryKey);
    } else if (!Arrays.equals(existing, primaryKey)) {
      throw DuplicateKeyError.create(table, index, row);
    }
  }

  private static ByteWriter startArguments(IndexBuild build) {
    ByteWriter writer = new ByteWriter();
    build.writeTo(writer);
    return writer;
  }

  private static ByteWriter encodeKeys(ByteWriter writer, List<byte[]> keys) {
    return writer.writeList(keys, (key, output) -> output.writeBytes(key));
  }

  /**
   * Returns the shard's own definition of the table, since ALTER TABLE can run beside a build and
   * change how values become keys, as a new ENUM member does.
   */
  private static TableDefinition readGuardedTable(ShardView view, IndexBuild build) {
    byte[] value = view.get(CatalogKeys.getTableKey(build.tableId()));
    CatalogTable table =
        build.requireIndexes(
            value == null ? null : CatalogTable.readFrom(CatalogKeys.openValue(value)));
    table.getGuard().require(view);
    return table.definition();
  }
}
