package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.program.PageBudget;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.schema.ForeignKeyLink;
import io.cellgate.sql.schema.GlobalEntry;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.PendingDefinition;
import io.cellgate.sql.schema.RowCopy;
import io.cellgate.sql.schema.RowFormat;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The shard programs of an {@link IndexBackfill}. All are idempotent. */
final class BackfillPrograms {
  private BackfillPrograms() {}

  static ShardRequest createScanRequest(
      int shard, SchemaJob job, byte[] startKey, JobCheckpoint checkpoint) {
    return CatalogPrograms.Kind.SCAN_KEYS.createRequest(
        shard, checkpoint.writeTo(startArguments(job).writeBytes(startKey)).toByteArray());
  }

  /** Returns the requests that write the global entries which {@link #writeEntries} has output. */
  static List<ShardRequest> createGlobalRequests(byte[] output, int shardCount) {
    ByteReader reader = new ByteReader(output);
    TableGuard guard = TableGuard.readFrom(reader);
    boolean isCopy = reader.readBoolean();
    Map<Integer, ByteWriter> argumentsByShard = new TreeMap<>();
    while (reader.getRemaining() > 0) {
      ByteWriter arguments =
          argumentsByShard.computeIfAbsent(
              ShardHash.getShard(reader.readLong(), shardCount), _ -> new ByteWriter());
      if (arguments.getSize() == 0) {
        guard.writeTo(arguments);
        arguments.writeBoolean(isCopy);
      }
      arguments
          .writeBytes(reader.readBytes())
          .writeNullableBytes(reader.readNullableBytes())
          .writeString(reader.readString());
    }
    return argumentsByShard.entrySet().stream()
        .map(entry ->
            CatalogPrograms.Kind.WRITE_GLOBAL_ENTRIES.createRequest(
                entry.getKey(), entry.getValue().toByteArray()))
        .toList();
  }

  static ShardRequest createWriteRequest(int shard, SchemaJob job, List<byte[]> primaryKeys) {
    return CatalogPrograms.Kind.WRITE_INDEX_ENTRIES.createRequest(
        shard, encodeKeys(startArguments(job), primaryKeys).toByteArray());
  }

  static List<byte[]> decodeKeys(byte[] output) {
    return new ByteReader(output).readList(ByteReader::readBytes);
  }

  /**
   * Outputs one page of primary keys, which is empty at the end of the table. It checks their rows
   * without locks, because the writer of each later version checks that.
   */
  static byte @Nullable [] scanKeys(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    SchemaJob job = SchemaJob.readFrom(reader);
    CatalogTable guarded = readGuardedTable(view, job);
    TableDefinition table = guarded.definition();
    KeyRange rows = KeyRange.ofPrefix(Keys.getIndexPrefix(table.id(), IndexDefinition.PRIMARY_ID));
    List<byte[]> keys = new ArrayList<>();
    PendingDefinition pending = job.findPendingDefinition(table);
    StoredRow row = new StoredRow(table);
    try (Cursor cursor = view.scan(new KeyRange(reader.readBytes(), rows.end()), false)) {
      // A tombstone is listed like a row that is deleted later, so the next page starts after it.
      cursor.stopAtTombstones();
      for (PageBudget budget = new PageBudget(PageLimits.ON_REPLICAS);
          (keys.isEmpty() || !budget.isExhausted()) && cursor.advance(); ) {
        keys.add(cursor.getKey());
        if (pending != null && !cursor.isTombstone()) {
          pending.checkRow(table, row.reset(cursor.getValue()));
        }

        // The size of the listed rows also bounds the transactions that then read them.
        budget.chargeKeys(
            cursor.isTombstone()
                ? Cursor.TOMBSTONE_COST
                : 1 + cursor.getValue().length / Cursor.VALUE_BYTES_PER_COST);
      }
    }
    JobCheckpoint checkpoint = JobCheckpoint.readFrom(reader);
    if (job.isComplete(guarded)) {
      keys.clear(); // Another router has resumed the job and finished it.
    } else if (checkpoint.rowCount() > 0) {
      checkpoint.storeIn(view, job);
    }
    encodeKeys(output, keys);
    return null;
  }

  /** A continuation is the offset of the next entry in {@code arguments}. */
  static byte @Nullable [] writeGlobalEntries(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    TableGuard.readFrom(reader).require(view);
    boolean isCopy = reader.readBoolean();
    if (continuation != null) {
      reader.skip(new ByteReader(continuation).readVarInt() - reader.getOffset());
    }
    PageBudget budget = new PageBudget(PageLimits.ON_REPLICAS);
    while (reader.getRemaining() > 0) {
      if (budget.isExhausted()) {
        return new ByteWriter().writeVarInt(reader.getOffset()).toByteArray();
      }
      byte[] key = reader.readBytes();
      byte[] value = reader.readNullableBytes();
      String message = reader.readString();
      if (value == null) {
        byte[] parent = ForeignKeyLink.lockExistingEntry(view, key);
        if (parent == null) {
          throw SqlError.NO_REFERENCED_ROW.toException(message);
        }
        budget.chargeValue(parent);
      }
      // A row is copied only once, so even an equal entry is that of another row.
      if (value != null
          && ((isCopy && view.getForUpdate(key) != null) || !putUnlessOccupied(view, key, value))) {
        throw SqlError.DUPLICATE_KEY.toException(message);
      }
    }
    return null;
  }

  /**
   * Indexes the newest version of each listed row that still exists. It outputs the table's guard
   * and the rows' {@link GlobalEntry}s, which the same transaction must write, and without a value
   * the entries of the parents that it must lock. It can end early; see {@link #listRemainingKeys}.
   */
  static byte @Nullable [] writeEntries(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    SchemaJob job = SchemaJob.readFrom(reader);
    CatalogTable guarded = readGuardedTable(view, job);
    guarded.getGuard().writeTo(output);
    output.writeBoolean(job.copiesRows());
    TableDefinition table = guarded.definition();
    StoredRow row = new StoredRow(table);
    List<IndexDefinition> indexes = table.indexes().stream().filter(job::includes).toList();
    List<ForeignKeyLink> links =
        job.checksParents() && job.findPendingDefinition(table) != null
            ? table.getPendingLinks()
            : List.of();
    if (!links.stream().allMatch(link -> hasBothIndexes(view, guarded, link))) {
      throw StagedIndexes.createChangedError(guarded);
    }
    if (job.rewritesRows() && view.get(CatalogKeys.BINLOG_KEY) != null) {
      view.keepBeforeImages(Keys.getIndexPrefix(table.id(), IndexDefinition.PRIMARY_ID));
    }
    List<byte[]> primaryKeys = reader.readList(ByteReader::readBytes);
    PageBudget budget = new PageBudget(PageLimits.ON_PRIMARIES);
    for (int keyIndex = 0; keyIndex < primaryKeys.size(); keyIndex++) {
      if (keyIndex > 0 && budget.isExhausted()) {
        return new ByteWriter().writeVarInt(keyIndex).toByteArray();
      }
      byte[] primaryKey = primaryKeys.get(keyIndex);
      byte[] rowBytes = view.getForUpdate(primaryKey);
      if (rowBytes != null) {
        budget.chargeValue(rowBytes);
      }
      if (rowBytes != null && job.copiesRows()) {
        copyRow(view, table, row.reset(rowBytes), output);
      } else if (rowBytes != null) {
        row.reset(rowBytes);
        byte[] rewritten = job.rewritesRows() ? RowFormat.encode(table, row.getValues()) : rowBytes;
        if (!Arrays.equals(rewritten, rowBytes)) {
          view.put(primaryKey, rewritten);
        }
        for (IndexDefinition index : indexes) {
          writeEntry(view, table, index, row, primaryKey);
          outputGlobalEntry(table, index, row, output);
        }
        links.forEach(link -> outputParentEntry(table, link, row, output));
      }
    }
    return null;
  }

  /**
   * Returns those of {@code primaryKeys} that the {@code page} of {@link #writeEntries} has left.
   */
  static List<byte[]> listRemainingKeys(List<byte[]> primaryKeys, Page page) {
    byte[] continuation = page.continuation();
    return continuation == null
        ? List.of()
        : primaryKeys.subList(new ByteReader(continuation).readVarInt(), primaryKeys.size());
  }

  private static void copyRow(ShardView view, TableDefinition table, Row row, ByteWriter output) {
    requireNonNull(table.pending()).checkRow(table, row);
    RowCopy copy = RowCopy.create(table, row);
    if (view.getForUpdate(copy.markerKey()) == null) {
      view.put(copy.markerKey(), copy.sourceKey());
      for (RowCopy.Entry entry : copy.entries()) {
        output
            .writeLong(entry.shardHash())
            .writeBytes(entry.key())
            .writeNullableBytes(entry.value());
        output.writeString(
            entry.duplicateError() == null
                ? ""
                : requireNonNull(entry.duplicateError().get().getMessage()));
      }
    }
  }

  private static void writeEntry(
      ShardView view, TableDefinition table, IndexDefinition index, Row row, byte[] primaryKey) {
    byte[] key = Keys.encodeKey(table, index, row);
    if (!index.unique()) {
      view.put(key, primaryKey);
    } else if (!putUnlessOccupied(view, key, primaryKey)) {
      throw DuplicateKeyError.create(table, index, row);
    }
  }

  private static void outputGlobalEntry(
      TableDefinition table, IndexDefinition index, Row row, ByteWriter output) {
    GlobalEntry entry = index.isGlobal(table) ? GlobalEntry.create(table, index, row) : null;
    if (entry != null) {
      boolean canConflict =
          index.unique()
              && index.columns().stream()
                  .allMatch(column -> index.readValue(table, row, column) != null);
      output.writeLong(entry.shardHash()).writeBytes(entry.key()).writeNullableBytes(entry.value());
      output.writeString(
          canConflict ? DuplicateKeyError.create(table, index, row).getMessage() : "");
    }
  }

  private static void outputParentEntry(
      TableDefinition table, ForeignKeyLink link, Row row, ByteWriter output) {
    Object[] values = link.readChildValues(table, row);
    if (values != null) {
      ForeignKeyLink.ParentEntry entry = link.locateParent(table, values);
      output.writeLong(entry.shardHash()).writeBytes(entry.key()).writeNullableBytes(null);
      output.writeString(link.key().createMissingParentError(table).getMessage());
    }
  }

  /** Returns false if {@code key} has another value. */
  private static boolean putUnlessOccupied(ShardView view, byte[] key, byte[] value) {
    byte[] existing = view.getForUpdate(key);
    if (existing == null) {
      view.put(key, value);
    }
    return existing == null || Arrays.equals(existing, value);
  }

  private static ByteWriter startArguments(SchemaJob job) {
    ByteWriter writer = new ByteWriter();
    job.writeTo(writer);
    return writer;
  }

  private static ByteWriter encodeKeys(ByteWriter writer, List<byte[]> keys) {
    return writer.writeList(keys, (key, output) -> output.writeBytes(key));
  }

  /**
   * Returns the shard's own definition of the table, since ALTER TABLE can run beside a build and
   * change how values become keys, as a new ENUM member does.
   */
  private static CatalogTable readGuardedTable(ShardView view, SchemaJob job) {
    CatalogTable table = job.requireUnfailed(readTable(view, job.tableId()));
    table.getGuard().require(view);
    return table;
  }

  private static @Nullable CatalogTable readTable(ShardView view, long tableId) {
    byte[] value = view.get(CatalogKeys.getTableKey(tableId));
    return value == null ? null : CatalogTable.readFrom(CatalogKeys.openValue(value));
  }

  /** Other DDL can drop an index of a foreign key that is still being validated, or its parent. */
  private static boolean hasBothIndexes(ShardView view, CatalogTable child, ForeignKeyLink link) {
    ForeignKeyLink.ParentKey parentKey = requireNonNull(link.parentKey());
    CatalogTable parent = readTable(view, parentKey.tableId());
    return child.findIndex(link.childIndexId()) != null
        && parent != null
        && parent.findIndex(parentKey.indexId()) != null;
  }
}
