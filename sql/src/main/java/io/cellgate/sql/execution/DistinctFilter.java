package io.cellgate.sql.execution;

import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.spill.DistinctRows;
import io.cellgate.sql.spill.QueryMemory;
import org.jspecify.annotations.Nullable;

/** Returns the first row of each distinct key. A sorted input stays sorted. */
final class DistinctFilter implements RowSource {
  private final RowSource input;
  private final DistinctRows distinctRows;
  private @Nullable RowSource deferredRows;
  private boolean isInputFinished;

  DistinctFilter(RowSource input, QueryMemory memory) {
    this.input = input;
    distinctRows = new DistinctRows(memory);
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    if (!isInputFinished) {
      for (EncodedRow row = input.pollRow(); row != null; row = input.pollRow()) {
        if (distinctRows.offerRow(row)) {
          return row;
        }
      }
      isInputFinished = input.isFinished();
      deferredRows = isInputFinished ? distinctRows.finish() : null;
    }
    return deferredRows == null ? null : deferredRows.pollRow();
  }

  @Override
  public boolean isFinished() {
    return isInputFinished;
  }
}
