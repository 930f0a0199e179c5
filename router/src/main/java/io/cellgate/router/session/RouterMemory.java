package io.cellgate.router.session;

import static io.cellgate.core.runtime.MemoryTree.createGroup;
import static io.cellgate.core.runtime.MemoryTree.createLeaf;

import io.cellgate.core.runtime.MemoryTree;
import io.cellgate.core.runtime.SharedBudget;
import java.util.List;

/**
 * Divides a router's heap. The caches and arriving replies have fixed parts. What clients make the
 * router hold has a minimum for each {@link Use}, and shares one pool with the catalog. An eighth
 * stays free for the collector and for small uncharged objects. See journal/router-memory-tree.md.
 */
public record RouterMemory(long heapBytes) {
  /** Read once, because the parallel collector changes maxMemory() with its survivor spaces. */
  public static final RouterMemory PROCESS = new RouterMemory(Runtime.getRuntime().maxMemory());

  private static final int PARTS_PER_HEAP = 192;
  private static final long MAX_STATEMENT_CACHE_BYTES = 256L << 20;

  /** A budget that borrows from the pool. Its sizes are in 192ths of the heap. */
  enum Use {
    CONNECTIONS("connections", 6, 64),
    COMMANDS("commands", 6, 24),
    CONNECTION_BUFFERS("connection buffers", 3, 24),
    QUERIES("queries", 18, 64);

    private final String label;
    private final int minimumParts;
    private final int maximumParts;

    Use(String label, int minimumParts, int maximumParts) {
      this.label = label;
      this.minimumParts = minimumParts;
      this.maximumParts = maximumParts;
    }
  }

  /** Returns the size of the read cache, for which the topology sets {@code configuredBytes}. */
  public long getReadCacheBytes(long configuredBytes) {
    return Math.min(configuredBytes, heapBytes / 8);
  }

  public long getStatementCacheBytes() {
    return Math.min(heapBytes / 16, MAX_STATEMENT_CACHE_BYTES);
  }

  /** Returns the limit on large replies that are arriving. Medium ones get half as much again. */
  public long getReplyBytes() {
    return heapBytes / 16;
  }

  long getMinimumBytes(Use use) {
    return heapBytes / PARTS_PER_HEAP * use.minimumParts;
  }

  long getMaximumBytes(Use use) {
    return heapBytes * use.maximumParts / PARTS_PER_HEAP;
  }

  long getPoolBytes() {
    return getAssignableBytes() - createFixedBudgets().capacityBytes();
  }

  /** Returns all budgets. Throws {@link IllegalArgumentException} if they exceed the heap. */
  public MemoryTree createTree() {
    return new MemoryTree(
        "heap",
        heapBytes,
        List.of(createFixedBudgets(), createLeaf("pool of clients and catalog", getPoolBytes())));
  }

  private long getAssignableBytes() {
    return heapBytes - heapBytes / 8;
  }

  private MemoryTree createFixedBudgets() {
    return createGroup(
        "guaranteed",
        createLeaf("read cache", getReadCacheBytes(Long.MAX_VALUE)),
        createLeaf("statement cache", getStatementCacheBytes()),
        createLeaf("arriving replies", getReplyBytes() * 3 / 2),
        createLeaf(Use.CONNECTIONS.label, getMinimumBytes(Use.CONNECTIONS)),
        createLeafWithReserves(Use.COMMANDS),
        createLeafWithReserves(Use.CONNECTION_BUFFERS),
        createLeafWithReserves(Use.QUERIES));
  }

  private MemoryTree createLeafWithReserves(Use use) {
    return createLeaf(
        use.label, getMinimumBytes(use) + SharedBudget.getMaxReserveBytes(getMaximumBytes(use)));
  }
}
