package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.expression.ColumnSlot;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.schema.TextRows;
import io.cellgate.sql.type.Row;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The current rows of all tables of a join, by slot. */
final class JoinedRow implements Row {
  private static final Row NULL_ROW = _ -> null;

  private final int[] levelsBySlot;
  private final int[] firstSlots;

  /** For each level, a {@link StoredRow} or an {@link IndexEntryRow}. */
  private final Row[] views;

  /** For each level, its view or {@link #NULL_ROW}. */
  private final Row[] rows;

  JoinedRow(List<TableScan> scans) {
    firstSlots = new int[scans.size()];
    views = new Row[scans.size()];
    rows = new Row[scans.size()];
    int slotCount = 0;
    for (TableScan scan : scans) {
      slotCount += scan.getDefinition().columns().size();
    }
    levelsBySlot = new int[slotCount];
    for (int level = 0; level < scans.size(); level++) {
      TableScan scan = scans.get(level);
      TableDefinition table = scan.getDefinition();
      firstSlots[level] = scan.firstSlot();
      views[level] =
          scan.indexOnly() ? new IndexEntryRow(table, scan.path().index()) : new StoredRow(table);
      Arrays.fill(levelsBySlot, scan.firstSlot(), scan.firstSlot() + table.columns().size(), level);
    }
  }

  void setStoredRow(int level, byte[] rowBytes) {
    rows[level] = getStoredRow(level).reset(rowBytes);
  }

  void setIndexEntry(int level, byte[] key, byte[] value) {
    ((IndexEntryRow) views[level]).reset(key, value);
    rows[level] = views[level];
  }

  void setNullRow(int level) {
    rows[level] = NULL_ROW;
  }

  StoredRow getStoredRow(int level) {
    return (StoredRow) views[level];
  }

  @Override
  public @Nullable Object getValue(int slot) {
    int level = levelsBySlot[slot];
    return rows[level].getValue(slot - firstSlots[level]);
  }

  /** Appends a column to a {@link TextRows} row, without decoding it if it is stored that way. */
  void copyValue(ColumnSlot column, ByteWriter writer) {
    int level = levelsBySlot[column.slot()];
    if (rows[level] instanceof StoredRow storedRow) {
      storedRow.copyValue(column.slot() - firstSlots[level], writer);
    } else {
      TextRows.writeValue(writer, column.type(), getValue(column.slot()));
    }
  }
}
