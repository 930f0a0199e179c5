package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.schema.StoredRow;
import io.cellgate.sql.type.Row;
import org.jspecify.annotations.Nullable;

/** Updates or deletes the rows of one page, and outputs their {@link WriteResult}. */
final class ModifyPage implements PageWriter {
  private final TableWriter writer;
  private final @Nullable RowUpdate update;
  private final ScanArguments arguments;
  private final PageBudget budget;
  private final ByteWriter output;
  private WriteResult result = WriteResult.NONE;

  /** The rows that this and earlier pages matched. */
  private long rowCount;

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
    boolean changed = true;
    if (update == null) {
      writer.deleteRow(row);
    } else {
      changed = writer.updateRow(row, update, Row.EMPTY, arguments.parameters());
    }
    result = result.add(WriteResult.ofRow(changed));
    return ++rowCount < arguments.rowLimit();
  }

  @Override
  public void finishPage() {
    result.writeTo(output);
  }

  @Override
  public void saveState(ByteWriter continuation) {
    continuation.writeVarLong(rowCount);
  }

  @Override
  public void restoreState(ByteReader continuation) {
    rowCount = continuation.readVarLong();
  }
}
