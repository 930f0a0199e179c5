package io.cellgate.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.jspecify.annotations.Nullable;

/**
 * The values of one replica that its node reads for all shards at once, every few milliseconds. A
 * batch of closed positions or of reports then reads this object instead of about fifteen. The log
 * and the state machine each write their part. See journal/shard-slots.md.
 */
public final class ShardSlot {
  /**
   * While batches of closed positions are this frequent, the next is sooner than a request's
   * answer.
   */
  private static final long MAX_BATCH_AGE_NANOS = MILLISECONDS.toNanos(15);

  /** What the last poll left, if the replica is verified and has no gap, fork or clock alarm. */
  public enum Role {
    /** Also from any other call of consensus until the next poll. Only consensus can then tell. */
    UNKNOWN,
    FOLLOWER,
    PRIMARY
  }

  /** Consumes the promise of the primary of {@code term}. */
  interface PromiseConsumer {
    void acceptPromise(long term, ClosedPosition closed);
  }

  private Role role = Role.UNKNOWN;

  /** These three equal the log's own, and the term is durable, unless the role is unknown. */
  private long term;

  private long lastIndex;
  private long lastPosition;

  /** The term of a promise after an unapplied entry, until consensus has received it, or 0. */
  private long promiseTerm;

  private long promiseIndex;
  private long promisePosition;
  private long lastBatchPosition;
  private long nextBatchTime = Long.MIN_VALUE;

  private long appliedIndex;
  private long appliedPosition;
  private long closedIndex;
  private long closedPosition;
  private long firstInDoubtPosition = Long.MAX_VALUE;
  private long awaitedPosition = Long.MAX_VALUE;
  private long writtenBytes;
  private @Nullable Runnable progressListener;

  public Role getRole() {
    return role;
  }

  public long getTerm() {
    return term;
  }

  public long getLastIndex() {
    return lastIndex;
  }

  /** Returns what a primary can promise at {@code clockPosition}. */
  public ClosedPosition createPromise(long clockPosition) {
    return ClosedPosition.createAfter(lastIndex, lastPosition, clockPosition);
  }

  void setRole(Role newRole, long newTerm, EntryId last) {
    role = newRole;
    term = newTerm;
    lastIndex = last.index();
    lastPosition = last.position();
  }

  void clearRole() {
    role = Role.UNKNOWN;
  }

  /**
   * Returns whether this replica follows {@code primaryTerm}, with no entry after {@code index}.
   */
  public boolean acceptsPromise(long primaryTerm, long index) {
    return role == Role.FOLLOWER && term == primaryTerm && index >= lastIndex;
  }

  /** Notes the arrival of {@code position} in a batch. */
  public void recordBatch(long position, long now) {
    long advanceNanos = position - lastBatchPosition;
    lastBatchPosition = position;
    if (advanceNanos > 0 && advanceNanos <= MAX_BATCH_AGE_NANOS) {
      nextBatchTime = now + MAX_BATCH_AGE_NANOS;
    }
  }

  /** Returns a time before which the next batch is expected, so that no request is needed. */
  long getNextBatchTime() {
    return nextBatchTime;
  }

  /**
   * Takes a promise of the present term that no entry of the log can refute, and returns whether it
   * has raised the closed position. The listener runs only if a read waits for that.
   */
  public boolean storePromise(ClosedPosition promise) {
    if (raiseClosedPosition(promise.index(), promise.position())) {
      if (promise.position() >= awaitedPosition) {
        notifyProgress();
      }
      return true;
    }
    if (promise.position()
        > Math.max(getClosedPosition(), promiseTerm == 0 ? 0 : promisePosition)) {
      promiseTerm = term;
      promiseIndex = promise.index();
      promisePosition = promise.position();
    }
    return false;
  }

  /** Passes a stored promise to {@code consumer}, once. */
  void takePromise(PromiseConsumer consumer) {
    long takenTerm = promiseTerm;
    if (takenTerm != 0) {
      promiseTerm = 0;
      consumer.acceptPromise(takenTerm, new ClosedPosition(promiseIndex, promisePosition));
    }
  }

  /** Sets what runs after {@link #storePromise} has raised the closed position. */
  public void setProgressListener(Runnable listener) {
    progressListener = listener;
  }

  public void notifyProgress() {
    if (progressListener != null) {
      progressListener.run();
    }
  }

  /**
   * Records the state machine's {@code applied} entry.
   *
   * @param inDoubtPosition that of its oldest PREPARE without a RESOLVE, or the maximum
   */
  public void setApplied(EntryId applied, long inDoubtPosition) {
    appliedIndex = applied.index();
    appliedPosition = applied.position();
    firstInDoubtPosition = inDoubtPosition;
  }

  /** Raises the closed position if the entry {@code index} is applied; true if it rose. */
  public boolean raiseClosedPosition(long index, long position) {
    if (index > appliedIndex || position <= getClosedPosition()) {
      return false;
    }
    closedIndex = index;
    closedPosition = position;
    return true;
  }

  /** Returns a position at or below which every entry of the shard is applied. */
  public long getClosedPosition() {
    return Math.max(appliedPosition, closedPosition);
  }

  /** Returns the promise that last raised the closed position. */
  public ClosedPosition getAppliedPromise() {
    return new ClosedPosition(closedIndex, closedPosition);
  }

  /** Returns the highest cut in which nothing is in doubt on this shard. */
  public long getResolvedPosition() {
    return firstInDoubtPosition == Long.MAX_VALUE ? getClosedPosition() : firstInDoubtPosition - 1;
  }

  /** Returns the highest position that a primary has sent, applied or not. */
  public long getReceivedPosition() {
    return Math.max(lastPosition, Math.max(closedPosition, lastBatchPosition));
  }

  /** Sets the lowest closed position that a read waits for. The maximum means that none waits. */
  public void setAwaitedPosition(long position) {
    awaitedPosition = position;
  }

  public boolean hasWaitingRead() {
    return awaitedPosition != Long.MAX_VALUE;
  }

  public long getAwaitedPosition() {
    return awaitedPosition;
  }

  public void addWrittenBytes(long byteCount) {
    writtenBytes += byteCount;
  }

  /** Returns the size of the entries that this process has applied. */
  public long getWrittenBytes() {
    return writtenBytes;
  }
}
