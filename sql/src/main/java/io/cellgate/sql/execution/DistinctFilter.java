package io.cellgate.sql.execution;

import io.cellgate.sql.program.EncodedRow;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Returns the first row of each distinct key. */
final class DistinctFilter implements RowSource {
  private static final int KEY_OVERHEAD_BYTES = 112;

  private final RowSource input;
  private final QueryMemory memory;
  private final Set<ByteBuffer> keys = new HashSet<>();

  DistinctFilter(RowSource input, QueryMemory memory) {
    this.input = input;
    this.memory = memory;
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    for (EncodedRow row = input.pollRow(); row != null; row = input.pollRow()) {
      if (keys.add(ByteBuffer.wrap(row.distinctKey()))) {
        memory.addBytes((long) KEY_OVERHEAD_BYTES + row.distinctKey().length);
        return row;
      }
    }
    return null;
  }

  @Override
  public boolean isFinished() {
    return input.isFinished();
  }
}
