package io.cellgate.server.placement;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.PlacementExchange;
import io.cellgate.server.admin.PlacementReport;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.ProcessConfig;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads the placement map, proposes moves, and ends removals. The node with the primary of shard
 * 0 runs it. A second one does no harm, since a shard accepts a proposal only for its present
 * configuration. See journal/placement.md.
 */
public final class PlacementController {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlacementController.class);

  /** A node that can catch up from the log is waited for this many times {@code replace_after}. */
  private static final int CATCH_UP_WAIT_FACTOR = 6;

  private static final Duration RETENTION_CHECK_INTERVAL = Duration.ofMinutes(1);

  private final ClusterAdmin admin;

  /** Since when each process has answered no round. A new controller starts these times again. */
  private final Map<String, Long> downNanoTimes = new HashMap<>();

  private final Set<String> failedIds = new HashSet<>();
  private final Set<String> overdueIds = new HashSet<>();
  private long nextRetentionCheckNanoTime = System.nanoTime();

  public PlacementController(ClusterAdmin admin) {
    this.admin = admin;
  }

  /**
   * Runs one round, and returns whether work is in progress.
   *
   * @param repairsNow whether the nodes that are down count as failed, however briefly
   */
  public boolean runRound(boolean repairsNow) {
    PlacementExchange.Round round = admin.getExchange().exchange(admin.getConfig().getProcessIds());
    Map<String, PlacementReport> reports = round.reports();
    recordDowntime(round, repairsNow);
    checkRetention();
    if (round.isStoredByMajority()) {
      deleteRetiredReplicas(round);
      finishRemovals(round);
    }
    ClusterConfig config = admin.getConfig();
    MoveScheduler scheduler =
        new MoveScheduler(config, reports, id -> getHealth(id, reports.get(id)));
    List<PlacementMap.Shard> proposals = scheduler.chooseProposals();
    admin.sendRequest(
        proposals.stream().map(scheduler::getPrimaryNodeId).distinct().toList(),
        new AdminRequest.StartMoves(proposals));
    return scheduler.hasMoves() || !config.equals(round.sent());
  }

  private void recordDowntime(PlacementExchange.Round round, boolean repairsNow) {
    for (ProcessConfig process : round.sent().getProcesses()) {
      if (round.reports().containsKey(process.id())) {
        downNanoTimes.remove(process.id());
        failedIds.remove(process.id());
        overdueIds.remove(process.id());
        continue;
      }
      downNanoTimes.putIfAbsent(process.id(), System.nanoTime());
      Duration downtime = getDowntime(process.id());
      Duration replaceAfter = round.sent().getSettings().replaceAfter();
      if (process.isRouter() || (!repairsNow && downtime.compareTo(replaceAfter) < 0)) {
        continue;
      }
      if (repairsNow
          || round.sent().getState(process.id()) != PlacementMap.State.ACTIVE
          || downtime.dividedBy(CATCH_UP_WAIT_FACTOR).compareTo(replaceAfter) >= 0) {
        markFailed(process.id());
      } else {
        overdueIds.add(process.id());
      }
    }
  }

  /** Ends the wait for the overdue nodes that would need a copy anyway. */
  private void checkRetention() {
    if (failedIds.containsAll(overdueIds) || System.nanoTime() - nextRetentionCheckNanoTime < 0) {
      return;
    }
    nextRetentionCheckNanoTime = System.nanoTime() + RETENTION_CHECK_INTERVAL.toNanos();
    admin.getStatus().nodes().stream()
        .filter(node ->
            overdueIds.contains(node.id()) && Objects.equals(node.remainingDowntimeSeconds(), 0L))
        .forEach(node -> markFailed(node.id()));
  }

  private void markFailed(String id) {
    if (failedIds.add(id)) {
      LOGGER.warn(
          "Rebuilding the replicas of {} elsewhere; it has been down for {} s",
          id,
          getDowntime(id).toSeconds());
    }
  }

  private NodeHealth getHealth(String id, @Nullable PlacementReport report) {
    if (failedIds.contains(id)) {
      return NodeHealth.FAILED;
    }
    return overdueIds.contains(id) ? NodeHealth.OVERDUE : NodeHealth.fromReport(report);
  }

  /**
   * A node that later loses its disk asks a majority, so it starts no deleted replica while a
   * majority runs.
   */
  private void deleteRetiredReplicas(PlacementExchange.Round round) {
    List<ReplicaSpec> deletable = DeletionRules.selectReplicas(round);
    admin.sendRequest(
        deletable.stream().map(ReplicaSpec::nodeId).distinct().toList(),
        new AdminRequest.DeleteReplicas(
            deletable.stream().map(ReplicaSpec::id).collect(Collectors.toSet())));
  }

  private Duration getDowntime(String id) {
    long now = System.nanoTime();
    return Duration.ofNanos(now - downNanoTimes.getOrDefault(id, now));
  }

  private void finishRemovals(PlacementExchange.Round round) {
    ClusterConfig config = admin.getConfig();
    List<ProcessConfig> removed =
        config.getProcesses().stream()
            .filter(process -> round.sent().getState(process.id()) == PlacementMap.State.LEAVING)
            .filter(process ->
                Stream.of(round.sent(), config)
                    .allMatch(
                        known -> known.getTopology().getHostedReplicas(process.id()).isEmpty()))
            .filter(process ->
                DeletionRules.isRemovable(
                    process,
                    round.reports().get(process.id()),
                    getDowntime(process.id()),
                    failedIds.contains(process.id())))
            .toList();
    if (!removed.isEmpty()) {
      List<String> ids = removed.stream().map(ProcessConfig::id).toList();
      LOGGER.info("Removed {} from the cluster", ids);
      admin.getView().merge(PlacementMap.create(removed, PlacementMap.State.REMOVED));
      // Later rounds leave them out.
      admin
          .getExchange()
          .exchange(
              Stream.concat(admin.getConfig().getProcessIds().stream(), ids.stream()).toList());
    }
  }
}
