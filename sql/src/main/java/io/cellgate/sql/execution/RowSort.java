package io.cellgate.sql.execution;

import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.spill.ExternalSorter;
import io.cellgate.sql.spill.QueryMemory;
import org.jspecify.annotations.Nullable;

/** Reads all its input, and returns the first {@code rowLimit} rows by sort key. */
final class RowSort implements RowSource {
  private final RowSource input;
  private final ExternalSorter sorter;

  /** Null until the input has finished. */
  private @Nullable RowSource output;

  RowSort(RowSource input, long rowLimit, QueryMemory memory) {
    this.input = input;
    sorter = new ExternalSorter(rowLimit, memory);
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    if (output == null) {
      for (EncodedRow row = input.pollRow(); row != null; row = input.pollRow()) {
        sorter.addRow(row);
      }
      if (!input.isFinished()) {
        return null;
      }
      output = sorter.finish();
    }
    return output.pollRow();
  }

  @Override
  public boolean isFinished() {
    return output != null;
  }
}
