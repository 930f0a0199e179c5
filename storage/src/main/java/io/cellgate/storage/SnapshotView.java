package io.cellgate.storage;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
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
    return new OverlayReader(base, overlay).get(key);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return new OverlayReader(base, overlay).scan(range, descending);
  }

  @Override
  public KeyValueReader getMemoryTier() {
    return new OverlayReader(base.getMemoryTier(), overlay);
  }

  @Override
  public void close() {
    base.close();
  }
}
