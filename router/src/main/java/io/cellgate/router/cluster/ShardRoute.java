package io.cellgate.router.cluster;

import java.util.List;

/**
 * Where one shard's requests should go, as seen from this router's site. Immutable.
 *
 * @param primaryIndex an index into {@code copies}, or -1
 */
record ShardRoute(int primaryIndex, List<Copy> copies) {
  /** What a read at some cut would cost on a copy, best first. */
  enum Rank {
    LOCAL_REPLICA,
    LOCAL_REPLICA_AFTER_WAIT,
    LOCAL_PRIMARY,
    REMOTE_REPLICA,
    REMOTE_REPLICA_AFTER_WAIT,
    REMOTE_PRIMARY,
    LAGGING,
    SILENT,
    UNUSABLE;

    boolean isPrimary() {
      return this == LOCAL_PRIMARY || this == REMOTE_PRIMARY;
    }

    boolean isBetterThan(Rank other) {
      return compareTo(other) < 0;
    }
  }

  /** A copy's rank for cuts up to {@code closedPosition}, and for those above it. */
  record Copy(long closedPosition, Rank rankIfReached, Rank rankIfBehind) {
    static final Copy UNUSABLE = new Copy(0, Rank.UNUSABLE, Rank.UNUSABLE);
  }

  Rank getRank(int copyIndex, long position) {
    Copy copy = copies.get(copyIndex);
    return position <= copy.closedPosition() ? copy.rankIfReached() : copy.rankIfBehind();
  }
}
