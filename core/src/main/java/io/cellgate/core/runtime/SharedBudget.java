package io.cellgate.core.runtime;

import java.util.HashMap;
import java.util.Map;

/**
 * Bytes of one process that several owners, such as SQL accounts, reserve. When the capacity is
 * used up, an owner that holds little still gets memory from an additional reserve, so that no
 * owner can stop the others. A second reserve with smaller shares keeps short statements running
 * when several owners have used up the first. A budget of permits counts each as one byte.
 * Thread-safe.
 */
public final class SharedBudget {
  /** Stands for all clients without rights. Together they can hold only one small share. */
  public static final long RESTRICTED_OWNER = -1;

  public static final int SMALL_SHARES_PER_CAPACITY = 64;
  private static final int SMALL_SHARES_IN_RESERVE = 8;

  /** The second reserve has the size of one small share. */
  private static final int MINIMAL_SHARES_PER_SMALL_SHARE = 64;

  private final String purpose;
  private final long capacityBytes;
  private final long smallShareBytes;
  private final Map<Long, Long> bytesByOwner = new HashMap<>();
  private final MemoryPool.Share poolShare;
  private long usedBytes;

  /** {@code purpose} names what the memory holds, for error messages. */
  public SharedBudget(String purpose, long capacityBytes) {
    this(purpose, capacityBytes, MemoryPool.createUnlimitedShare());
  }

  /**
   * Only as much of the capacity is usable as {@code poolShare} covers. The reserves always are.
   */
  public SharedBudget(String purpose, long capacityBytes, MemoryPool.Share poolShare) {
    this.poolShare = poolShare;
    this.purpose = purpose;
    this.capacityBytes = capacityBytes;
    this.smallShareBytes = Math.ceilDiv(capacityBytes, SMALL_SHARES_PER_CAPACITY);
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** Returns the capacity, or less while other budgets of its pool hold the rest. */
  public synchronized long getUsableBytes() {
    return Math.min(capacityBytes, poolShare.getCoverableBytes());
  }

  /** Returns how far the reserves let a budget of {@code capacityBytes} exceed its capacity. */
  public static long getMaxReserveBytes(long capacityBytes) {
    return (SMALL_SHARES_IN_RESERVE + 1) * Math.ceilDiv(capacityBytes, SMALL_SHARES_PER_CAPACITY);
  }

  public String getPurpose() {
    return purpose;
  }

  /** Returns what {@code owner} can hold while no other owner holds anything. */
  long getMaxBytes(long owner) {
    return owner == RESTRICTED_OWNER ? smallShareBytes : capacityBytes;
  }

  synchronized boolean tryReserve(long owner, long byteCount) {
    long ownerBytes = bytesByOwner.getOrDefault(owner, 0L) + byteCount;
    long neededBytes = usedBytes + byteCount - getReserveBytes(ownerBytes);
    boolean isGranted =
        ownerBytes <= getMaxBytes(owner)
            && neededBytes <= capacityBytes
            && poolShare.tryCover(neededBytes);
    if (isGranted) {
      addBytes(owner, byteCount);
    }
    return isGranted;
  }

  /** Returns how far an owner that would hold {@code ownerBytes} may exceed the capacity. */
  private long getReserveBytes(long ownerBytes) {
    if (ownerBytes > smallShareBytes) {
      return 0;
    }
    boolean isMinimal = ownerBytes <= smallShareBytes / MINIMAL_SHARES_PER_SMALL_SHARE;
    return (SMALL_SHARES_IN_RESERVE + (isMinimal ? 1 : 0)) * smallShareBytes;
  }

  /** Ignores the limits. {@code byteCount} is negative for a release. */
  synchronized void addBytes(long owner, long byteCount) {
    usedBytes += byteCount;
    poolShare.returnSurplus(usedBytes);
    if (bytesByOwner.merge(owner, byteCount, Long::sum) == 0) {
      bytesByOwner.remove(owner);
    }
  }
}
