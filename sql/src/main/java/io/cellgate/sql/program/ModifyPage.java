package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.type.Row;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Updates or deletes the rows of one page, and outputs their {@link WriteResult}. */
final class ModifyPage implements PageWriter {
  private final TableWriter writer;
  private final @Nullable RowUpdate update;
  private final ScanArguments arguments;
  private final PageBudget budget;
  private final ByteWriter output;
  private final List<Long> unclaimedIds = new ArrayList<>(0);
  private long changedRows;
  private long matchedRows;

  /** The rows that this and earlier pages matched. */
  private long rowCount;

  /** The rows that did not match. MySQL counts them too when a message names a row. */
  private long skippedCount;

  /** {@code update} is null for DELETE. */
  ModifyPage(
      TableWriter writer,
      @Nullable RowUpdate update,
      ScanArguments arguments,
      PageBudget budget,
      ByteWriter output) {
    this.writer = writer;
    this.update = update;
    this.arguments = arguments;
    this.budget = budget;
    this.output = output;
  }

  @Override
  public boolean addRow(JoinedRow joinedRow) {
    budget.chargeKeys(writer.getIndexCount() - 1);
    StoredRow row = joinedRow.getStoredRow(0);
    matchedRows++;
    if (update == null) {
      writer.deleteRow(row);
      changedRows++;
    } else {
      updateRow(row, update);
    }
    return ++rowCount < arguments.rowLimit();
  }

  @Override
  public void skipRow() {
    skippedCount++;
  }

  /** Returns whether the page gave a row an AUTO_INCREMENT value, which the router must claim. */
  boolean defersCommit() {
    return !unclaimedIds.isEmpty();
  }

  @Override
  public void finishPage() {
    writeResult(null);
  }

  void writeResult(@Nullable DatabaseException failure) {
    new WriteResult(changedRows, matchedRows, unclaimedIds, failure).writeTo(output);
  }

  @Override
  public void saveState(ByteWriter continuation) {
    continuation.writeVarLong(rowCount).writeVarLong(skippedCount);
  }

  @Override
  public void restoreState(ByteReader continuation) {
    rowCount = continuation.readVarLong();
    skippedCount = continuation.readVarLong();
  }

  private void updateRow(StoredRow row, RowUpdate rowUpdate) {
    long firstNumber = arguments.firstRowNumber();
    Warnings.setRowNumber(
        firstNumber == Warnings.UNKNOWN_ROW_NUMBER
            ? firstNumber
            : firstNumber + rowCount + skippedCount);
    if (writer.applyUpdate(
        rowUpdate,
        rowUpdate.readOldValues(writer.getTable(), row),
        Row.EMPTY,
        arguments.parameters(),
        unclaimedIds)) {
      changedRows++;
    }
  }
}
