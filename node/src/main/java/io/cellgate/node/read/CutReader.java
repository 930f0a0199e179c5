package io.cellgate.node.read;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.node.state.ShardState;
import org.jspecify.annotations.Nullable;

/** Reads at the cut {@code position}, and suspends on a key that is in doubt at or below it. */
record CutReader(ShardState state, long position) implements KeyValueReader {
  @Override
  public byte @Nullable [] get(byte[] key) {
    if (position > state.getResolvedPosition()) {
      state.getInDoubt().check(key, position);
    }
    return state.getVersions().get(key, position);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    Cursor cursor = state.getVersions().scan(range, descending, position, _ -> {});
    return position > state.getResolvedPosition()
        ? state.getInDoubt().guard(cursor, range, descending, position)
        : cursor;
  }
}
