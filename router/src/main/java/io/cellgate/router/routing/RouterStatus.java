package io.cellgate.router.routing;

import java.util.List;

/**
 * A router's view of the cluster, for operators.
 *
 * @param siteCut 0 until the first reports arrive
 * @param siteCutAgeNanos how far {@code siteCut} is behind this process's position clock
 * @param avoidedReplicaIds the replicas in this site that lag, are unresponsive or cannot serve
 *     reads
 */
public record RouterStatus(
    long siteCut, long siteCutAgeNanos, List<Shard> shards, List<String> avoidedReplicaIds) {
  /**
   * One shard, in shard order.
   *
   * @param primaryIndex an index into the shard's replicas, or -1
   * @param closedPositions by replica; 0 for one that cannot serve reads
   */
  public record Shard(int primaryIndex, List<Long> closedPositions) {}
}
