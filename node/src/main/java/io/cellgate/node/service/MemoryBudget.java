package io.cellgate.node.service;

import io.cellgate.core.runtime.ThreadSafe;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A number of bytes that the replicas of a node share. One replica can use all of it, and each of
 * the others still gets half of an equal share, so the sum stays below 1.5 times the capacity.
 */
public final class MemoryBudget {
  private final long capacityBytes;
  @ThreadSafe private final AtomicLong usedBytes = new AtomicLong();
  private int accountCount;

  public MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  int getAccountCount() {
    return accountCount;
  }

  /** Returns whether all accounts exceed {@code factor} times the capacity. */
  public boolean isExceeded(double factor) {
    return usedBytes.get() > (long) (capacityBytes * factor);
  }

  public Account openAccount() {
    accountCount++;
    return new Account();
  }

  /** One replica's use of the budget. */
  public final class Account {
    private long recordedBytes;

    private Account() {}

    public long getUsedBytes() {
      return recordedBytes;
    }

    public long getOtherAccountsBytes() {
      return usedBytes.get() - recordedBytes;
    }

    public boolean isBudgetUnused() {
      return usedBytes.get() == 0;
    }

    /**
     * Returns whether all accounts and {@code extraBytes} exceed {@code factor} times the capacity.
     */
    public boolean isBudgetExceeded(double factor, long extraBytes) {
      return usedBytes.get() + extraBytes > (long) (capacityBytes * factor);
    }

    /** Records the replica's usage, which the other accounts then count. */
    public void setUsedBytes(long byteCount) {
      if (byteCount != recordedBytes) {
        usedBytes.addAndGet(byteCount - recordedBytes);
        recordedBytes = byteCount;
      }
    }

    /** Returns how much this replica may use of a budget of {@code factor} times the capacity. */
    public long getLimitBytes(double factor) {
      long scaledBytes = (long) (capacityBytes * factor);
      return Math.max(scaledBytes - getOtherAccountsBytes(), scaledBytes / (2L * accountCount));
    }

    void close() {
      setUsedBytes(0);
      accountCount--;
    }
  }
}
