package io.cellgate.server.placement;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.admin.PlacementExchange;
import io.cellgate.server.admin.PlacementReport;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.ProcessConfig;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides, from one round that a majority has stored, which replicas and processes are no longer
 * needed.
 */
public final class DeletionRules {
  /**
   * Account changes wait for a router until its accounts have expired, and it may only be paused.
   */
  static final Duration ROUTER_DOWNTIME = Duration.ofSeconds(8);

  private static final int MIN_SNAPSHOT_HOLDER_COUNT = 2;

  private DeletionRules() {}

  /**
   * Returns the retired replicas that may be deleted. The map alone does not decide: after a
   * restore from backups it can be ahead of the shard, so a primary must confirm it.
   */
  static List<ReplicaSpec> selectReplicas(PlacementExchange.Round round) {
    Set<Integer> servingShards =
        round.reports().values().stream()
            .flatMap(report -> report.primaryShards().stream())
            .collect(Collectors.toSet());
    List<PlacementReport.Snapshot> snapshots =
        round.reports().values().stream().flatMap(report -> report.snapshots().stream()).toList();
    return round.reports().values().stream()
        .filter(PlacementReport::isStored)
        .flatMap(report -> report.retiredReplicas().stream())
        .filter(round.sent()::isRetired)
        .filter(replica -> servingShards.contains(replica.shard()))
        .filter(replica ->
            snapshots.stream()
                .noneMatch(snapshot ->
                    snapshot.replica().equals(replica)
                        && isNeeded(snapshot, snapshots, round.sent())))
        .toList();
  }

  private static boolean isNeeded(
      PlacementReport.Snapshot snapshot, List<PlacementReport.Snapshot> all, ClusterConfig config) {
    List<ReplicaSpec> voters = config.getShard(snapshot.replica().shard()).voters();
    return snapshot.isBound()
        || all.stream()
                .filter(other ->
                    other.id() == snapshot.id()
                        && other.isDurable()
                        && voters.contains(other.replica()))
                .count()
            < MIN_SNAPSHOT_HOLDER_COUNT;
  }

  /**
   * Returns the named and export cuts that some of {@code reports} hold, or record for a silent
   * node, but none holds for one of the shards. A node that is down may have that part.
   */
  public static List<Long> findUnheldCutIds(
      ClusterConfig config, Map<String, PlacementReport> reports) {
    Map<Long, Set<Integer>> shardsByCutId = new TreeMap<>();
    List<String> silentIds =
        config.getProcessIds().stream().filter(id -> !reports.containsKey(id)).toList();
    reports.values().stream()
        .flatMap(report -> report.listRecordedCuts().stream())
        .filter(cut -> !Collections.disjoint(cut.holderNodeIds(), silentIds))
        .forEach(cut -> shardsByCutId.put(cut.id(), new HashSet<>()));
    reports.values().stream()
        .flatMap(report -> report.snapshots().stream())
        .filter(snapshot -> snapshot.isDurable() && !snapshot.isBound())
        .forEach(snapshot ->
            shardsByCutId
                .computeIfAbsent(snapshot.id(), _ -> new HashSet<>())
                .add(snapshot.replica().shard()));
    shardsByCutId
        .values()
        .removeIf(shards -> shards.size() == config.getTopology().getShardCount());
    return List.copyOf(shardsByCutId.keySet());
  }

  /**
   * Returns whether the removal of the leaving {@code process}, which is in no shard, can end.
   *
   * @param report null if it did not answer, which it has not for {@code downtime}
   * @param isAbandoned whether the node has been down for {@code replace_after}, or during a
   *     repair, and {@link #findUnheldCutIds} finds nothing
   */
  static boolean isRemovable(
      ProcessConfig process,
      @Nullable PlacementReport report,
      Duration downtime,
      boolean isAbandoned) {
    if (process.isRouter()) {
      return report == null && downtime.compareTo(ROUTER_DOWNTIME) >= 0;
    }
    // A silent node can have the last copy of a cut.
    return report == null ? isAbandoned : report.isStored() && report.retiredReplicas().isEmpty();
  }
}
