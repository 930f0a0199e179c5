package io.cellgate.core.runtime;

import java.util.HashMap;
import java.util.Map;

/**
 * Bytes of one process that several owners, such as SQL accounts, reserve. When the capacity is
 * used up, an owner that holds little still gets memory from an additional reserve, so that no
 * owner can stop the others. A budget of permits counts each as one byte. Thread-safe.
 */
public final class SharedBudget {
  /** Stands for all clients without rights. Together they can hold only one small share. */
  public static final long RESTRICTED_OWNER = -1;

  public static final int SMALL_SHARES_PER_CAPACITY = 64;
  private static final int SMALL_SHARES_IN_RESERVE = 8;

  private final String purpose;
  private final long capacityBytes;
  private final long smallShareBytes;
  private final Map<Long, Long> bytesByOwner = new HashMap<>();
  private long usedBytes;

  /** {@code purpose} names what the memory holds, for error messages. */
  public SharedBudget(String purpose, long capacityBytes) {
    this.purpose = purpose;
    this.capacityBytes = capacityBytes;
    this.smallShareBytes = Math.ceilDiv(capacityBytes, SMALL_SHARES_PER_CAPACITY);
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  public String getPurpose() {
    return purpose;
  }

  /** Returns what {@code owner} can hold while no other owner holds anything. */
  long getMaxBytes(long owner) {
    return owner == RESTRICTED_OWNER ? smallShareBytes : capacityBytes;
  }

  synchronized boolean tryReserve(long owner, long byteCount) {
    boolean isGranted =
        bytesByOwner.getOrDefault(owner, 0L) + byteCount <= smallShareBytes
            ? usedBytes + byteCount <= capacityBytes + SMALL_SHARES_IN_RESERVE * smallShareBytes
            : owner != RESTRICTED_OWNER && usedBytes + byteCount <= capacityBytes;
    if (isGranted) {
      addBytes(owner, byteCount);
    }
    return isGranted;
  }

  /** Ignores the limits. {@code byteCount} is negative for a release. */
  synchronized void addBytes(long owner, long byteCount) {
    usedBytes += byteCount;
    if (bytesByOwner.merge(owner, byteCount, Long::sum) == 0) {
      bytesByOwner.remove(owner);
    }
  }
}
