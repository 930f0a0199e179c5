package io.cellgate.server.placement;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.PlacementExchange;
import io.cellgate.server.admin.PlacementReport;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.ProcessConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads the placement map, proposes moves, and ends removals. The node with the primary of shard
 * 0 runs it. A second one does no harm, since a shard accepts a proposal only for its present
 * configuration. See journal/placement.md.
 */
public final class PlacementController {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlacementController.class);

  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration ACTIVE_INTERVAL = Duration.ofMillis(250);

  /** Added for each process, so that rounds stay a small part of a large cluster's work. */
  private static final Duration INTERVAL_PER_PROCESS = Duration.ofMillis(2);

  private final ClusterAdmin admin;
  private final LongSupplier nanoClock;
  private final DowntimeTracker downtimes;

  public PlacementController(ClusterAdmin admin, LongSupplier nanoClock) {
    this.admin = admin;
    this.nanoClock = nanoClock;
    this.downtimes = new DowntimeTracker(nanoClock);
  }

  /**
   * Runs one round, and returns the delay before the next.
   *
   * @param repairsNow whether the nodes that are down count as failed, however briefly
   */
  public Duration runRound(boolean repairsNow) {
    long startNanoTime = nanoClock.getAsLong();
    PlacementExchange exchange = admin.getExchange();
    List<String> ids = admin.getConfig().getProcessIds();
    PlacementExchange.Round round =
        exchange.exchange(repairsNow ? ids : exchange.selectResponsive(ids));
    Map<String, PlacementReport> reports = round.reports();
    recordDowntime(round, startNanoTime, repairsNow);
    downtimes.checkRetention(this::listExpiredNodeIds);
    if (round.isStoredByMajority()) {
      deleteRetiredReplicas(round);
      finishRemovals(round);
    }
    ClusterConfig config = admin.getConfig();
    MoveScheduler scheduler =
        new MoveScheduler(config, reports, id -> downtimes.getHealth(id, reports.get(id)));
    SpareScheduler spares = new SpareScheduler(config, reports, downtimes);
    List<PlacementMap.Shard> proposals = new ArrayList<>(spares.chooseProposals());
    proposals.addAll(scheduler.chooseProposals(spares::isWaiting));
    admin.sendRequest(
        proposals.stream().map(scheduler::getPrimaryNodeId).distinct().toList(),
        new AdminRequest.StartMoves(proposals));
    boolean isActive = scheduler.hasMoves() || !proposals.isEmpty() || !config.equals(round.sent());
    Duration delay =
        spares.limitRoundDelay(
            (isActive ? ACTIVE_INTERVAL : IDLE_INTERVAL)
                .plus(INTERVAL_PER_PROCESS.multipliedBy(ids.size())));
    return Collections.max(List.of(delay, ACTIVE_INTERVAL));
  }

  private void recordDowntime(
      PlacementExchange.Round round, long startNanoTime, boolean repairsNow) {
    for (ProcessConfig process : round.sent().getProcesses()) {
      String id = process.id();
      if (round.reports().containsKey(id)) {
        downtimes.recordUp(id);
        continue;
      }
      downtimes.recordDown(id, startNanoTime);
      if (process.isRouter()) {
        continue;
      }
      if (repairsNow) {
        downtimes.markFailed(id);
      } else {
        downtimes.checkTimeouts(
            id,
            round.sent().getSettings().replaceAfter(),
            round.sent().getState(id) == PlacementMap.State.ACTIVE);
      }
    }
  }

  private List<String> listExpiredNodeIds() {
    return admin.getStatus().nodes().stream()
        .filter(node -> Objects.equals(node.remainingDowntimeSeconds(), 0L))
        .map(node -> node.id())
        .toList();
  }

  /**
   * A node that later loses its disk asks a majority, so it starts no deleted replica while a
   * majority runs.
   */
  private void deleteRetiredReplicas(PlacementExchange.Round round) {
    List<ReplicaSpec> retired = DeletionRules.selectReplicas(round);
    Map<String, Boolean> conflictsById = compareHistories(retired, round);
    List<ReplicaSpec> compared =
        retired.stream().filter(replica -> conflictsById.containsKey(replica.id())).toList();
    Map<Boolean, Set<String>> idsByConflict =
        compared.stream()
            .map(ReplicaSpec::id)
            .collect(
                Collectors.partitioningBy(
                    id -> requireNonNull(conflictsById.get(id)), Collectors.toSet()));
    admin.sendRequest(
        compared.stream().map(ReplicaSpec::nodeId).distinct().toList(),
        new AdminRequest.DeleteReplicas(
            requireNonNull(idsByConflict.get(false)), requireNonNull(idsByConflict.get(true))));
  }

  /**
   * Returns by id whether each of {@code retired} has a commit that its shard lacks, and omits
   * those that were not compared. No primary sends to them, so they cannot tell by themselves.
   */
  private Map<String, Boolean> compareHistories(
      List<ReplicaSpec> retired, PlacementExchange.Round round) {
    List<PlacementReport.History> histories = new ArrayList<>();
    for (ReplicaSpec replica : retired) {
      PlacementReport.History history =
          requireNonNull(round.reports().get(replica.nodeId())).findHistory(replica);
      if (history != null) {
        histories.add(history);
      }
    }
    Set<Integer> shards =
        histories.stream().map(history -> history.replica().shard()).collect(Collectors.toSet());
    List<String> primaryNodeIds =
        round.reports().entrySet().stream()
            .filter(report -> !Collections.disjoint(shards, report.getValue().primaryShards()))
            .map(Map.Entry::getKey)
            .toList();
    return admin.compareHistories(primaryNodeIds, histories);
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
                    downtimes.getDowntime(process.id()),
                    downtimes.hasFailed(process.id())
                        && DeletionRules.findUnheldCutIds(config, round.reports()).isEmpty()))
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
