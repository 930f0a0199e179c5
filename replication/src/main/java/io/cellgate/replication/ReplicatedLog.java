package io.cellgate.replication;

/** One copy's handle on its shard's log. All calls are on the node's event loop. */
public interface ReplicatedLog {
  /**
   * The lease length. A new primary's first position is this far above the last entry before it.
   */
  long LEASE_NANOS = 800_000_000L;

  /**
   * Appends {@code payload} at a position above the process's {@code PositionClock} and above the
   * previous entry. Legal only between {@link Listener#onElected} and {@link Listener#onDeposed}.
   * No listener method runs within this call.
   */
  LogEntry append(byte[] payload);

  /**
   * Asks the primary, this copy or another, to close {@code position} without waiting for its idle
   * interval. It is a hint that never moves a clock; repeated calls are coalesced.
   */
  void requestClosure(long position);

  /** Asks the primary for a new entry soon, and so for a new freshness proof. Also a hint. */
  void requestEntry();

  /**
   * Returns the newest closure whose entry is committed. {@link Listener#onCommit} announces it.
   */
  Closure getClosure();

  /** Returns whether this copy is primary and no other copy can be elected yet. */
  boolean hasLease();

  /** Returns whether this copy counts toward quorums. An unverified copy answers no read. */
  boolean isVerified();

  long getTerm();

  /** Returns the primary of {@link #getTerm} as an index into the shard's copies, or -1. */
  int getPrimaryIndex();

  /** Returns the last entry that is known to be committed and that this copy holds. */
  EntryId getCommitted();

  /** Returns the entry {@code index}, which is committed and above the compacted prefix. */
  LogEntry getCommittedEntry(long index);

  /** Reports that the state machine durably holds everything up to {@code entry}. */
  void compactThrough(EntryId entry);

  /**
   * Starts handing the primary role to the copy {@code copyIndex}, if this copy is primary. Entries
   * appended before {@link Listener#onDeposed} are not lost by the transfer.
   */
  void transferPrimary(int copyIndex);

  /** While {@code draining}, this copy hands the primary role away and is not handed it back. */
  void setDraining(boolean draining);

  /**
   * Counts this copy toward quorums although its disk may be old or empty. Acknowledged writes can
   * be lost, so only an explicit operator command calls it, on every reachable copy of the shard.
   */
  void acceptDataLoss();

  ReplicationStatus getStatus();

  /** Starts a log. No listener method runs before {@link #start} returns. */
  @FunctionalInterface
  interface Factory {
    /** Starts the copy, whose state machine durably holds everything through {@code stored}. */
    ReplicatedLog start(Listener listener, SnapshotStore snapshots, EntryId stored);
  }

  /** Receives the log's events on the event loop. */
  interface Listener {
    /**
     * {@link #getCommitted} or {@link #getClosure} advanced. The state machine pulls entries at its
     * own pace.
     */
    void onCommit();

    /**
     * This copy is primary of {@code term}, whose first entry, an empty one, is {@code firstIndex}.
     */
    void onElected(long term, long firstIndex);

    /** This copy can no longer append. Its uncommitted entries may or may not commit. */
    void onDeposed();

    /**
     * Returns whether a planned transfer of the primary role may happen now. It is repeated for as
     * long as the transfer is due, and must return true after a bounded time.
     */
    default boolean prepareTransfer() {
      return true;
    }

    /**
     * The committed entry {@code index} was created after {@code nanoTime} on this process's clock.
     * Both values increase from call to call, and the call precedes the {@link #onCommit} that
     * first covers {@code index} whenever the proof is known by then. Primaries get proofs too.
     */
    void onFreshnessProof(long nanoTime, long index);
  }
}
