package io.cellgate.storage;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import org.jspecify.annotations.Nullable;

/** {@code base} after the writes of {@code overlay}. */
record OverlayReader(KeyValueReader base, SortedWrites overlay) implements KeyValueReader {
  @Override
  public byte @Nullable [] get(byte[] key) {
    Write write = overlay.findWrite(key);
    return write == null ? base.get(key) : write.value();
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return MergeCursor.merge(
        base.scan(range, descending), overlay.selectWrites(range, descending), descending);
  }
}
