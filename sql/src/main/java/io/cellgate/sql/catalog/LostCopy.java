package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.program.PageBudget;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.schema.ColumnConversion;
import io.cellgate.sql.schema.ColumnDefinition;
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
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A key change that a shard has lost in a forced recovery from an older disk. The shard has rows
 * under the table's former id, which {@link CatalogRepair} discards. Those that belong to the same
 * shard under the new key exist nowhere else, so they are copied first. No statement uses the new
 * id on that shard until the repair.
 *
 * @param generation that of the shard's catalog
 * @param job the completed one that copied the rows from their former id
 * @param source the shard's definition of those rows
 * @param target the table's newest definition
 */
record LostCopy(
    int shard, long generation, SchemaJob job, TableDefinition source, TableDefinition target) {
  /** Lists the key changes of {@code table} whose source rows {@code shard} still has. */
  static List<LostCopy> listLostCopies(int shard, Catalog stored, CatalogTable table) {
    List<SchemaJob> jobs =
        table.jobs().stream()
            .filter(StatementJob::isCompletedKeyChange)
            .map(StatementJob::job)
            .toList();
    TableDefinition target = table.definition();
    List<LostCopy> copies = new ArrayList<>();
    for (SchemaJob job : jobs) {
      TableDefinition source = CatalogRepair.findTableOrCopy(stored, job.tableId());
      // Without the value of its shard key, a row could be the duplicate of one on another shard.
      if (source != null
          && streamWithSources(target, target.shardKeyColumn())
              .map(target.columns()::get)
              .allMatch(column ->
                  source.findColumnById(column.getId()) >= 0
                      || column.isGenerated()
                      || (column.isRowId() && job.equals(jobs.getLast())))) {
        copies.add(new LostCopy(shard, stored.getGeneration(), job, source, target));
      }
    }
    return copies;
  }

  /** Returns {@code column} of {@code table}, and all columns from which it is generated. */
  private static Stream<Integer> streamWithSources(TableDefinition table, int column) {
    ColumnDefinition definition = table.columns().get(column);
    List<Integer> sources =
        definition.isGenerated()
            ? definition.getGeneration().findSourceColumns(table.columns())
            : List.of();
    return Stream.concat(
        Stream.of(column), sources.stream().flatMap(source -> streamWithSources(table, source)));
  }

  /**
   * Returns the columns of {@code target} on which a row's key depends. Every copied row fits them,
   * and the repair adapts the others to the rows.
   */
  Set<Integer> findKeyColumns() {
    return target.getPrimaryKey().columns().stream()
        .flatMap(column -> streamWithSources(target, column))
        .collect(Collectors.toSet());
  }

  /** Returns a request that copies the next page. Its output is whether that was the last. */
  ShardRequest createRequest(int shardCount) {
    ByteWriter arguments =
        new ByteWriter().writeVarInt(shard).writeVarInt(shardCount).writeVarLong(generation);
    job.writeTo(arguments);
    source.writeTo(arguments);
    target.writeTo(arguments);
    return CatalogPrograms.Kind.REPEAT_LOST_COPY.createRequest(shard, arguments.toByteArray());
  }

  /** The shard program. It continues the job's checkpoint, so several routers share the work. */
  static byte @Nullable [] copyPage(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    ByteReader reader = new ByteReader(arguments);
    int shard = reader.readVarInt();
    int shardCount = reader.readVarInt();
    LostCopy copy =
        new LostCopy(
            shard,
            reader.readVarLong(),
            SchemaJob.readFrom(reader),
            TableDefinition.readFrom(reader),
            TableDefinition.readFrom(reader));
    output.writeBoolean(copy.copyNextRows(view, shardCount));
    return null;
  }

  private boolean copyNextRows(ShardView view, int shardCount) {
    if (CatalogKeys.decodeNumber(view.getForUpdate(CatalogKeys.GENERATION_KEY)) != generation) {
      return true; // Another router has completed the copy, and repaired the catalog.
    }
    byte[] value = view.getForUpdate(CatalogKeys.getCheckpointKey(job.tableId(), job.id()));
    JobCheckpoint checkpoint =
        value == null
            ? JobCheckpoint.createInitial(job.tableId())
            : JobCheckpoint.readFrom(CatalogKeys.openValue(value));
    byte[] endKey =
        KeyRange.ofPrefix(Keys.getIndexPrefix(job.tableId(), IndexDefinition.PRIMARY_ID)).end();
    Set<Integer> keyColumns = findKeyColumns();
    try (Cursor cursor = view.scan(new KeyRange(checkpoint.key(), endKey), false)) {
      cursor.stopAtTombstones();
      for (PageBudget budget = new PageBudget(PageLimits.ON_PRIMARIES); cursor.advance(); ) {
        if (budget.isExhausted()) {
          new JobCheckpoint(cursor.getKey(), checkpoint.rowCount()).storeIn(view, job);
          return false;
        }
        if (cursor.isTombstone()) {
          budget.chargeKeys(Cursor.TOMBSTONE_COST);
        } else {
          budget.chargeKeys(1);
          budget.chargeValue(cursor.getValue());
          copyRow(view, cursor.getKey(), cursor.getValue(), keyColumns, shardCount);
        }
      }
    }
    return true;
  }

  /** The repair builds all other indexes again. */
  private void copyRow(
      ShardView view, byte[] sourceKey, byte[] rowBytes, Set<Integer> keyColumns, int shardCount) {
    ColumnDefinition firstColumn = target.columns().getFirst();
    boolean needsRowId = firstColumn.isRowId() && source.findColumnById(firstColumn.getId()) < 0;
    StoredRow sourceRow = new StoredRow(source).reset(rowBytes);
    StoredRow stored = new StoredRow(target).reset(rowBytes);
    Row row = stored;
    byte[] key;
    byte[] value = rowBytes;
    try {
      for (int index = 0; index < target.columns().size(); index++) {
        ColumnDefinition column = target.columns().get(index);
        if ((needsRowId || keyColumns.contains(index)) && !column.isGenerated()) {
          PendingDefinition.checkType(source, sourceRow, column);
        }
      }
      if (needsRowId) {
        @Nullable Object[] values = stored.getValues();
        RowCopy.assignRowId(
            target, values, RowCopy.getMarkerKey(job.tableId(), job.id(), sourceKey));
        row = Row.of(values);
        value = RowFormat.encode(target, values);
      }
      for (int column : keyColumns) {
        if (!target.columns().get(column).nullable() && row.getValue(column) == null) {
          return; // A lost write had changed or deleted the row.
        }
      }
      if (ShardHash.getShard(ShardHash.computeHash(target, row), shardCount) != shard) {
        return;
      }
      key = Keys.encodeKey(target, target.getPrimaryKey(), row);
    } catch (DatabaseException error) {
      if (!ColumnConversion.isValueError(error)) {
        throw error;
      }
      return; // The same holds for a value that does not fit.
    }
    if (view.getForUpdate(key) == null) {
      view.put(key, value);
    }
  }
}
