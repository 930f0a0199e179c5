package io.cellgate.sql.program;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.expression.ConstantFolding;
import io.cellgate.sql.schema.GlobalEntry;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Updates rows that the router has locked and read, or deletes them if {@code update} is null.
 *
 * @param rereadsRows whether a referential action of the statement can change the rows first
 */
public record RowChange(TableDefinition table, @Nullable RowUpdate update, boolean rereadsRows) {
  /**
   * A row to change.
   *
   * @param number what messages call it
   * @param values its columns, and then the other values that {@code update} reads
   */
  public record SourceRow(long number, @Nullable Object[] values) {}

  /** Returns this change for many rows of one execution. */
  public RowChange foldConstants(@Nullable Object[] parameters) {
    return update == null
        ? this
        : new RowChange(
            table,
            update.mapExpressions(value -> ConstantFolding.fold(value, parameters)),
            rereadsRows);
  }

  /** Outputs a {@link WriteResult}, and returns whether the commit must wait for it. */
  public boolean writeRows(
      ShardSet shards, List<SourceRow> rows, @Nullable Object[] parameters, ByteWriter output) {
    TableWriter writer = new TableWriter(table, shards);
    int columnCount = table.columns().size();
    List<Long> unclaimedIds = new ArrayList<>(0);
    long changedCount = 0;
    DatabaseException failure = null;
    try {
      for (SourceRow row : rows) {
        Warnings.setRowNumber(row.number());
        @Nullable Object[] values = readCurrentValues(shards, row);
        if (values == null) {
          continue;
        }
        if (update == null) {
          writer.deleteRow(Row.of(values));
          changedCount++;
        } else if (writer.applyUpdate(
            update, values, slot -> row.values()[columnCount + slot], parameters, unclaimedIds)) {
          changedCount++;
        }
      }
    } catch (DatabaseException e) {
      if (!WriteResult.isReportedFailure(e, table, update)) {
        throw e;
      }
      failure = e;
    }
    // A row that a cascade has deleted first is not among the matched rows.
    long matchedCount = update == null ? changedCount : rows.size();
    new WriteResult(changedCount, matchedCount, unclaimedIds, failure).writeTo(output);
    return failure != null || !unclaimedIds.isEmpty();
  }

  /** Returns null if the row is deleted, or if the write will be computed again. */
  private @Nullable Object @Nullable [] readCurrentValues(ShardSet shards, SourceRow source) {
    if (!rereadsRows) {
      return Arrays.copyOf(source.values(), table.columns().size());
    }
    Row row = Row.of(source.values());
    byte[] rowBytes =
        lockValue(
            shards,
            ShardHash.computeHash(table, row),
            Keys.encodeKey(table, table.getPrimaryKey(), row));
    if (rowBytes == null && !table.getDeclaredPrimaryKey().isPrimary()) {
      rowBytes = lockMovedRow(shards, row);
    }
    return rowBytes == null ? null : new StoredRow(table).reset(rowBytes).getValues();
  }

  /** Finds {@code row} after SET NULL on its shard key. */
  private byte @Nullable [] lockMovedRow(ShardSet shards, Row row) {
    TableWriter.requireUndamaged(table.getDeclaredPrimaryKey());
    GlobalEntry entry =
        requireNonNull(GlobalEntry.create(table, table.getDeclaredPrimaryKey(), row));
    byte[] entryValue = lockValue(shards, entry.shardHash(), entry.key());
    if (entryValue == null) {
      return null;
    }
    GlobalEntry.RowLocation location = GlobalEntry.RowLocation.decode(entryValue);
    return lockValue(shards, location.shardHash(), location.primaryKey());
  }

  private static byte @Nullable [] lockValue(ShardSet shards, long shardHash, byte[] key) {
    RemoteStore store = shards.getStore(shardHash);
    return store.ensureExclusiveLock(key) ? store.lockKey(key, true) : null;
  }
}
