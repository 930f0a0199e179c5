package io.cellgate.router.cache;

import io.cellgate.transport.protocol.KeyChange;
import io.cellgate.transport.protocol.Reply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * What a router knows about each shard's changed keys. Its event loops share it, because one loop
 * reads a shard of a large cluster too seldom to keep up with the changes alone. Thread-safe.
 */
final class ChangeIndex {
  private static final int MAX_RECENT_CHANGES = 512;

  /**
   * Every change of a shard above {@code start} and at or below {@code end} is in {@code
   * recentChanges}, in {@code inDoubt} or in the index's table.
   *
   * @param freshnessFloor the lowest cut that is fresh enough until {@code expiryProofTime}
   * @param recentChanges changes above the site cut, which must not yet invalidate results at it
   * @param inDoubt keys that may have changed anywhere at or above their positions
   */
  record Window(
      long start,
      long end,
      long freshnessFloor,
      long expiryProofTime,
      long recoveryEpoch,
      KeyPositions recentChanges,
      KeyPositions inDoubt) {
    /** This holds only for keys that are not in doubt at the floor, which their RESOLVE raises. */
    boolean provesFreshness(long position) {
      return position >= freshnessFloor && end >= freshnessFloor;
    }

    boolean isInDoubt(int keyHash, long position) {
      return inDoubt.hasPositionIn(keyHash, 0, position);
    }
  }

  private final AtomicReferenceArray<Window> windows;

  /** By shard, since the last poll. Unsynchronized: a lost update only moves the next refresh. */
  private final int[] readCounts;

  private final int readsPerRefresh;
  private final AtomicBoolean isPolled = new AtomicBoolean();

  /** By hash of shard and key, the position of the last change. A collision only causes a miss. */
  private final AtomicLongArray changePositions;

  /** Creates an index. {@code bucketCount} must be a power of two. */
  ChangeIndex(int shardCount, int bucketCount, int readsPerRefresh) {
    Window empty = new Window(0, 0, 0, 0, 0, KeyPositions.EMPTY, KeyPositions.EMPTY);
    this.windows =
        new AtomicReferenceArray<>(Collections.nCopies(shardCount, empty).toArray(Window[]::new));
    this.readCounts = new int[shardCount];
    this.readsPerRefresh = readsPerRefresh;
    this.changePositions = new AtomicLongArray(bucketCount);
  }

  int getShardCount() {
    return readCounts.length;
  }

  Window getWindow(int shard) {
    return windows.get(shard);
  }

  void recordRead(int shard) {
    if (readCounts[shard] < readsPerRefresh) {
      readCounts[shard]++;
    }
  }

  /** Returns whether a key may have changed between two positions within {@code window}. */
  boolean mayHaveChanged(
      int shard, Window window, int keyHash, long firstPosition, long secondPosition) {
    long lowerPosition = Math.min(firstPosition, secondPosition);
    long upperPosition = Math.max(firstPosition, secondPosition);
    return window.isInDoubt(keyHash, upperPosition)
        || window.recentChanges().hasPositionIn(keyHash, lowerPosition, upperPosition)
        || changePositions.get(getBucket(shard, keyHash)) > lowerPosition;
  }

  int getReadsPerRefresh() {
    return readsPerRefresh;
  }

  /** Returns and resets the number of the shard's reads, which stops at {@code readsPerRefresh}. */
  int takeReadCount(int shard) {
    int readCount = readCounts[shard];
    if (readCount > 0) {
      readCounts[shard] = 0;
    }
    return readCount;
  }

  /** Returns whether the caller is now the only one to add changes, until {@link #stopPolling}. */
  boolean tryStartPolling() {
    return !isPolled.get() && isPolled.compareAndSet(false, true);
  }

  void stopPolling() {
    isPolled.set(false);
  }

  /** Adds the {@code changes} that a refresh fetched for the end of the shard's present window. */
  void addChanges(int shard, Reply.Changes changes, long siteCut, long expiryProofTime) {
    Window previous = getWindow(shard);
    List<KeyChange> recentChanges = new ArrayList<>();
    for (List<KeyChange> list : List.of(changes.changes(), previous.recentChanges().getEntries())) {
      for (KeyChange change : list) {
        if (change.commitPosition() > siteCut && recentChanges.size() < MAX_RECENT_CHANGES) {
          recentChanges.add(change);
        } else {
          changePositions.accumulateAndGet(
              getBucket(shard, change.keyHash()), change.commitPosition(), Math::max);
        }
      }
    }
    // An unlisted RESOLVE can commit anywhere below the end, even if the end has not moved.
    long start =
        changes.isComplete() && changes.recoveryEpoch() == previous.recoveryEpoch()
            ? Math.min(previous.start(), previous.end())
            : changes.end();
    // Published after the table's updates. The end may be lower than before: the floor holds only
    // where its own replica had no doubt.
    windows.set(
        shard,
        new Window(
            start,
            changes.end(),
            changes.freshnessFloor(),
            expiryProofTime,
            changes.recoveryEpoch(),
            KeyPositions.copyOf(recentChanges),
            KeyPositions.copyOf(changes.inDoubt())));
  }

  private int getBucket(int shard, int keyHash) {
    return (keyHash + shard) & (changePositions.length() - 1);
  }
}
