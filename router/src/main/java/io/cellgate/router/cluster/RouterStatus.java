package io.cellgate.router.cluster;

import java.util.List;

/**
 * A router's view of the cluster, for operators.
 *
 * @param siteCut 0 until the first reports arrive
 * @param siteCutAgeNanos how far {@code siteCut} is behind this process's position clock
 * @param avoidedCopyIds the copies in this site that lag, are silent or cannot serve reads
 */
public record RouterStatus(
    long siteCut, long siteCutAgeNanos, List<Shard> shards, List<String> avoidedCopyIds) {
  /**
   * One shard, in shard order.
   *
   * @param primaryIndex an index into the shard's copies, or -1
   * @param closedPositions by copy; 0 for one that cannot serve reads
   */
  public record Shard(int primaryIndex, List<Long> closedPositions) {}
}
