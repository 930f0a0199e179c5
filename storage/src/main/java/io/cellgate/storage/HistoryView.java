package io.cellgate.storage;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * A cut that is still in the history of {@code store}, and so costs nothing to keep. Unlike other
 * snapshots it belongs to the event loop, and all its reads can throw {@link CacheMissException}.
 */
public record HistoryView(VersionStore store, long position) implements Engine.Snapshot {
  @Override
  public byte @Nullable [] get(byte[] key) {
    return store.get(key, position);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return store.scan(range, descending, position, _ -> {});
  }

  @Override
  public void close() {}
}
