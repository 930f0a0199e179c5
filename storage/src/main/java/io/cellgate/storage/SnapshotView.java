package io.cellgate.storage;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One cut of a shard that stays readable, from any thread, until it is closed. */
public final class SnapshotView implements Engine.Snapshot {
  private final Engine.Snapshot base;
  private final SortedWrites overlay;
  private final long ownBytes;

  /** The sizes of the log entries whose writes other views can refer to as well, by log index. */
  private final Map<Long, Long> sharedBytesByIndex;

  SnapshotView(Engine.Snapshot base, SortedWrites overlay) {
    this(base, overlay, Write.sumMemoryBytes(overlay.writes()), Map.of());
  }

  SnapshotView(
      Engine.Snapshot base,
      SortedWrites overlay,
      long ownBytes,
      Map<Long, Long> sharedBytesByIndex) {
    this.base = base;
    this.overlay = overlay;
    this.ownBytes = ownBytes;
    this.sharedBytesByIndex = sharedBytesByIndex;
  }

  /** Returns the memory of {@code views} of one shard, with each shared entry counted once. */
  public static long sumMemoryBytes(List<SnapshotView> views) {
    long byteCount = 0;
    Map<Long, Long> sharedBytes = new HashMap<>();
    for (SnapshotView view : views) {
      byteCount += view.ownBytes;
      sharedBytes.putAll(view.sharedBytesByIndex);
    }
    return byteCount + sharedBytes.values().stream().mapToLong(Long::longValue).sum();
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
