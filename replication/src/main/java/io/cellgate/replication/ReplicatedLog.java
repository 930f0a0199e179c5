package io.cellgate.replication;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.copy.CopyService;
import io.cellgate.replication.health.BackgroundThrottle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One replica's handle on its shard's log. All calls are on the node's event loop. */
public interface ReplicatedLog {
  /** The lease length. A term's first write is this far above the last entry of earlier terms. */
  long LEASE_NANOS = 800_000_000L;

  /**
   * Appends {@code payload} at a position above the process's {@code PositionClock} and above the
   * previous entry. Legal only between {@link Listener#onElected} and {@link Listener#onDeposed}.
   * No listener method runs within this call.
   */
  LogEntry append(byte[] payload);

  /** Is {@link #append}, or returns null if the entry would be above {@code maxPosition}. */
  @Nullable LogEntry tryAppend(byte[] payload, long maxPosition);

  /**
   * Under load, a node sends and syncs new entries once per write cycle. It then returns true, and
   * runs {@code task} just before the next one, so an entry that it appends is committed no later.
   */
  boolean tryHoldUntilCycle(Runnable task);

  /**
   * Asks the primary, this replica or another, to close {@code position} without waiting for its
   * idle interval. It is a hint that never moves a clock; repeated calls are coalesced.
   */
  void requestClosedPosition(long position);

  /** Asks the primary for a new entry soon, and so for a new freshness proof. Also a hint. */
  void requestEntry();

  /**
   * Returns the newest closed position whose entry is committed. {@link Listener#onClosedPosition}
   * announces it.
   */
  ClosedPosition getClosedPosition();

  /**
   * Returns the entries above {@code appliedIndex} and at or below {@code position}, committed or
   * not, provided that only empty entries can otherwise commit there. Returns null if that is not
   * certain, or if they are more than {@code maxCount}.
   */
  @Nullable List<LogEntry> findPendingEntries(long appliedIndex, long position, int maxCount);

  /** Returns whether this replica is primary and no other replica can write yet. */
  boolean hasLease();

  /** Returns whether this replica is verified, and its log has no gap. */
  boolean canServeReads();

  /** Returns whether this replica is a verified spare that counts toward quorums, gap or not. */
  boolean isVotingSpare();

  long getTerm();

  /**
   * Returns the primary of {@link #getTerm} as an index into the members of {@link
   * #getConfiguration}, or -1.
   */
  int getPrimaryIndex();

  /** Returns the primary of {@link #getTerm}, which need not be a member, or null. */
  @Nullable ReplicaSpec findPrimary();

  /** Returns the last configuration in this replica's log, committed or not. */
  ShardConfiguration getConfiguration();

  /**
   * Returns the last configuration that is known here to be committed. A replica may delete its
   * data once that of any replica omits it, at or above the version that was to add it.
   */
  ShardConfiguration getCommittedConfiguration();

  /**
   * Appends {@code next}, which a {@code with} method of {@link #getConfiguration} has returned,
   * and returns null, or returns why it is refused. The primaries finish a move by themselves, or
   * drop a learner that does not answer for 30 s. A learner's id must never have been used before.
   */
  @Nullable String changeConfiguration(ShardConfiguration next);

  /** Returns the last entry of this replica's log, committed or not. */
  EntryId getLastAppended();

  /**
   * Returns the last entry that is known to be committed and that this replica holds, before any
   * gap.
   */
  EntryId getCommitted();

  /**
   * Returns the entry {@code index}, which is committed and above the compacted prefix. The state
   * machine must store the last {@link ShardConfiguration} entry, and otherwise ignore those.
   */
  LogEntry getCommittedEntry(long index);

  /**
   * Returns whether {@link #getCommittedEntry} has the entry {@code index} in memory. Otherwise it
   * is read in the background, and {@link Listener#onCommit} follows.
   */
  boolean prefetchEntry(long index);

  /** Reports that the state machine durably holds everything up to {@code entry}. */
  void compactThrough(EntryId entry);

  /**
   * Starts handing the primary role to the member {@code replicaIndex}, if this replica is primary.
   * Entries appended before {@link Listener#onDeposed} are not lost by the transfer.
   */
  void transferPrimary(int replicaIndex);

  /** While {@code draining}, this replica hands the primary role away and is not handed it back. */
  void setDraining(boolean draining);

  /**
   * Counts this replica toward quorums although its disk may be old or empty. Acknowledged writes
   * can be lost, so only an explicit operator command calls it, on every reachable replica of the
   * shard. A later call replaces an earlier one.
   *
   * @param newestLast the term and last index of the newest log among those replicas; this replica
   *     helps elect no older log. Its position is the highest position clock in the cluster
   * @param minEpoch the lowest {@link RecoveryEpoch} that the recovery may start
   */
  void acceptDataLoss(EntryId newestLast, long minEpoch);

  /**
   * Precedes {@link #acceptDataLoss}. If this log has a gap that ends after {@code completeLast},
   * the newest entry whose whole history a reachable replica holds, it discards the entries after
   * that gap and counts as an empty disk.
   *
   * @param listedPosition the highest position clock when the command listed the logs. After a
   *     commit above it the call does nothing, because the shard has had a quorum since
   */
  void abandonGapAbove(EntryId completeLast, long listedPosition);

  CommittedHistory getCommittedHistory();

  /**
   * Compares this primary's log with the commits of {@code history} that no forced recovery has
   * discarded. It can read the disk.
   */
  HistoryComparison compareHistory(CommittedHistory history);

  BackgroundThrottle getBackgroundThrottle();

  ReplicationStatus getStatus();

  CopyService getCopyService();

  LogTail getTail();

  /** Starts a log. No listener method runs before {@link #start} returns. */
  @FunctionalInterface
  interface Factory {
    /** Starts the replica, whose state machine durably holds everything through {@code stored}. */
    ReplicatedLog start(Listener listener, SnapshotStore snapshots, EntryId stored);
  }

  /** Receives the log's events on the event loop. */
  interface Listener {
    /** Returns the slot that the state machine shares with the log, which asks for it once. */
    default ShardSlot getSlot() {
      return new ShardSlot();
    }

    /** {@link #getCommitted} advanced. The state machine pulls entries at its own pace. */
    void onCommit();

    /** {@link #getClosedPosition} advanced. */
    default void onClosedPosition() {
      onCommit();
    }

    /**
     * This replica is primary of {@code term}, whose first entry, an empty one, is {@code
     * firstIndex}. This follows the end of all earlier leases, so that entry may be applied
     * already.
     */
    void onElected(long term, long firstIndex);

    /** This replica can no longer append. Its uncommitted entries may or may not commit. */
    void onDeposed();

    /**
     * Returns whether a planned transfer of the primary role may happen now. It is repeated for as
     * long as the transfer is due, and must return true after a bounded time.
     */
    default boolean prepareTransfer() {
      return true;
    }

    /** Returns whether this primary may now make a voter of the learner of that configuration. */
    default boolean permitsPromotion(long configurationVersion) {
      return true;
    }

    /**
     * The committed entry {@code index} was created after {@code proofTime}, a {@code
     * PositionClock#getProofTime}. Both values increase from call to call, and the call precedes
     * the {@link #onCommit} that first covers {@code index} whenever the proof is known by then.
     * Primaries get proofs too.
     */
    void onFreshnessProof(long proofTime, long index);
  }
}
