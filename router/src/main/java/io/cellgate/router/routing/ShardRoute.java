package io.cellgate.router.routing;

import io.cellgate.core.topology.ReplicaSpec;
import java.util.List;

/**
 * Where one shard's requests should go, as seen from this router's site. Immutable.
 *
 * @param primaryIndex an index into {@code replicas}, or -1
 * @param specs the identity of each of {@code replicas}
 * @param recoveryEpoch the highest that a replica has reported
 */
public record ShardRoute(
    int primaryIndex, List<Replica> replicas, List<ReplicaSpec> specs, long recoveryEpoch) {
  /** A replica after these is incoming. */
  public static final int VOTER_COUNT = 5;

  /** What a read at some cut would cost on a replica, best first. */
  public enum Rank {
    LOCAL_REPLICA,
    LOCAL_REPLICA_AFTER_WAIT,
    LOCAL_PRIMARY,
    REMOTE_REPLICA,
    REMOTE_REPLICA_AFTER_WAIT,
    REMOTE_PRIMARY,
    LAGGING,
    UNRESPONSIVE,
    UNUSABLE;

    public boolean isPrimary() {
      return this == LOCAL_PRIMARY || this == REMOTE_PRIMARY;
    }

    public boolean isBetterThan(Rank other) {
      return compareTo(other) < 0;
    }
  }

  /** A replica's rank for cuts up to {@code closedPosition}, and for those above it. */
  public record Replica(long closedPosition, Rank rankIfReached, Rank rankIfBehind) {
    public static final Replica UNUSABLE = new Replica(0, Rank.UNUSABLE, Rank.UNUSABLE);
  }

  /** Returns whether a primary is known, and has not stopped reporting. */
  public boolean hasResponsivePrimary() {
    return primaryIndex >= 0
        && replicas.get(primaryIndex).rankIfBehind().isBetterThan(Rank.UNRESPONSIVE);
  }

  /** Returns whether some replica is known to have a freshness proof. */
  public boolean isReadable() {
    for (Replica replica : replicas) {
      if (replica.rankIfReached() != Rank.UNUSABLE) {
        return true;
      }
    }
    return false;
  }

  /** A call can outlast a move, and with it the index of the incoming replica. */
  public Replica getReplica(int replicaIndex) {
    return replicaIndex < replicas.size() ? replicas.get(replicaIndex) : Replica.UNUSABLE;
  }

  public Rank getRank(int replicaIndex, long position) {
    Replica replica = getReplica(replicaIndex);
    return position <= replica.closedPosition() ? replica.rankIfReached() : replica.rankIfBehind();
  }
}
