package io.cellgate.storage;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * A cut that is still in the history of {@code store}, and so costs nothing to keep. Unlike other
<<<<<<< HEAD
 * snapshots it belongs to the event loop.
 */
public record HistoryView(VersionStore store, long position) implements Engine.Snapshot {
  @Override
  public byte @Nullable [] get(byte[] key) {
    return store.get(key, position);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return store.scan(range, descending, position, _ -> {});
||||||| 8202c94b
=======
 * snapshots it belongs to the event loop, and all its reads can throw {@link CacheMissException}.
 *
 * @param lastIndex no later entry has a version at or below {@code position}
 */
public record HistoryView(VersionStore store, long position, long lastIndex)
    implements Engine.Snapshot {
  @Override
  public byte @Nullable [] get(byte[] key) {
    return store.get(key, position);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return store.scan(range, descending, position, _ -> {});
  }

  /**
   * Returns a view that outlasts the history. It is small once that has been evicted to the cut.
   */
  public SnapshotView detach() {
    return store.retainThrough(position, lastIndex);
>>>>>>> patch
  }

  @Override
  public void close() {}
}
