package io.cellgate.storage;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One cut of a shard that stays readable, from any thread, until it is closed. */
public final class SnapshotView implements Engine.Snapshot {
  private final Engine.Snapshot base;
  private final SortedWrites overlay;
  private final long memoryBytes;

  SnapshotView(Engine.Snapshot base, SortedWrites overlay) {
    this.base = base;
    this.overlay = overlay;
    this.memoryBytes = Write.sumMemoryBytes(overlay.writes());
  }

  public long getMemoryBytes() {
    return memoryBytes;
  }

  /** Returns the writes that were in memory, in key order. */
  public List<Write> getOverlay() {
    return overlay.writes();
  }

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

  @Override
  public void close() {
    base.close();
  }
}
