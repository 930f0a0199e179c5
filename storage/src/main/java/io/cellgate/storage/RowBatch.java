package io.cellgate.storage;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The first rows of a range of an engine, on their way into the {@link RowCache}. */
public final class RowBatch {
  /** Caching them takes about 0.1 ms of the event loop. */
  static final int MAX_ENTRY_COUNT = 256;

  private static final int MAX_BYTES = 256 << 10;

  /** The rows are current unless the engine has been written since. */
  final EvictionLog.Mark mark;

  final List<Write> rows = new ArrayList<>();
  private final Engine.Snapshot snapshot;
  private final KeyRange range;
  private @Nullable KeyRange remainingRange;

  /** Takes ownership of {@code snapshot}, whose scans do not fill the block cache. */
  RowBatch(Engine.Snapshot snapshot, KeyRange range, EvictionLog.Mark mark) {
    this.snapshot = snapshot;
    this.range = range;
    this.mark = mark;
  }

  /** Must be called once. It blocks, so it runs off the event loop. */
  public void readRows() {
    try (snapshot;
        Cursor cursor = snapshot.scan(range, false)) {
      cursor.stopAtTombstones();
      long byteCount = 0;
      for (int count = 1; remainingRange == null && cursor.advance(); count++) {
        byte[] key = cursor.getKey();
        if (!cursor.isTombstone()) {
          rows.add(new Write(key, cursor.getValue()));
          byteCount += rows.getLast().getMemoryBytes();
        }
        if (count == MAX_ENTRY_COUNT || byteCount >= MAX_BYTES) {
          remainingRange = range.getPartAfter(key, false);
        }
      }
    }
  }

  public int getRowCount() {
    return rows.size();
  }

  /** Returns the keys after those that were read, or null if the range has no more. */
  public @Nullable KeyRange findRemainingRange() {
    return remainingRange;
  }
}
