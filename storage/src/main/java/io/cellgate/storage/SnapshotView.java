package io.cellgate.storage;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** One cut of a shard that stays readable, from any thread, until it is closed. */
public final class SnapshotView implements Engine.Snapshot {
  private final Engine.Snapshot base;
  private final NavigableMap<byte[], Write> overlay;
  private final long memoryBytes;

  SnapshotView(Engine.Snapshot base, NavigableMap<byte[], Write> overlay) {
    this.base = base;
    this.overlay = overlay;
    this.memoryBytes = Write.sumMemoryBytes(overlay.values());
  }

  public long getMemoryBytes() {
    return memoryBytes;
  }

  /** Returns the writes that were in memory, in key order. */
  public List<Write> getOverlay() {
    return List.copyOf(overlay.values());
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Write write = overlay.get(key);
    return write == null ? base.get(key) : write.value();
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return MergeCursor.merge(base.scan(range, descending), overlay, range, descending);
  }

  @Override
  public void close() {
    base.close();
  }
}
