package io.cellgate.router.session;

import io.cellgate.core.runtime.SharedBudget;
import io.cellgate.mysql.DescriptorBudget;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Counts the connections that have logged in, by {@link SharedBudget} owner. Unlike that budget's
 * reserve, this one lies within the limit, since a socket needs a descriptor before its account is
 * known. Thread-safe.
 */
final class ConnectionShares {
  private final LongSupplier limitSupplier;
  private final Map<Long, Integer> countsByOwner = new HashMap<>();
  private int totalCount;

  ConnectionShares(LongSupplier limitSupplier) {
    this.limitSupplier = limitSupplier;
  }

  /** Grants the reserve only within a small share, and its last share only to administrators. */
  synchronized boolean tryAcquire(long owner, boolean isAdmin) {
    long limit = limitSupplier.getAsLong();
    long reservedCount;
    if (countsByOwner.getOrDefault(owner, 0)
        >= Math.ceilDiv(limit, SharedBudget.SMALL_SHARES_PER_CAPACITY)) {
      reservedCount = DescriptorBudget.computeLoginReserve(limit);
    } else {
      reservedCount = isAdmin ? 0 : limit / SharedBudget.SMALL_SHARES_PER_CAPACITY;
    }
    if (totalCount >= limit - reservedCount) {
      return false;
    }
    totalCount++;
    countsByOwner.merge(owner, 1, Integer::sum);
    return true;
  }

  synchronized void release(long owner) {
    totalCount--;
    countsByOwner.computeIfPresent(owner, (_, count) -> count == 1 ? null : count - 1);
  }
}
