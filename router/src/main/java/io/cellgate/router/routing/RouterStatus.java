package io.cellgate.router.routing;

import io.cellgate.core.runtime.DurationHistogram;
import java.util.List;
import java.util.Map;

/**
 * A router's view of the cluster, for operators.
 *
 * @param siteCut 0 until the first reports arrive
 * @param siteCutAgeNanos how far {@code siteCut} is behind this process's position clock
 * @param avoidedReplicaIds the replicas in this site that lag, are unresponsive or cannot serve
 *     reads
 * @param staleness the age of a sample of reads' cuts, by {@link
 *     ReadMetrics#STALENESS_BOUNDS_NANOS}
 */
public record RouterStatus(
    long siteCut,
    long siteCutAgeNanos,
    List<Shard> shards,
    List<String> avoidedReplicaIds,
    Map<String, Node> nodesById,
    DurationHistogram.Snapshot staleness) {
  /**
   * One shard, in shard order.
   *
   * @param available whether it has a known primary and a readable replica
   * @param stalenessNanos the age of the newest cut that the router can read there, or -1
   * @param refusals of reads since the router started, by cause
   */
  public record Shard(boolean available, long stalenessNanos, Map<String, Long> refusals) {}

  /**
   * A node that has served this router's recent reads.
   *
   * @param readLatencyNanos the 98th percentile of its key lookups; a refusal counts as 1 s
   * @param readShare the part of the reads for which it ranks first that it gets
   * @param refusal the message with which it refused a read in the last seconds, or an empty string
   */
  public record Node(long readLatencyNanos, double readShare, String refusal) {}
}
