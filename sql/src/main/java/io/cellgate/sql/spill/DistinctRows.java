package io.cellgate.sql.spill;

import io.cellgate.sql.execution.RowSource;
import io.cellgate.sql.program.EncodedRow;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first row of each distinct key. Once its keys no longer fit in memory, it defers rows
 * with other keys, and removes their duplicates by sorting.
 */
public final class DistinctRows {
  private static final int KEY_OVERHEAD_BYTES = 112;

  private final QueryMemory memory;
  private final Set<ByteBuffer> keys = new HashSet<>();
  private long retainedBytes;

  /** Sorts by the distinct key. The other key is the arrival number, followed by the sort key. */
  private @Nullable ExternalSorter deferredRows;

  private long deferredRowCount;

  private @Nullable ExternalSorter resultRows;

  public DistinctRows(QueryMemory parentMemory) {
    memory = parentMemory.createScope();
  }

  /** Returns true if {@code row} is a result now, and false if it is a duplicate or deferred. */
  public boolean offerRow(EncodedRow row) {
    ByteBuffer key = ByteBuffer.wrap(row.distinctKey());
    if (deferredRows == null && memory.shouldWriteRun(retainedBytes)) {
      deferredRows = new ExternalSorter(Long.MAX_VALUE, memory);
    }
    if (deferredRows != null) {
      if (!keys.contains(key)) {
        byte[] arrivalKey =
            ByteBuffer.allocate(Long.BYTES + row.sortKey().length)
                .putLong(deferredRowCount++)
                .put(row.sortKey())
                .array();
        deferredRows.addRow(replaceKeys(row, row.distinctKey(), arrivalKey));
      }
      return false;
    }
    if (!keys.add(key)) {
      return false;
    }
    retainedBytes += KEY_OVERHEAD_BYTES + row.distinctKey().length;
    memory.addBytes((long) KEY_OVERHEAD_BYTES + row.distinctKey().length);
    return true;
  }

  /** Ends the input, and returns the deferred results in arrival order, or null for none. */
  public @Nullable RowSource finish() {
    releaseKeys();
    if (deferredRows == null) {
      return null;
    }
    resultRows = new ExternalSorter(Long.MAX_VALUE, memory);
    RowSource sorted = deferredRows.finish();
    byte[] previousKey = null;
    for (EncodedRow row = sorted.pollRow(); row != null; row = sorted.pollRow()) {
      if (!Arrays.equals(row.sortKey(), previousKey)) {
        previousKey = row.sortKey();
        resultRows.addRow(
            replaceKeys(row, /* sortKey= */ row.distinctKey(), /* distinctKey= */ row.sortKey()));
      }
    }
    deferredRows.releaseMemory();
    return removeArrivalNumbers(resultRows.finish());
  }

  public void releaseMemory() {
    memory.releaseAll();
  }

  private void releaseKeys() {
    keys.clear();
    memory.addBytes(-retainedBytes);
    retainedBytes = 0;
  }

  private static RowSource removeArrivalNumbers(RowSource rows) {
    return new RowSource() {
      @Override
      public @Nullable EncodedRow pollRow() {
        EncodedRow row = rows.pollRow();
        return row == null
            ? null
            : replaceKeys(
                row,
                Arrays.copyOfRange(row.sortKey(), Long.BYTES, row.sortKey().length),
                row.distinctKey());
      }

      @Override
      public boolean isFinished() {
        return rows.isFinished();
      }
    };
  }

  private static EncodedRow replaceKeys(EncodedRow row, byte[] sortKey, byte[] distinctKey) {
    return new EncodedRow(sortKey, distinctKey, row.buffer(), row.offset(), row.length());
  }
}
