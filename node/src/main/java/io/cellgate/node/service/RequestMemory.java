package io.cellgate.node.service;

import org.jspecify.annotations.Nullable;

/** Bounds the bytes of the large requests that a replica has received and not yet answered. */
public final class RequestMemory {
  /** A smaller one is counted where it waits: as a read, or with its transaction. */
  public static final int MIN_COUNTED_BYTES = 4 << 10;

  private final MemoryBudget.Account account;

  public RequestMemory(MemoryBudget.Account account) {
    this.account = account;
  }

  /** Returns the action that releases {@code requestBytes}, or null if they do not fit. */
  public @Nullable Runnable tryReserve(int requestBytes) {
    if (requestBytes < MIN_COUNTED_BYTES) {
      return () -> {};
    }
    long usedBytes = account.getUsedBytes();
    if (!account.isBudgetUnused() && usedBytes + requestBytes > account.getLimitBytes(1)) {
      return null;
    }
    account.setUsedBytes(usedBytes + requestBytes);
    return () -> account.setUsedBytes(account.getUsedBytes() - requestBytes);
  }
}
