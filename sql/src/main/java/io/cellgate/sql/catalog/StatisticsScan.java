package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.program.PageBudget;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableDefinition;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Counts the rows of a table, and estimates its columns' distinct values with HyperLogLog. */
public final class StatisticsScan {
  /** The standard error of an estimate is then 3%. */
  private static final int REGISTER_BITS = 10;

  private static final int REGISTER_COUNT = 1 << REGISTER_BITS;
  private static final int MAX_COLUMN_COUNT = 64;

  private final long tableId;
  private final byte[] registers;
  private long rowCount;

  private StatisticsScan(TableDefinition table) {
    tableId = table.id();
    registers = new byte[Math.min(table.columns().size(), MAX_COLUMN_COUNT) * REGISTER_COUNT];
  }

  /** Reads all rows of {@code table} from replicas, at or above {@code minPosition}. */
  public static Cancellable start(
      Cluster cluster,
      Catalog catalog,
      TableDefinition table,
      long minPosition,
      Callback<TableStatistics> callback) {
    StatisticsScan scan = new StatisticsScan(table);
    return TableScans.scanAllShards(
        cluster,
        CatalogPrograms.Kind.SCAN_STATISTICS,
        requireNonNull(catalog.findTableById(table.id())),
        Math.max(minPosition, catalog.getPosition()),
        scan::mergePage,
        Callback.of(_ -> callback.onSuccess(scan.createStatistics()), callback::onFailure));
  }

  /** The shard program. */
  static byte @Nullable [] scanPage(
      ShardView view, byte[] arguments, byte @Nullable [] continuation, ByteWriter output) {
    CatalogTable catalogTable = CatalogTable.readFrom(new ByteReader(arguments));
    catalogTable.getGuard().require(view);
    TableDefinition table = catalogTable.definition();
    StatisticsScan scan = new StatisticsScan(table);
    KeyRange range = KeyRange.ofPrefix(Keys.getIndexPrefix(table.id(), IndexDefinition.PRIMARY_ID));
    StoredRow row = new StoredRow(table);
    ByteWriter scratch = new ByteWriter();
    byte[] nextStart = null;
    try (Cursor cursor =
        view.scan(continuation == null ? range : new KeyRange(continuation, range.end()), false)) {
      cursor.stopAtTombstones();
      for (PageBudget budget = new PageBudget(PageLimits.ON_REPLICAS);
          nextStart == null && cursor.advance(); ) {
        if (budget.isExhausted()) {
          nextStart = cursor.getKey();
        } else if (cursor.isTombstone()) {
          budget.chargeKeys(Cursor.TOMBSTONE_COST);
        } else {
          byte[] rowBytes = cursor.getValue();
          budget.chargeKeys(2);
          budget.chargeValue(rowBytes);
          scan.addRow(row.reset(rowBytes), scratch);
        }
      }
    }
    output.writeVarLong(scan.rowCount).writeRaw(scan.registers);
    return nextStart;
  }

  private void addRow(StoredRow row, ByteWriter scratch) {
    rowCount++;
    for (int column = 0; column < registers.length / REGISTER_COUNT; column++) {
      scratch.truncate(0);
      row.copyValue(column, scratch);
      long hash = ShardHash.computeHash(scratch);
      int register = column * REGISTER_COUNT + (int) (hash & (REGISTER_COUNT - 1));
      registers[register] =
          (byte) Math.max(registers[register], Long.numberOfLeadingZeros(hash) + 1);
    }
  }

  private void mergePage(ByteReader page) {
    rowCount += page.readVarLong();
    for (int register = 0; register < registers.length; register++) {
      registers[register] = (byte) Math.max(registers[register], page.readByte());
    }
  }

  private TableStatistics createStatistics() {
    return new TableStatistics(
        tableId,
        rowCount,
        IntStream.range(0, registers.length / REGISTER_COUNT)
            .mapToObj(this::estimateDistinct)
            .toList());
  }

  private long estimateDistinct(int column) {
    double harmonicSum = 0;
    int emptyCount = 0;
    for (int register = column * REGISTER_COUNT;
        register < (column + 1) * REGISTER_COUNT;
        register++) {
      harmonicSum += Math.scalb(1.0, -registers[register]);
      emptyCount += registers[register] == 0 ? 1 : 0;
    }
    double estimate =
        0.7213 / (1 + 1.079 / REGISTER_COUNT) * REGISTER_COUNT * REGISTER_COUNT / harmonicSum;
    // Linear counting is more exact for few values.
    if (estimate <= 2.5 * REGISTER_COUNT && emptyCount > 0) {
      estimate = REGISTER_COUNT * Math.log((double) REGISTER_COUNT / emptyCount);
    }
    return Math.min(Math.round(estimate), rowCount);
  }
}
