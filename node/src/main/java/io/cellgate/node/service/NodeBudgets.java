package io.cellgate.node.service;

import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.replication.consensus.RateLimiter;

/**
 * The limits that hold for all replicas of a node together. See journal/node-budgets.md.
 *
 * @param history recent versions, and the commits that a primary has not applied yet
 * @param requests large requests that are not answered yet
 * @param snapshotOverlays the versions that retained snapshots keep in memory
 * @param snapshotFiles the disk space that retained snapshots take, whose limit is the free space
 * @param unflushedLog applied entries that a restart would replay; above it, engines are flushed
 * @param blockingTasks threads for the replicas' disk work. The log's writer is not among them, so
 *     that it never waits for one
 * @param pointReads reads of single keys that miss memory
 * @param bulkReads other reads that miss memory, apart so that they delay no point read
 * @param stateImports replicas that receive their shard's whole state
 * @param stateSendRate the bytes of the states that this node sends
 */
public record NodeBudgets(
    MemoryBudget history,
    MemoryBudget requests,
    MemoryBudget snapshotOverlays,
    MemoryBudget snapshotFiles,
    MemoryBudget unflushedLog,
    BulkTransactions bulkTransactions,
    ConcurrencyLimit blockingTasks,
    DiskQueue pointReads,
    DiskQueue bulkReads,
    ConcurrencyLimit flushes,
    ConcurrencyLimit snapshotScans,
    ConcurrencyLimit snapshotCopies,
    ConcurrencyLimit stateImports,
    RateLimiter stateSendRate) {
  private static final long MAX_UNFLUSHED_LOG_BYTES = 256 << 20;
  private static final int MAX_BLOCKING_TASKS = 24;
  private static final int MAX_POINT_READ_THREADS = 32;
  private static final int MAX_BULK_READ_THREADS = 8;
  private static final int MAX_QUEUED_DISK_READS = 8192;
  private static final int MAX_FLUSHES = 2;
  private static final int MAX_SNAPSHOT_SCANS = 8;
  private static final int MAX_SNAPSHOT_COPIES = 8;
  private static final int MAX_STATE_IMPORTS = 8;
  private static final long STATE_SEND_BYTES_PER_SECOND = 64 << 20;

  /** Returns budgets of which each one for memory has {@code memoryBytes}. */
  public static NodeBudgets create(
      long memoryBytes, int maxWaitingReads, EventLoop loop, Counters counters) {
    int queueCapacity = Math.min(maxWaitingReads, MAX_QUEUED_DISK_READS);
    return new NodeBudgets(
        new MemoryBudget(memoryBytes),
        new MemoryBudget(memoryBytes),
        new MemoryBudget(memoryBytes),
        new MemoryBudget(Long.MAX_VALUE),
        new MemoryBudget(MAX_UNFLUSHED_LOG_BYTES),
        new BulkTransactions(memoryBytes / 4),
        new ConcurrencyLimit(MAX_BLOCKING_TASKS),
        new DiskQueue(loop, MAX_POINT_READ_THREADS, queueCapacity, counters),
        new DiskQueue(loop, MAX_BULK_READ_THREADS, queueCapacity, counters),
        new ConcurrencyLimit(MAX_FLUSHES),
        new ConcurrencyLimit(MAX_SNAPSHOT_SCANS),
        new ConcurrencyLimit(MAX_SNAPSHOT_COPIES),
        new ConcurrencyLimit(MAX_STATE_IMPORTS),
        new RateLimiter(STATE_SEND_BYTES_PER_SECOND, loop.nanoTime()));
  }
}
