package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.spill.QueryMemory;
import org.jspecify.annotations.Nullable;

/** Serialized {@link EncodedRow}s, which count as query memory until the last one is read. */
final class RowBuffer implements RowSource {
  private final ByteReader reader;
  private final QueryMemory memory;

  RowBuffer(byte[] rows, int length, QueryMemory memory) {
    this.reader = new ByteReader(rows, 0, length);
    this.memory = memory;
    memory.addBytes(rows.length);
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    if (isFinished()) {
      return null;
    }
    EncodedRow row = EncodedRow.readFrom(reader);
    if (isFinished()) {
      releaseMemory();
    }
    return row;
  }

  void releaseMemory() {
    memory.addBytes(-reader.getBuffer().length);
  }

  @Override
  public boolean isFinished() {
    return reader.getRemaining() == 0;
  }
}
