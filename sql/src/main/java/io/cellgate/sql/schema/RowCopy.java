package io.cellgate.sql.schema;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.catalog.DuplicateKeyError;
import io.cellgate.sql.type.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One row as the schema job that changes its table's primary key or shard key stores it, under the
 * table's next id. See journal/shard-keys.md.
 *
 * @param markerKey is on the source row's shard exactly while the copy exists. Its value is {@code
 *     sourceKey}. Without it, equal rows that the new key makes duplicates would look like one
 * @param entries the row and all its index entries
 */
public record RowCopy(byte[] markerKey, byte[] sourceKey, List<Entry> entries) {
  /** {@code duplicateError} is null unless another row can have {@code key}. */
  public record Entry(
      long shardHash,
      byte[] key,
      byte[] value,
      @Nullable Supplier<DatabaseException> duplicateError) {}

  public static byte[] getMarkerKey(TableDefinition table, byte[] sourceKey) {
    return getMarkerKey(table.id(), requireNonNull(table.pending()).jobId(), sourceKey);
  }

  public static byte[] getMarkerKey(long tableId, int jobId, byte[] sourceKey) {
    int prefixLength = Keys.getIndexPrefix(tableId, IndexDefinition.PRIMARY_ID).length;
    return new ByteWriter()
        .writeRaw(Keys.getIndexPrefix(tableId, jobId))
        .writeRaw(sourceKey, prefixLength, sourceKey.length - prefixLength)
        .toByteArray();
  }

  /**
   * {@code source} is a row of {@code table} that has passed {@link PendingDefinition#checkRow}.
   */
  public static RowCopy create(TableDefinition table, Row source) {
    PendingDefinition pending = requireNonNull(table.pending());
    TableDefinition target = pending.target();
    byte[] sourceKey = Keys.encodeKey(table, table.getPrimaryKey(), source);
    byte[] markerKey = getMarkerKey(table, sourceKey);
    @Nullable Object[] values = new Object[target.columns().size()];
    Row converted = pending.convertRow(table, source);
    for (int column = 0; column < values.length; column++) {
      values[column] = converted.getValue(column);
    }
    assignRowId(target, values, markerKey);
    return new RowCopy(markerKey, sourceKey, listEntries(target, values));
  }

  /** Completes {@code values} if {@code target} has a row id that the source row lacks. */
  public static void assignRowId(
      TableDefinition target, @Nullable Object[] values, byte[] markerKey) {
    if (values[0] == null && target.columns().getFirst().isRowId()) {
      // Generated row ids are positive. A collision fails the job, and the next job has other
      // hashes.
      values[0] = ShardHash.computeHash(new ByteWriter().writeRaw(markerKey)) | Long.MIN_VALUE;
    }
  }

  /** Returns the row and all index entries of {@code values}, which have their columns' types. */
  public static List<Entry> listEntries(TableDefinition target, @Nullable Object[] values) {
    Row row = Row.of(values);
    long shardHash = ShardHash.computeHash(target, row);
    byte[] primaryKey = Keys.encodeKey(target, target.getPrimaryKey(), row);
    List<Entry> entries = new ArrayList<>();
    for (IndexDefinition index : target.indexes()) {
      Supplier<DatabaseException> duplicateError =
          index.unique()
                  && index.columns().stream()
                      .allMatch(column -> values[column] != null || index.isPrimary())
              ? () -> DuplicateKeyError.create(target, index, row)
              : null;
      entries.add(
          new Entry(
              shardHash,
              Keys.encodeKey(target, index, row),
              index.isPrimary() ? RowFormat.encode(target, values) : primaryKey,
              duplicateError));
      GlobalEntry global = index.isGlobal(target) ? GlobalEntry.create(target, index, row) : null;
      if (global != null) {
        entries.add(new Entry(global.shardHash(), global.key(), global.value(), duplicateError));
      }
    }
    return entries;
  }
}
