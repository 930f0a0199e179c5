package io.cellgate.sql.execution;

import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.RowSorter;
import org.jspecify.annotations.Nullable;

/** Reads all its input, and returns the first {@code rowLimit} rows by sort key. */
final class RowSort implements RowSource {
  private final RowSource input;
  private final QueryMemory memory;
  private final RowSorter sorter;
  private boolean inputFinished;

  RowSort(RowSource input, long rowLimit, QueryMemory memory) {
    this.input = input;
    this.memory = memory;
    sorter = new RowSorter(rowLimit);
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    if (!inputFinished) {
      for (EncodedRow row = input.pollRow(); row != null; row = input.pollRow()) {
        long previousBytes = sorter.getRetainedBytes();
        sorter.addRow(row);
        memory.addBytes(sorter.getRetainedBytes() - previousBytes);
      }
      inputFinished = input.isFinished();
    }
    EncodedRow row = inputFinished ? sorter.pollFirstRow() : null;
    if (row != null) {
      memory.addBytes(-row.getRetainedBytes());
    }
    return row;
  }

  @Override
  public boolean isFinished() {
    return inputFinished;
  }
}
