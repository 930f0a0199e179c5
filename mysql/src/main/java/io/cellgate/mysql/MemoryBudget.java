package io.cellgate.mysql;

import io.cellgate.core.error.ClusterError;
import java.util.concurrent.atomic.AtomicLong;

/** Bytes that all connections of a server share for what clients make it hold. Thread-safe. */
public final class MemoryBudget {
  private final long capacityBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  public MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Reserves {@code byteCount}, or throws {@link ClusterError#OVERLOADED}. */
  public void reserve(long byteCount) {
    if (reservedBytes.addAndGet(byteCount) > capacityBytes) {
      release(byteCount);
      throw ClusterError.OVERLOADED.toException(
          "Router is overloaded: large packets, prepared statements and user variables exceed "
              + capacityBytes
              + " bytes");
    }
  }

  public void release(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
  }
}
