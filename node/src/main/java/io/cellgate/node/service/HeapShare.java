package io.cellgate.node.service;

import io.cellgate.core.runtime.MemoryTree;
import java.util.Locale;

/** The budgets of a node's heap that are in proportion to its history. */
public enum HeapShare {
  /** Bulk writes wait above the history's budget, and all writes above twice that. */
  RECENT_VERSIONS(2, 0),
  PREPARED_WRITES(1.25, 0),
  CROSS_SHARD_OUTCOMES(1.5, 3 << 19),
  UNANSWERED_REQUESTS(1, 0),
  WAITING_READS(0.5, 1 << 20),
  SNAPSHOT_OVERLAYS(1, 0),

  /** From 32 MiB, over twice the visits that wide steps make in the 2 s for which they are kept. */
  DEADLOCK_PROBES(0.25, 1 << 20),
  SINGLE_SHARD_OUTCOMES(0.5, 1 << 20),
  COMMAND_FRAGMENTS(0.5, 0);

  private final double historyFactor;
  private final long minBytes;

  HeapShare(double historyFactor, long minBytes) {
    this.historyFactor = historyFactor;
    this.minBytes = minBytes;
  }

  public long computeBytes(long historyBytes) {
    return Math.max((long) (historyBytes * historyFactor), minBytes);
  }

  MemoryBudget createBudget(long historyBytes) {
    return new MemoryBudget(computeBytes(historyBytes));
  }

  public MemoryTree createLeaf(long historyBytes) {
    return MemoryTree.createLeaf(
        name().toLowerCase(Locale.ROOT).replace('_', ' '), computeBytes(historyBytes));
  }
}
