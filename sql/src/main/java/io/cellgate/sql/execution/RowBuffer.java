package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.spill.QueryMemory;
import org.jspecify.annotations.Nullable;

/**
 * Serialized {@link EncodedRow}s, which count as query memory until the poll after the last one.
 */
final class RowBuffer implements RowSource {
  private final QueryMemory memory;
  private ByteReader reader;

  /** The size of the buffer if the previous row was the last, since that row retains it. */
  private long previousRowBytes;

  RowBuffer(byte[] rows, int length, QueryMemory memory) {
    this.reader = new ByteReader(rows, 0, length);
    this.memory = memory;
    memory.addBytes(rows.length);
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    releasePreviousRow();
    if (isFinished()) {
      return null;
    }
    EncodedRow row = EncodedRow.readFrom(reader);
    if (isFinished()) {
      previousRowBytes = reader.getBuffer().length;
      // A sort references its finished runs until the statement ends.
      reader = new ByteReader(new byte[0]);
    }
    return row;
  }

  void releasePreviousRow() {
    memory.addBytes(-previousRowBytes);
    previousRowBytes = 0;
  }

  @Override
  public boolean isFinished() {
    return reader.getRemaining() == 0;
  }
}
