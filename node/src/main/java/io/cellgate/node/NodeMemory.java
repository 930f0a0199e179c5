package io.cellgate.node;

import static io.cellgate.core.runtime.MemoryTree.createGroup;
import static io.cellgate.core.runtime.MemoryTree.createLeaf;

import io.cellgate.core.runtime.MemoryTree;
import io.cellgate.node.service.HeapShare;
import io.cellgate.replication.ReplicationOptions;
import java.util.List;

/**
 * The division of a node's heap among its replicas, its log and its network. See
 * journal/memory-tree.md.
 *
 * @param requestBufferBytes the large requests that are arriving; medium ones get half as much more
 */
public record NodeMemory(
    long heapBytes, NodeLimits limits, ReplicationOptions replication, long requestBufferBytes) {
  private static final int HEAP_BYTES_PER_HISTORY_BYTE = 16;
  private static final int HEAP_BYTES_PER_REQUEST_BUFFER_BYTE = 32;
  private static final int HEAP_BYTES_PER_CACHED_LOG_BYTE = 256;

  /** This part of the heap is left to the collector, and to what no budget counts. */
  private static final int HEAP_BYTES_PER_FREE_BYTE = 8;

  /** Decoding a command holds its fragments, their concatenation and the result. */
  private static final int COPIES_PER_DECODED_COMMAND = 3;

  /** Divides {@code heapBytes}. A small heap also shrinks the cache of {@code replication}. */
  public static NodeMemory divideHeap(long heapBytes, ReplicationOptions replication) {
    long historyBytes = heapBytes / HEAP_BYTES_PER_HISTORY_BYTE;
    return new NodeMemory(
        heapBytes,
        NodeLimits.createWithHistory(historyBytes, historyBytes / 2),
        replication.limitCachedBytes(heapBytes / HEAP_BYTES_PER_CACHED_LOG_BYTE),
        heapBytes / HEAP_BYTES_PER_REQUEST_BUFFER_BYTE);
  }

  /**
   * Returns all budgets, grouped by what happens at their limit.
   *
   * @throws IllegalArgumentException if they do not fit the heap
   */
  public MemoryTree createTree() {
    long historyBytes = limits.historyBytes();
    MemoryTree reserved =
        createGroup(
            "reserved for the log",
            HeapShare.RECENT_VERSIONS.createLeaf(historyBytes),
            HeapShare.PREPARED_WRITES.createLeaf(historyBytes),
            HeapShare.CROSS_SHARD_OUTCOMES.createLeaf(historyBytes),
            createLeaf("log entries", replication.getMaxUnreadBytes()),
            createLeaf("decoding", COPIES_PER_DECODED_COMMAND * limits.maxTransactionBytes()));
    MemoryTree refusable =
        createGroup(
            "refusable",
            createLeaf(
                "open transactions",
                limits.getOpenTransactionBytes() + limits.getTransactionGrowthBytes()),
            createLeaf("arriving requests", requestBufferBytes + requestBufferBytes / 2),
            HeapShare.UNANSWERED_REQUESTS.createLeaf(historyBytes),
            HeapShare.WAITING_READS.createLeaf(historyBytes),
            HeapShare.SNAPSHOT_OVERLAYS.createLeaf(historyBytes),
            HeapShare.DEADLOCK_PROBES.createLeaf(historyBytes),
            createLeaf("arriving copies", limits.getStateBufferBytes() + limits.cutBufferBytes()));
    MemoryTree evictable =
        createGroup(
            "evictable",
            HeapShare.SINGLE_SHARD_OUTCOMES.createLeaf(historyBytes),
            HeapShare.COMMAND_FRAGMENTS.createLeaf(historyBytes));
    MemoryTree free = createLeaf("free", heapBytes / HEAP_BYTES_PER_FREE_BYTE);
    return new MemoryTree("heap", heapBytes, List.of(reserved, refusable, evictable, free));
  }
}
