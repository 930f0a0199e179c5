package io.cellgate.sql.execution;

import io.cellgate.sql.program.EncodedRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Returns the rows of the shards in no particular order. */
final class ShardConcatenation implements RowSource {
  private final List<ShardStream> streams;
  private int streamIndex;

  ShardConcatenation(List<ShardStream> streams) {
    this.streams = streams;
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    for (; streamIndex < streams.size(); streamIndex++) {
      EncodedRow row = streams.get(streamIndex).pollRow();
      if (row != null) {
        return row;
      }
    }
    streamIndex = 0;
    return null;
  }

  @Override
  public boolean isFinished() {
    for (ShardStream stream : streams) {
      if (!stream.isFinished()) {
        return false;
      }
    }
    return true;
  }
}
