package io.cellgate.storage;

import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Limits how many complete checkpoints of a node are open, by closing the least recently read. It
 * is thread-safe. The checkpoints that are being written, and closed ones whose last read has not
 * ended, are bounded by the node's threads.
 */
final class OpenCheckpoints {
  /** The smallest table cache that RocksDB allows. A read-only database opens no other file. */
  static final int DESCRIPTORS_PER_CHECKPOINT = 10;

  /** An incremental export reads two checkpoints in turn. */
  private static final int MIN_CAPACITY = 2;

  /** An open checkpoint also holds the metadata of all its tables. */
  private static final int MAX_CAPACITY = 1024;

  private final int capacity;
  private final LinkedHashSet<RocksCheckpoint> checkpoints = new LinkedHashSet<>();

  OpenCheckpoints(long descriptorCount) {
    this.capacity =
        Math.clamp(descriptorCount / DESCRIPTORS_PER_CHECKPOINT, MIN_CAPACITY, MAX_CAPACITY);
  }

  /** Records a read of {@code checkpoint}. It blocks while it closes another. */
  void recordRead(RocksCheckpoint checkpoint) {
    RocksCheckpoint evicted = addAndEvict(checkpoint);
    if (evicted != null) {
      evicted.closeDatabase();
    }
  }

  private synchronized @Nullable RocksCheckpoint addAndEvict(RocksCheckpoint checkpoint) {
    checkpoints.addLast(checkpoint);
    return checkpoints.size() > capacity ? checkpoints.removeFirst() : null;
  }

  synchronized void removeCheckpoint(RocksCheckpoint checkpoint) {
    checkpoints.remove(checkpoint);
  }
}
