package io.cellgate.node.primary;

import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.LockMode;
import io.cellgate.core.shard.Locking;
import io.cellgate.node.state.ForwardingCursor;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks each row and uncommitted insert that a scan passes for conflicting locks, and covers the
 * range behind it when it closes. As in InnoDB, SKIP LOCKED locks neither a skipped row nor the gap
 * before it.
 */
final class LockingCursor extends ForwardingCursor {
  private final boolean descending;
  private final Locking locking;
  private final Predicate<byte[]> mayMatch;
  private final CurrentReader reader;

  /** Like the next two, a range bound: a point between keys, just below the key that it names. */
  private final byte[] endBound;

  private byte[] coveredBound;
  private byte[] checkedBound;
  private byte[] key = {};

  /** Replaces the stored value of a row that SKIP LOCKED has yet to decide about. */
  private byte @Nullable [] predictedValue;

  LockingCursor(
      Cursor rows,
      KeyRange range,
      boolean descending,
      Locking locking,
      Predicate<byte[]> mayMatch,
      CurrentReader reader) {
    super(rows);
    this.descending = descending;
    this.locking = locking;
    this.mayMatch = mayMatch;
    this.reader = reader;
    this.endBound = descending ? range.start() : range.end();
    this.coveredBound = descending ? range.end() : range.start();
    this.checkedBound = coveredBound;
  }

  @Override
  public boolean advance() {
    predictedValue = null;
    while (super.advance()) {
      key = super.getKey();
      if (isTombstone()) {
        checkGap(getBoundAfter(key));
        checkedBound = getBoundAfter(key);
        return true;
      }
      checkGap(descending ? KeyRange.getSuccessor(key) : key);
      List<LockOwner> blockers =
          reader.canPassLockedKey(key, locking.mode(), locking, mayMatch)
              ? List.of()
              : reader.checkConflict(key, locking.mode(), locking, true);
      if (blockers.isEmpty() || locking.waitPolicy() != Locking.WaitPolicy.SKIP_LOCKED) {
        checkedBound = getBoundAfter(key);
        return true;
      }
      skipThrough(key);
      predictedValue = reader.predictValue(key, super.getValue(), blockers);
      if (predictedValue != null) {
        return true;
      }
    }
    checkGap(endBound);
    checkedBound = endBound;
    return false;
  }

  @Override
  public byte[] getKey() {
    return key;
  }

  @Override
  public byte[] getValue() {
    return predictedValue == null ? super.getValue() : predictedValue;
  }

  @Override
  public void close() {
    coverCheckedRange();
    super.close();
  }

  /** Handles the uncommitted and waiting inserts from {@link #checkedBound} to {@code bound}. */
  private void checkGap(byte[] bound) {
    while (true) {
      byte[] pendingKey =
          reader.findPendingKey(createRange(checkedBound, bound), descending, locking);
      if (pendingKey == null) {
        return;
      }
      if (!reader.canPassLockedKey(pendingKey, LockMode.GAP, locking, mayMatch)) {
        List<LockOwner> blockers = reader.checkConflict(pendingKey, LockMode.GAP, locking, true);
        if (blockers.isEmpty()) {
          // The check has cancelled a reservation, which was all that blocked the key.
          continue;
        }
        reader.awaitAcknowledged(blockers);
      }
      if (locking.waitPolicy() == Locking.WaitPolicy.SKIP_LOCKED) {
        skipThrough(pendingKey);
      } else {
        // A semi-consistent read: the insert has no committed version that could match.
        checkedBound = getBoundAfter(pendingKey);
      }
    }
  }

  private void skipThrough(byte[] skippedKey) {
    coverCheckedRange();
    coveredBound = getBoundAfter(skippedKey);
    checkedBound = coveredBound;
  }

  private void coverCheckedRange() {
    KeyRange range = createRange(coveredBound, checkedBound);
    if (!range.isEmpty()) {
      reader.coverRange(range, locking);
    }
    coveredBound = checkedBound;
  }

  private byte[] getBoundAfter(byte[] passedKey) {
    return descending ? passedKey : KeyRange.getSuccessor(passedKey);
  }

  private KeyRange createRange(byte[] firstBound, byte[] lastBound) {
    return descending ? new KeyRange(lastBound, firstBound) : new KeyRange(firstBound, lastBound);
  }
}
