package io.cellgate.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;

/** The file descriptors that the checkpoints of a node's engines may hold. It is thread-safe. */
final class CheckpointDescriptors {
  /** What an open database needs besides its tables. RocksDB reserves as many. */
  static final int PER_DATABASE = 10;

  /** Each open table holds a descriptor and its top-level index. */
  static final int MAX_PER_CHECKPOINT = 32;

  /** Checkpoints that a snapshot can do without leave the rest to exports. */
  private static final double OPTIONAL_SHARE = 1.0 / 3;

  private final long capacity;
  private final AtomicLong reservedCount = new AtomicLong();

  /** The live engines' tables have half of {@code descriptorLimit}, and sockets an eighth. */
  CheckpointDescriptors(long descriptorLimit, int engineCount) {
    this.capacity = Math.max(0, descriptorLimit / 8 * 3 - (long) engineCount * PER_DATABASE);
  }

  boolean hasSpare() {
    return reservedCount.get() + MAX_PER_CHECKPOINT <= capacity * OPTIONAL_SHARE;
  }

  /** Reserves the descriptors of a checkpoint, and returns the action that releases them. */
  Runnable reserve(long tableCount) {
    long count = Math.min(MAX_PER_CHECKPOINT, PER_DATABASE + tableCount);
    if (reservedCount.addAndGet(count) > capacity) {
      reservedCount.addAndGet(-count);
      throw new ExhaustedException(
          "The checkpoints of this node have used up their %d file descriptors; raise the limit on open files"
              .formatted(capacity));
    }
    return () -> reservedCount.addAndGet(-count);
  }

  /** A checkpoint does not fit. */
  static final class ExhaustedException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    ExhaustedException(String message) {
      super(message, new IOException(message));
    }
  }
}
