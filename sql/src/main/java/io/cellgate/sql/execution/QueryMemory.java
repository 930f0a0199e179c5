package io.cellgate.sql.execution;

/** Counts the memory of one statement against the limits of {@link QueryResources}. */
final class QueryMemory {
  /** Reserving in steps keeps small statements off the counter that event loops share. */
  private static final long STEP_BYTES = 16 << 10;

  private final QueryResources resources;
  private long usedBytes;
  private long reservedBytes;

  QueryMemory(QueryResources resources) {
    this.resources = resources;
  }

  /** {@code byteCount} is negative for memory that is no longer used. */
  void addBytes(long byteCount) {
    usedBytes += byteCount;
    if (Math.abs(usedBytes - reservedBytes) > STEP_BYTES) {
      resources.resizeReservation(reservedBytes, usedBytes);
      reservedBytes = usedBytes;
    }
  }

  void releaseAll() {
    if (reservedBytes != 0) {
      resources.resizeReservation(reservedBytes, 0);
    }
    usedBytes = 0;
    reservedBytes = 0;
  }
}
