package io.cellgate.replication.consensus;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.GapOptions;
import io.cellgate.replication.health.BulkPacer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Everything outside the log that {@link Consensus} observes or causes. Replicas are indexes of a
 * {@link PeerTable}.
 */
public interface ConsensusHost {
  /** The index of a replica whose node has sent this process no health report. */
  long NO_REPORT = -1;

  long nanoTime();

  /** Returns a time from which the replicas of one node align their idle timers. */
  default long getTimerPhase() {
    return 0;
  }

  /** Returns whether other replicas write to the same log, and share its syncs. */
  default boolean sharesLog() {
    return false;
  }

  /** Returns a time before which a batch of closed positions is expected, without any request. */
  default long getNextBatchTime() {
    return Long.MIN_VALUE;
  }

  /** Returns whether the node closes the positions of its idle primaries, in its own messages. */
  default boolean closesIdleShards() {
    return false;
  }

  /** Returns the lowest recovery epoch that a shard may start in the process's generation. */
  default long getGenerationEpoch() {
    return 0;
  }

  RandomGenerator getRandom();

  boolean isConnected(int replica);

  /**
   * Returns whether {@code replica} has probably failed, so that an election need not wait for its
   * lease. A wrong answer costs only time and open transactions.
   */
  boolean isSuspected(int replica);

  /** Returns whether {@code replica} is connected and its send queue has room for entries. */
  boolean isWritable(int replica);

  /** Sends {@code message} with the current position clock, or drops it if not connected. */
  void send(int replica, RaftMessage message);

  /** Tells {@code replica} to copy the state machine's image from a peer. */
  SnapshotTransfer sendSnapshot(int replica, long term);

  boolean isDiskStalled();

  /** Reports proof that this machine was reverted, which concerns all replicas of its node. */
  void reportRevert(String evidence);

  /** Returns whether this replica's node is much slower than its peers. */
  boolean isSlow();

  /** Returns whether the node of {@code replica} has reported itself as slow. */
  boolean isPeerSlow(int replica);

  /** Returns whether the link to the node of {@code replica} works in both directions. */
  boolean isReachable(int replica);

  /**
   * Returns through which commit {@code replica} last reported to store the whole history, or
   * {@link #NO_REPORT}. It is 0 while the replica lacks entries that it once had.
   */
  default long getReportedIndex(int replica) {
    return NO_REPORT;
  }

  default GapOptions.Usage getGapUsage() {
    return GapOptions.Usage.BELOW_TARGET;
  }

  /** Returns the limit with which {@link #getGapUsage} compares the log after the node's gaps. */
  default long getGapLimitBytes() {
    return Long.MAX_VALUE;
  }

  /** Returns the pacer of old entries to the node of {@code replica}. */
  BulkPacer getPacer(int replica);

  /** A follower's copy of an image. */
  interface SnapshotTransfer {
    /** Returns the last entry of the image that the follower copies or has installed, or null. */
    @Nullable EntryId findImageEntry();

    /** Returns whether the transfer has ended, successfully or not. */
    boolean isFinished();

    void cancel();
  }
}
