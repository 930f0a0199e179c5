package io.cellgate.router.commit;

import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.router.cluster.StrongCut;
import io.cellgate.transport.protocol.StatementOptions;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The cut of a transaction's statements, and the rules by which its level takes snapshots. */
final class SnapshotState {
  private IsolationLevel isolation;
  private long cut;
  private int statementBatch;
  private int snapshotBatch = StatementOptions.NO_SNAPSHOT;
  private boolean isStatementDeclared;
  private boolean locksRows;
  private boolean readsWithoutLocks = true;
  private boolean hasLaterReads;

  /** The round that began after the snapshot was requested, or null until it has ended. */
  private @Nullable StrongCut round;

  /** The answers of the shards that missed {@link #round}. It grows as they arrive. */
  private Map<Integer, Long> lateLimitByShard = Map.of();

  private boolean isPaged;
  private boolean isPaced;
  private boolean defersMove;

  /** The position of the newest current row that the statement has read. */
  private long currentPosition;

  SnapshotState(IsolationLevel isolation) {
    this.isolation = isolation;
  }

  void beginStatement(int firstBatch, Footprint footprint) {
    statementBatch = firstBatch;
    isStatementDeclared = true;
    isPaced = false;
    isPaged = false;
    // After a duplicate that the snapshot lacks, a locking SELECT returns it, as in InnoDB. Each
    // write still moves the snapshot to the rows that it locks, so no update is lost.
    defersMove = getDeferredPosition() > 0 && footprint.locks() && !footprint.mayWrite();
    currentPosition = 0;
    locksRows = footprint.locks();
    readsWithoutLocks = !locksRows;
    hasLaterReads = footprint.scope() == Footprint.Scope.CLUSTER;
    if (hasLaterReads) {
      tryMarkPaged();
    }
  }

  /** Returns whether the plan can read rows in a later batch, even without a continuation. */
  boolean hasLaterReads() {
    return hasLaterReads;
  }

  boolean locksRows() {
    return locksRows;
  }

  /** Returns true at most once for each statement, so that one of its batches waits for a pacer. */
  boolean tryMarkPaced() {
    boolean wasPaced = isPaced;
    isPaced = true;
    return !wasPaced;
  }

  boolean isFirstOfStatement(int batch) {
    return batch == statementBatch;
  }

  void requireSnapshot() {
    readsWithoutLocks = true;
  }

  void deferMove() {
    defersMove = isRepeatable() && snapshotBatch < statementBatch;
  }

  void recordCurrentPosition(long position) {
    currentPosition = Math.max(currentPosition, position);
  }

  long getDeferredPosition() {
    return currentPosition > cut ? currentPosition : 0;
  }

  /** One snapshot is serializable by itself, so an autocommit query needs no locks. */
  void markAutocommit() {
    if (isolation == IsolationLevel.SERIALIZABLE && !locksRows) {
      isolation = IsolationLevel.REPEATABLE_READ;
    }
  }

  /**
   * Chooses the cut of {@code batch}. The router's clock has heard every primary that granted a
   * lock, so a snapshot at {@code clockPosition} has all that the previous holders committed.
   */
  void startBatch(int batch, long clockPosition) {
    boolean takesSnapshot =
        switch (isolation) {
          case READ_COMMITTED -> batch == statementBatch;
          case REPEATABLE_READ ->
              readsWithoutLocks && snapshotBatch == StatementOptions.NO_SNAPSHOT;
          case SERIALIZABLE -> false;
        };
    if (takesSnapshot) {
      snapshotBatch = batch;
      round = null;
      lateLimitByShard = Map.of();
    }
    if (takesSnapshot || cut == 0) {
      raiseCut(clockPosition);
    }
  }

  /** Returns whether {@code batch} takes a snapshot for a client's reads without locks. */
  boolean canUseStrongCut(int batch) {
    return batch == snapshotBatch && readsWithoutLocks && isStatementDeclared;
  }

  boolean isPerStatement() {
    return isolation == IsolationLevel.READ_COMMITTED;
  }

  /**
   * Returns whether a locking statement of READ COMMITTED reads in several batches, and locks
   * ranges.
   */
  boolean isPaged() {
    return isPaged;
  }

  /**
   * Notes that the statement reads in several batches, and returns whether {@link #isPaged}
   * changed.
   */
  boolean tryMarkPaged() {
    boolean wasPaged = isPaged;
    isPaged = isPerStatement() && locksRows;
    return isPaged && !wasPaged;
  }

  /** Returns whether later statements read the present cut. */
  boolean isRepeatable() {
    return !isPerStatement() && snapshotBatch != StatementOptions.NO_SNAPSHOT;
  }

  void addStrongCut(StrongCut strongCut) {
    raiseCut(strongCut.position());
    round = strongCut;
  }

  /** Takes limits that did not raise the cut, if {@code batch} has taken the present snapshot. */
  void setLateLimits(int batch, Map<Integer, Long> limitByShard) {
    if (batch == snapshotBatch) {
      lateLimitByShard = limitByShard;
    }
  }

  private long getUncertaintyLimit(int shard) {
    if (round == null || round.getLimit(shard) == StrongCut.NO_ANSWER) {
      return lateLimitByShard.getOrDefault(shard, StatementOptions.UNKNOWN_LIMIT);
    }
    return round.isComplete() ? 0 : round.getLimit(shard);
  }

  /** Returns whether {@code participant} must confirm that its reads and locks hold at the cut. */
  boolean isUnconfirmed(Participant participant) {
    return participant.isOpened()
        && participant.validPosition < cut
        && participant.lastBatch >= getFirstValidatedBatch();
  }

  /** Returns the first batch whose reads must hold at the cut. */
  int getFirstValidatedBatch() {
    return isPerStatement() ? statementBatch : 0;
  }

  long getCut() {
    return cut;
  }

  void raiseCut(long position) {
    cut = Math.max(cut, position);
  }

  /** Returns whether the statement only reads the snapshot of an earlier one. */
  boolean repeatsSnapshot() {
    return !locksRows && snapshotBatch < statementBatch;
  }

  StatementOptions getOptions(int shard, boolean locksRanges) {
    return new StatementOptions(
        isolation,
        statementBatch,
        snapshotBatch,
        getUncertaintyLimit(shard),
        repeatsSnapshot(),
        locksRanges,
        defersMove);
  }
}
