package io.cellgate.mysql;

import io.cellgate.core.error.DatabaseException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Where the cursors of a server keep the rows that clients have not fetched. Thread-safe. */
public final class CursorStorage {
  final Path directory;

  /** Runs the blocking file operations. */
  final Executor executor;

  final DescriptorBudget descriptors;

  private final long capacityBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  public CursorStorage(
      Path directory, long capacityBytes, DescriptorBudget descriptors, Executor executor) {
    this.descriptors = descriptors;
    this.directory = directory;
    this.capacityBytes = capacityBytes;
    this.executor = executor;
  }

  /** Returns false, and reserves nothing, if {@code byteCount} exceeds the free capacity. */
  boolean tryReserve(long byteCount) {
    if (reservedBytes.addAndGet(byteCount) > capacityBytes) {
      release(byteCount);
      return false;
    }
    return true;
  }

  void release(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
  }

  DatabaseException createFullError() {
    return ProtocolError.TEMPORARY_FILE_FAILED.toException(
        "Open cursors and stored results exceed the router's limit of %d bytes; stream the result without a cursor, before the transaction's first write"
            .formatted(capacityBytes));
  }
}
