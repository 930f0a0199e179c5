package io.cellgate.storage;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;

/** The file descriptors that the checkpoints of a node's engines may hold. It is thread-safe. */
final class CheckpointDescriptors {
  /** What an open database needs besides its tables. RocksDB reserves as many. */
  static final int PER_DATABASE = 10;

  /** Each open table holds a descriptor and its top-level index. */
  static final int MAX_PER_CHECKPOINT = 32;

  /** Checkpoints that a snapshot can do without leave the rest to exports and named cuts. */
  private static final double OPTIONAL_SHARE = 1.0 / 3;

  /** The rest of the limit is left for new sockets, log segments and tables of live engines. */
  private static final double MAX_OPEN_SHARE = 0.75;

  private final long descriptorLimit;
  private final long capacity;
  private final AtomicLong reservedCount = new AtomicLong();

  /** The part of {@link #reservedCount} that may not be open yet, since tables open on demand. */
  private final AtomicLong pendingCount = new AtomicLong();

  /** The live engines' tables have half of {@code descriptorLimit}, and sockets an eighth. */
  CheckpointDescriptors(long descriptorLimit, int engineCount) {
    this.descriptorLimit = descriptorLimit;
    this.capacity = Math.max(0, descriptorLimit / 8 * 3 - (long) engineCount * PER_DATABASE);
  }

  boolean hasSpare() {
    return reservedCount.get() + MAX_PER_CHECKPOINT <= capacity * OPTIONAL_SHARE;
  }

  boolean hasCapacity() {
    return reservedCount.get() + MAX_PER_CHECKPOINT <= capacity;
  }

  /**
   * Reserves the descriptors of a checkpoint.
   *
   * @param mayExceedCapacity whether it may also use descriptors that the process has free now
   */
  Reservation reserve(long tableCount, boolean mayExceedCapacity) {
    long count = Math.min(MAX_PER_CHECKPOINT, PER_DATABASE + tableCount);
    Reservation reservation = new Reservation(count);
    if (reservedCount.get() > capacity && !(mayExceedCapacity && hasFreeDescriptors())) {
      reservation.release();
      throw new ExhaustedException(
          "A checkpoint needs %d file descriptors, and this node has too few left of its limit of %d; raise the limit on open files"
              .formatted(count, descriptorLimit));
    }
    return reservation;
  }

  private boolean hasFreeDescriptors() {
    // Read before the listing, so that a checkpoint that opens meanwhile is not missed.
    long pendingBefore = pendingCount.get();
    String[] openNames = new File("/dev/fd").list();
    return openNames != null
        && openNames.length + pendingBefore <= descriptorLimit * MAX_OPEN_SHARE;
  }

  /** The descriptors of one checkpoint. */
  final class Reservation {
    private final long count;
    private volatile boolean isOpen;

    private Reservation(long count) {
      this.count = count;
      reservedCount.addAndGet(count);
      pendingCount.addAndGet(count);
    }

    /** Records that the checkpoint has opened all its files that are no tables. */
    void markOpen() {
      isOpen = true;
      pendingCount.addAndGet(-PER_DATABASE);
    }

    void release() {
      reservedCount.addAndGet(-count);
      pendingCount.addAndGet(isOpen ? PER_DATABASE - count : -count);
    }
  }

  /** A checkpoint does not fit. */
  static final class ExhaustedException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    ExhaustedException(String message) {
      super(message, new IOException(message));
    }
  }
}
