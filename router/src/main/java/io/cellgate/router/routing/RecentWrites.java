package io.cellgate.router.routing;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The commit positions of the writes that this router has acknowledged, by key hash and by shard.
 * Its size is fixed, and nothing is ever removed: a position stops having an effect once the site
 * cut passes it. A hash collision only raises a cut needlessly. Thread-safe.
 */
public final class RecentWrites {
  /** 1 MiB. With 2,500 written keys above the site cut, 2% of other keys collide with one. */
  private static final int BUCKET_COUNT = 1 << 17;

  private final AtomicLongArray positionByKey = new AtomicLongArray(BUCKET_COUNT);
  private final AtomicLongArray positionByShard;

  /** By shard, the last write whose keys are unknown. */
  private final AtomicLongArray wildcardPositionByShard;

  private final AtomicLong highestPosition = new AtomicLong();
  private final AtomicBoolean isStartClaimed = new AtomicBoolean();
  private volatile boolean hasStartCut;

  RecentWrites(int shardCount) {
    this.positionByShard = new AtomicLongArray(shardCount);
    this.wildcardPositionByShard = new AtomicLongArray(shardCount);
  }

  /**
   * Records one shard's part of a commit. It must be called before the client is answered.
   *
   * @param keyHashes of the written keys, or null if they are unknown
   */
  public void recordCommit(int shard, long position, int @Nullable [] keyHashes) {
    if (keyHashes == null) {
      wildcardPositionByShard.accumulateAndGet(shard, position, Math::max);
    } else {
      for (int keyHash : keyHashes) {
        positionByKey.accumulateAndGet(getBucket(shard, keyHash), position, Math::max);
      }
    }
    positionByShard.accumulateAndGet(shard, position, Math::max);
    highestPosition.accumulateAndGet(position, Math::max);
  }

  public long getKeyPosition(int shard, int keyHash) {
    return Math.max(
        wildcardPositionByShard.get(shard), positionByKey.get(getBucket(shard, keyHash)));
  }

  public long getShardPosition(int shard) {
    return positionByShard.get(shard);
  }

  /** Returns a position at or above every write that a client has been told of. */
  public long getHighestPosition() {
    return highestPosition.get();
  }

  /** Returns true to one caller, which takes a strong cut and calls {@link #recordStartCut}. */
  public boolean tryClaimStart() {
    return isStartClaimed.compareAndSet(false, true);
  }

  /** Treats every key as written at {@code position}. */
  public void recordAllKeys(long position) {
    for (int shard = 0; shard < positionByShard.length(); shard++) {
      recordCommit(shard, position, null);
    }
  }

  public void recordStartCut(long position) {
    recordAllKeys(position);
    hasStartCut = true;
  }

  /** Returns whether reads cover the writes that the router acknowledged before its restart. */
  public boolean hasStartCut() {
    return hasStartCut;
  }

  private static int getBucket(int shard, int keyHash) {
    return (keyHash + shard) & (BUCKET_COUNT - 1);
  }
}
