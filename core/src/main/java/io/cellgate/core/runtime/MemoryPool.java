package io.cellgate.core.runtime;

import java.util.function.LongSupplier;

/**
 * Bytes that several budgets borrow beyond their guaranteed minimums. Each budget can therefore be
 * large while the others are idle, and none can starve another. Thread-safe.
 */
public final class MemoryPool {
  private final long capacityBytes;
  private final LongSupplier mandatoryBytes;
  private long lentBytes;

  /**
   * {@code mandatoryBytes} returns the size of what the pool must hold and cannot refuse. It can
   * exceed the free bytes; the pool then lends nothing until enough has been returned.
   */
  public MemoryPool(long capacityBytes, LongSupplier mandatoryBytes) {
    this.capacityBytes = capacityBytes;
    this.mandatoryBytes = mandatoryBytes;
  }

  /** Returns a share that never borrows, for a budget outside any pool. */
  static Share createUnlimitedShare() {
    return new MemoryPool(0, () -> 0).createShare(Long.MAX_VALUE);
  }

  public Share createShare(long minimumBytes) {
    return new Share(minimumBytes);
  }

  private synchronized boolean tryLend(long byteCount, long unavailableBytes) {
    boolean isGranted = byteCount <= getFreeBytes(unavailableBytes);
    lentBytes += isGranted ? byteCount : 0;
    return isGranted;
  }

  private synchronized long getFreeBytes(long unavailableBytes) {
    return Math.max(0, capacityBytes - lentBytes - unavailableBytes);
  }

  private synchronized void takeBack(long byteCount) {
    lentBytes -= byteCount;
  }

  /** One budget's minimum and what it has borrowed. Not thread-safe: its budget locks it. */
  public final class Share {
    private final long minimumBytes;
    private long borrowedBytes;

    private Share(long minimumBytes) {
      this.minimumBytes = minimumBytes;
    }

    /** Returns the highest total for which {@link #tryCover} would succeed now. */
    long getCoverableBytes() {
      return minimumBytes + borrowedBytes + getFreeBytes(mandatoryBytes.getAsLong());
    }

    /** Returns whether the budget may hold {@code totalBytes}, and borrows what that takes. */
    public boolean tryCover(long totalBytes) {
      if (totalBytes <= minimumBytes + borrowedBytes) {
        return true;
      }
      long missingBytes = totalBytes - minimumBytes - borrowedBytes;
      boolean isGranted = tryLend(missingBytes, mandatoryBytes.getAsLong());
      borrowedBytes += isGranted ? missingBytes : 0;
      return isGranted;
    }

    /** Returns to the pool what a budget that holds {@code totalBytes} does not need. */
    public void returnSurplus(long totalBytes) {
      if (borrowedBytes > 0 && totalBytes < minimumBytes + borrowedBytes) {
        long keptBytes = Math.max(0, totalBytes - minimumBytes);
        takeBack(borrowedBytes - keptBytes);
        borrowedBytes = keptBytes;
      }
    }
  }
}
