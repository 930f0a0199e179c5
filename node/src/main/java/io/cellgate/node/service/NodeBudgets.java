package io.cellgate.node.service;

import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.replication.consensus.RateLimiter;

/**
 * The limits that hold for all replicas of a node together. See journal/node-budgets.md.
 *
 * @param history recent versions, and the commits that a primary has not applied yet
 * @param evictionBacklog history that is over its limit and on its way into the engines; above it,
 *     the replicas that would add to it wait
 * @param fragments the applied entries of commands whose last entry is not applied yet
 * @param preparedWrites the writes of the PREPAREs that have no RESOLVE
 * @param ownPrepares those of them that the node's primaries have logged
 * @param requests large requests that are not answered yet
 * @param waitingReads reads that wait for a position or for an outcome
 * @param commitOutcomes the outcomes and outputs of recent single-shard commits
 * @param loggedOutcomes the outcomes of cross-shard commits, and fences; above it, writes wait
 * @param recentLoggedOutcomes those of them that are not overdue for collection
 * @param probeVisits the transactions that recent deadlock probes have visited
 * @param snapshotOverlays the versions that retained snapshots keep in memory
 * @param snapshotFiles the disk space that retained snapshots take, whose limit is the free space
 * @param unflushedLog applied entries that a restart would replay; above it, engines are flushed
 * @param blockingTasks threads for the replicas' disk work. The log's writer is not among them, so
 *     that it never waits for one
 * @param readLoads what reads at a cut miss in memory
 * @param transactionLoads what read-write transactions miss, apart so that no read delays them
 * @param commandEncodings large commands that are being encoded, whose copies are in no budget
 * @param commandDecodings the same for those that are being decoded
 * @param ingestions table files that are being written to the engines
 * @param awaitedCheckpoints checkpoints of retained snapshots for which a request waits
 * @param deferredCheckpoints those for which none waits
 * @param stateImports replicas that receive their shard's whole state
 * @param probeEdgeRate the edges that deadlock probes follow
 * @param mediumWriteRate the writes of medium transactions that overtake waiting bulk writes
 * @param stateSendRate the bytes of the states that this node sends
 */
public record NodeBudgets(
    MemoryBudget history,
    MemoryBudget evictionBacklog,
    MemoryBudget fragments,
    MemoryBudget preparedWrites,
    PrepareBudget ownPrepares,
    MemoryBudget requests,
    MemoryBudget waitingReads,
    MemoryBudget commitOutcomes,
    MemoryBudget loggedOutcomes,
    MemoryBudget recentLoggedOutcomes,
    MemoryBudget probeVisits,
    MemoryBudget snapshotOverlays,
    MemoryBudget snapshotFiles,
    MemoryBudget unflushedLog,
    BulkTransactions bulkTransactions,
    ConcurrencyLimit blockingTasks,
    DiskQueues readLoads,
    DiskQueues transactionLoads,
    ConcurrencyLimit commandEncodings,
    ConcurrencyLimit commandDecodings,
    ConcurrencyLimit ingestions,
    ConcurrencyLimit flushes,
    ConcurrencyLimit rowPreloads,
    ConcurrencyLimit snapshotScans,
    ConcurrencyLimit snapshotCopies,
    ConcurrencyLimit awaitedCheckpoints,
    ConcurrencyLimit deferredCheckpoints,
    ConcurrencyLimit stateImports,
    RateLimiter probeEdgeRate,
    RateLimiter mediumWriteRate,
    RateLimiter stateSendRate) {
  private static final long MAX_UNFLUSHED_LOG_BYTES = 256 << 20;
  private static final int MAX_BLOCKING_TASKS = 24;
  private static final int MAX_READ_LOAD_THREADS = 32;
  private static final int MAX_TRANSACTION_LOAD_THREADS = 16;
  private static final int MAX_QUEUED_DISK_READS = 8192;
  private static final int MIN_LOADED_ROW_BYTES = 4 << 20;
  private static final int MAX_FLUSHES = 2;
  private static final int MAX_INGESTIONS = 2;
  private static final int MAX_ROW_PRELOADS = 2;
  private static final int MAX_SNAPSHOT_SCANS = 8;
  private static final int MAX_SNAPSHOT_COPIES = 8;
  private static final int MAX_STATE_IMPORTS = 8;
  private static final long PROBE_EDGES_PER_SECOND = 25_000;
  private static final long STATE_SEND_BYTES_PER_SECOND = 64 << 20;

  /** Over the 7 s of history, that rate takes about a tenth of its budget. */
  private static final int MEDIUM_WRITE_FILL_SECONDS = 64;

  /** Returns budgets whose memory is in proportion to {@code memoryBytes}. */
  public static NodeBudgets create(
      long memoryBytes, int maxWaitingReads, EventLoop loop, Counters counters) {
    long nanoTime = loop.nanoTime();
    int queueCapacity = Math.min(maxWaitingReads, MAX_QUEUED_DISK_READS);
    MemoryBudget preparedWrites = HeapShare.PREPARED_WRITES.createBudget(memoryBytes);
    long outcomeBytes = HeapShare.CROSS_SHARD_OUTCOMES.computeBytes(memoryBytes);
    // Both classes of request together, runnable and waiting, take half of the heap's free part.
    long loadedRowBytes = Math.max(memoryBytes / 4, MIN_LOADED_ROW_BYTES);
    return new NodeBudgets(
        new MemoryBudget(memoryBytes),
        new MemoryBudget(memoryBytes / 2),
        HeapShare.COMMAND_FRAGMENTS.createBudget(memoryBytes),
        preparedWrites,
        new PrepareBudget(preparedWrites),
        HeapShare.UNANSWERED_REQUESTS.createBudget(memoryBytes),
        HeapShare.WAITING_READS.createBudget(memoryBytes),
        HeapShare.SINGLE_SHARD_OUTCOMES.createBudget(memoryBytes),
        new MemoryBudget(outcomeBytes),
        new MemoryBudget(outcomeBytes * 2 / 3),
        HeapShare.DEADLOCK_PROBES.createBudget(memoryBytes),
        HeapShare.SNAPSHOT_OVERLAYS.createBudget(memoryBytes),
        new MemoryBudget(Long.MAX_VALUE),
        new MemoryBudget(MAX_UNFLUSHED_LOG_BYTES),
        new BulkTransactions(memoryBytes / 4),
        new ConcurrencyLimit(MAX_BLOCKING_TASKS),
        DiskQueues.create(loop, MAX_READ_LOAD_THREADS, queueCapacity, loadedRowBytes, counters),
        DiskQueues.create(
            loop, MAX_TRANSACTION_LOAD_THREADS, queueCapacity, loadedRowBytes, counters),
        new ConcurrencyLimit(1),
        new ConcurrencyLimit(1),
        new ConcurrencyLimit(MAX_INGESTIONS),
        new ConcurrencyLimit(MAX_FLUSHES),
        new ConcurrencyLimit(MAX_ROW_PRELOADS),
        new ConcurrencyLimit(MAX_SNAPSHOT_SCANS),
        new ConcurrencyLimit(MAX_SNAPSHOT_COPIES),
        new ConcurrencyLimit(1),
        new ConcurrencyLimit(1),
        new ConcurrencyLimit(MAX_STATE_IMPORTS),
        new RateLimiter(PROBE_EDGES_PER_SECOND, nanoTime),
        new RateLimiter(memoryBytes / MEDIUM_WRITE_FILL_SECONDS, nanoTime),
        new RateLimiter(STATE_SEND_BYTES_PER_SECOND, nanoTime));
  }

  /** Returns the number of running replicas, each of which has one account of {@link #history}. */
  public int getReplicaCount() {
    return history.getAccountCount();
  }
}
