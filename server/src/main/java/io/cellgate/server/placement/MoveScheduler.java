package io.cellgate.server.placement;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.server.admin.PlacementReport;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Chooses the planned moves that start now. Each instance chooses once. */
final class MoveScheduler {
  /** The copies that a node receives at once, and those that its primaries send. */
  static final int MAX_TRANSFERS_PER_NODE = 4;

  /** Not 0, so that lasting overload cannot prevent the repair or the growth that ends it. */
  private static final int MAX_TRANSFERS_PER_BUSY_NODE = 1;

  private final ClusterConfig config;
  private final Map<String, PlacementReport> reports;
  private final Function<String, NodeHealth> getHealth;
  private final Map<Integer, String> primaryNodesByShard = new HashMap<>();
  private final Map<String, Integer> receiveCounts = new HashMap<>();
  private final Map<String, Integer> sendCounts = new HashMap<>();
  private final Set<Integer> movingShards = new HashSet<>();

  MoveScheduler(
      ClusterConfig config,
      Map<String, PlacementReport> reports,
      Function<String, NodeHealth> getHealth) {
    this.config = config;
    this.reports = reports;
    this.getHealth = getHealth;
    reports.forEach((id, report) ->
        report.primaryShards().forEach(shard -> primaryNodesByShard.put(shard, id)));
    config.getPlacementMap().shards().values().stream()
        .flatMap(shard -> Stream.ofNullable(shard.move()))
        .forEach(move -> recordTransfer(move.incoming()));
  }

  /** Returns the next configurations of the shards that start or abandon a move. */
  List<PlacementMap.Shard> chooseProposals() {
    MovePlanner planner = new MovePlanner(config, getHealth);
    List<PlacementMap.Shard> proposals = new ArrayList<>();
    List<MovePlanner.Move> repairsFirst =
        planner.planMoves().stream().sorted(Comparator.comparing(move -> !isRepair(move))).toList();
    for (MovePlanner.Move move : repairsFirst) {
      int number = move.outgoing().shard();
      PlacementMap.Shard shard = config.getShard(number);
      if (!planner.canReplace(shard.voters(), move.outgoing(), move.target())) {
        continue;
      }
      if (isRepair(move) && isCopyingCuts(shard) && primaryNodesByShard.containsKey(number)) {
        proposals.add(
            PlacementMap.Shard.create(
                shard.recoveryEpoch(), shard.toConfiguration().withoutLearner()));
      } else if (canStart(move)) {
        ReplicaSpec learner =
            ReplicaSpec.createAdded(
                number, shard.computeSerialNumber() + 1, move.target().site(), move.target().id());
        proposals.add(
            PlacementMap.Shard.create(
                shard.recoveryEpoch(),
                shard.toConfiguration().withLearner(learner, move.outgoing().id())));
        recordTransfer(learner);
      }
    }
    return proposals;
  }

  boolean hasMoves() {
    return !movingShards.isEmpty();
  }

  /** Returns the node that reported the primary of the shard that {@code proposal} is for. */
  String getPrimaryNodeId(PlacementMap.Shard proposal) {
    return requireNonNull(primaryNodesByShard.get(proposal.voters().getFirst().shard()));
  }

  private boolean isRepair(MovePlanner.Move move) {
    return getHealth.apply(move.outgoing().nodeId()).isOverdueOrFailed();
  }

  /** Such a move can take hours, and a shard has one at a time, so it gives way to a repair. */
  private boolean isCopyingCuts(PlacementMap.Shard shard) {
    ShardConfiguration.Move move = shard.move();
    return move != null
        && !move.joint()
        && reports.values().stream()
            .flatMap(report -> report.snapshots().stream())
            .anyMatch(snapshot ->
                !snapshot.isBound() && snapshot.replica().id().equals(move.outgoingId()));
  }

  private boolean canStart(MovePlanner.Move move) {
    int shard = move.outgoing().shard();
    String sourceId = primaryNodesByShard.get(shard);
    String targetId = move.target().id();
    return sourceId != null
        && config.getShard(shard).canAddLearner()
        && !movingShards.contains(shard)
        && hasCapacity(sourceId, sendCounts)
        && hasCapacity(targetId, receiveCounts)
        && requireNonNull(reports.get(targetId)).retiredReplicas().stream()
            .noneMatch(replica -> replica.shard() == shard)
        && (!reports.containsKey(move.outgoing().nodeId()) || !isDegraded(shard));
  }

  /**
   * A running voter is not replaced while another is briefly down, when the shard has less slack.
   */
  private boolean isDegraded(int shard) {
    return config.getShard(shard).voters().stream()
        .map(ReplicaSpec::nodeId)
        .anyMatch(id ->
            config.getState(id) == PlacementMap.State.ACTIVE
                && getHealth.apply(id) == NodeHealth.DOWN);
  }

  private boolean hasCapacity(String nodeId, Map<String, Integer> transferCounts) {
    return transferCounts.getOrDefault(nodeId, 0)
        < (requireNonNull(reports.get(nodeId)).isBusy()
            ? MAX_TRANSFERS_PER_BUSY_NODE
            : MAX_TRANSFERS_PER_NODE);
  }

  private void recordTransfer(ReplicaSpec incoming) {
    movingShards.add(incoming.shard());
    receiveCounts.merge(incoming.nodeId(), 1, Integer::sum);
    String sourceId = primaryNodesByShard.get(incoming.shard());
    if (sourceId != null) {
      sendCounts.merge(sourceId, 1, Integer::sum);
    }
  }
}
