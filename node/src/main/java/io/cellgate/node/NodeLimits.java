package io.cellgate.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The memory and time bounds of a node.
 *
 * @param historyNanos how far below its closed position a replica can read
 * @param maxPinnedHistoryNanos how far open read-write transactions can extend that on a primary
 * @param historyBytes recent versions in memory, of all replicas; above it bulk writes wait, above
 *     twice it all do. The unanswered requests and the open transactions may each use as much again
 * @param maxTransactionBytes one transaction's writes and locks on this shard, as held in memory
 * @param maxEntryBytes a larger commit or PREPARE is logged as several entries
 * @param outcomeRetentionNanos the least time for which a commit's outcome can be asked for
 * @param inDoubtTimeoutNanos how long a participant waits for RESOLVE before it asks the others
 * @param flushIntervalNanos how often an engine with new rows is flushed, which lets the log be
 *     truncated
 * @param cutBufferBytes the bytes that copies of retained snapshots have in flight and in memory
 */
public record NodeLimits(
    long historyNanos,
    long maxPinnedHistoryNanos,
    long historyBytes,
    long maxTransactionBytes,
    int maxEntryBytes,
    int maxWaitingReads,
    int maxRetainedSnapshots,
    long outcomeRetentionNanos,
    long inDoubtTimeoutNanos,
    long flushIntervalNanos,
    long cutBufferBytes,
    KeyLists keyLists) {
  /**
   * The longest lists of key hashes that a router gets. Beyond one, it must assume that any key of
   * the shard is affected.
   */
  public record KeyLists(int maxChanges, int maxInDoubtKeys, int maxTransactionKeys) {
    public static final KeyLists DEFAULT = new KeyLists(8192, 256, 256);

    /** Returns these limits with at most {@code maxCount} changes. */
    public KeyLists limitChanges(int maxCount) {
      return new KeyLists(Math.min(maxChanges, maxCount), maxInDoubtKeys, maxTransactionKeys);
    }
  }

  /**
   * Returns the size above which a command is encoded and decoded off the event loop. It shrinks
   * with {@link #maxEntryBytes}, so that a test with tiny entries takes both paths.
   */
  public long getMaxInlineCodecBytes() {
    return Math.min(128 << 10, 16L * maxEntryBytes);
  }

  /** Returns the limit on the open transactions of all primaries of the node. */
  long getOpenTransactionBytes() {
    return Math.max(historyBytes, 2 * maxTransactionBytes);
  }

  /** Returns by how much the open transactions grow before they are measured again. */
  long getTransactionGrowthBytes() {
    return getOpenTransactionBytes() / 4;
  }

  /** Like {@link #cutBufferBytes}, for copies of a shard's state. Running copies divide both. */
  long getStateBufferBytes() {
    return computeCopyBufferBytes(historyBytes);
  }

  /** 32 MiB allow 800 MB/s across a 40 ms round trip. */
  private static long computeCopyBufferBytes(long historyBytes) {
    return Math.clamp(historyBytes / 4, 1 << 20, 32 << 20);
  }

  /** Returns the defaults with {@code historyBytes}, which one transaction may fill. */
  public static NodeLimits createWithHistory(long historyBytes) {
    return createWithHistory(historyBytes, historyBytes);
  }

  static NodeLimits createWithHistory(long historyBytes, long maxTransactionBytes) {
    return new NodeLimits(
        SECONDS.toNanos(7),
        SECONDS.toNanos(60),
        historyBytes,
        Math.min(64 << 20, maxTransactionBytes),
        256 << 10,
        32_768,
        64,
        SECONDS.toNanos(20),
        MILLISECONDS.toNanos(700),
        SECONDS.toNanos(60),
        computeCopyBufferBytes(historyBytes),
        KeyLists.DEFAULT);
  }
}
