package io.cellgate.replication.log;

import static io.cellgate.replication.ReplicationOptions.UNREAD_CACHE_FACTOR;

import io.cellgate.core.runtime.ThreadSafe;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's budget for entries in memory. A replica may exceed its equal share until the node's
 * total exceeds the budget.
 */
final class EntryCache {
  /** Unsynced entries cannot be evicted, so they may exceed the budget by this much. */
  private static final long MAX_BACKLOG_BYTES = 64 << 20;

  private final long budgetBytes;
  private int replicaCount;
  private long shareBytes;
  @ThreadSafe private final AtomicLong totalBytes = new AtomicLong();

  EntryCache(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  void addReplica() {
    shareBytes = budgetBytes / ++replicaCount;
  }

  void addBytes(long bytes) {
    totalBytes.addAndGet(bytes);
  }

  /** Returns how much a replica with {@code replicaBytes} should evict of what has been read. */
  long getExcessBytes(long replicaBytes) {
    return computeExcessBytes(replicaBytes, 1);
  }

  long getExcessUnreadBytes(long replicaBytes) {
    return computeExcessBytes(replicaBytes, UNREAD_CACHE_FACTOR);
  }

  boolean isBacklogFull(long unsyncedBytes) {
    return totalBytes.get() > UNREAD_CACHE_FACTOR * budgetBytes + MAX_BACKLOG_BYTES
        && unsyncedBytes > MAX_BACKLOG_BYTES / replicaCount;
  }

  private long computeExcessBytes(long replicaBytes, int factor) {
    long usedBytes = totalBytes.get();
    if (usedBytes <= factor * budgetBytes || replicaBytes <= factor * shareBytes) {
      return 0;
    }
    // A quarter more than needed amortizes shifting the replica's list.
    return Math.min(
        usedBytes - factor * budgetBytes * 3 / 4, replicaBytes - factor * shareBytes * 3 / 4);
  }
}
