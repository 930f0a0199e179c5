package io.cellgate.server.admin;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.CommittedHistory;
import io.cellgate.server.config.PlacementMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a process tells the controller.
 *
 * @param map its map, or null if that has the digest of the request
 * @param isStored whether the map is on its disk, and a node has started its replicas
 * @param acceptsReplicas false for a router, and for a node that is drained or still lacks its map
 * @param isBusy whether the node is slow, or has just refused reads
 * @param primaryShards the shards whose primary is here, and has at least the configuration of the
 *     map
 * @param retiredReplicas those that have left their shards, and still have their data here
 * @param retiredHistories those of the retired replicas, unless unreadable; null from release
 *     7db1afcd
 * @param recordedCuts the named cuts of the shards whose primary is here; null likewise
 */
public record PlacementReport(
    @Nullable PlacementMap map,
    boolean isStored,
    boolean acceptsReplicas,
    boolean isBusy,
    List<Integer> primaryShards,
    List<ReplicaSpec> retiredReplicas,
    List<Snapshot> snapshots,
    @Nullable List<History> retiredHistories,
    @Nullable List<RecordedCut> recordedCuts) {
  /** A named cut, and the nodes that had one shard's part of it when they last answered. */
  public record RecordedCut(long id, List<String> holderNodeIds) {}

  public List<RecordedCut> listRecordedCuts() {
    return recordedCuts == null ? List.of() : recordedCuts;
  }

  public record History(ReplicaSpec replica, CommittedHistory history) {}

  public List<History> listHistories() {
    return retiredHistories == null ? List.of() : retiredHistories;
  }

  public @Nullable History findHistory(ReplicaSpec replica) {
    return listHistories().stream()
        .filter(history -> history.replica().equals(replica))
        .findFirst()
        .orElse(null);
  }

  /**
   * A retained snapshot of one replica.
   *
   * @param isBound whether its reader, a router's session, finds it on no other replica
   */
  public record Snapshot(ReplicaSpec replica, long id, boolean isDurable, boolean isBound) {}
}
