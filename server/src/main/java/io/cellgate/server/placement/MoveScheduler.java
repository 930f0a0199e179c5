package io.cellgate.server.placement;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.ShardConfiguration.MoveKind;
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
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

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

  /** A repair waits for no other move of its source, whose learner may have stalled. */
  private final Map<String, Integer> repairSendCounts = new HashMap<>();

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
    for (PlacementMap.Shard shard : config.getPlacementMap().shards().values()) {
      if (shard.move() != null && shard.move().kind() == MoveKind.COPY) {
        recordTransfer(shard.move().incoming(), isRepairing(shard));
      }
    }
  }

  /**
   * Returns the next configurations of the shards that reorder their voters, or start or abandon a
   * move.
   *
   * @param isWaitingForSpare the shards that get no proposal
   */
  List<PlacementMap.Shard> chooseProposals(IntPredicate isWaitingForSpare) {
    MovePlanner planner = new MovePlanner(config, getHealth, this::isBusy);
    List<PlacementMap.Shard> proposals = new ArrayList<>();
    for (PlacementMap.Shard reordered : planner.planPreferences()) {
      int number = reordered.voters().getFirst().shard();
      if (primaryNodesByShard.containsKey(number)) {
        proposals.add(reordered);
        movingShards.add(number);
      }
    }
    Set<Integer> abandoningShards = new HashSet<>();
    config
        .getPlacementMap()
        .shards()
        .forEach((number, shard) -> {
          if (canAbandonMove(shard) && hasAvoidableRepairTarget(shard, planner)) {
            abandoningShards.add(number);
            proposals.add(shard.withoutLearner());
          }
        });
    List<MovePlanner.Move> repairsFirst =
        planner.planMoves().stream().sorted(Comparator.comparing(move -> !isRepair(move))).toList();
    for (MovePlanner.Move move : repairsFirst) {
      int number = move.outgoing().shard();
      PlacementMap.Shard shard = config.getShard(number);
      boolean canReplace = planner.canReplace(shard.voters(), move.outgoing(), move.target());
      if (canAbandonMove(shard)
          && (hasLeavingLearner(shard) || (canReplace && isRepair(move) && !isRepairing(shard)))) {
        if (abandoningShards.add(number)) {
          proposals.add(shard.withoutLearner());
        }
      } else if (canReplace && canStart(move)) {
        ReplicaSpec learner =
            ReplicaSpec.createAdded(
                number, shard.computeSerialNumber() + 1, move.target().site(), move.target().id());
        proposals.add(
            PlacementMap.Shard.create(
                shard.recoveryEpoch(),
                shard.toConfiguration().withLearner(learner, move.outgoing().id())));
        recordTransfer(learner, isRepair(move));
      }
    }
    proposals.removeIf(shard -> isWaitingForSpare.test(shard.voters().getFirst().shard()));
    return proposals;
  }

  /** A return counts only while its learner runs. */
  boolean hasMoves() {
    return !movingShards.isEmpty()
        || config.getPlacementMap().shards().values().stream()
            .map(PlacementMap.Shard::move)
            .anyMatch(move -> move != null && reports.containsKey(move.incoming().nodeId()));
  }

  /** Returns the node that reported the primary of the shard that {@code proposal} is for. */
  String getPrimaryNodeId(PlacementMap.Shard proposal) {
    return requireNonNull(primaryNodesByShard.get(proposal.voters().getFirst().shard()));
  }

  private boolean isRepair(MovePlanner.Move move) {
    return getHealth.apply(move.outgoing().nodeId()).isOverdueOrFailed();
  }

  /** Any other move gives way to a repair, since it can stall and a shard has one at a time. */
  private boolean isRepairing(PlacementMap.Shard shard) {
    ShardConfiguration.Move move = shard.move();
    return move != null
        && move.kind() == MoveKind.COPY
        && shard.voters().stream()
            .anyMatch(voter ->
                voter.id().equals(move.outgoingId())
                    && getHealth.apply(voter.nodeId()).isOverdueOrFailed());
  }

  /**
   * A node without replicas writes no log, so it reports a slow disk only after a repair has chosen
   * it. A repair on any other node stays, since the copy itself can make its target busy.
   */
  private boolean hasAvoidableRepairTarget(PlacementMap.Shard shard, MovePlanner planner) {
    ShardConfiguration.Move move = requireNonNull(shard.move());
    String targetId = move.incoming().nodeId();
    return isRepairing(shard)
        && isBusy(targetId)
        && IntStream.range(0, config.getTopology().getShardCount())
            .mapToObj(config::getShard)
            .flatMap(other -> other.voters().stream())
            .noneMatch(voter -> voter.nodeId().equals(targetId))
        && shard.voters().stream()
            .filter(voter -> voter.id().equals(move.outgoingId()))
            .anyMatch(
                voter -> planner.hasIdleTarget(shard.voters(), voter, move.incoming().site()));
  }

  private boolean isBusy(String nodeId) {
    return reports.containsKey(nodeId) && reports.get(nodeId).isBusy();
  }

  private boolean canAbandonMove(PlacementMap.Shard shard) {
    ShardConfiguration.Move move = shard.move();
    return move != null
        && !move.joint()
        && primaryNodesByShard.containsKey(move.incoming().shard());
  }

  private boolean hasLeavingLearner(PlacementMap.Shard shard) {
    ShardConfiguration.Move move = shard.move();
    return move != null && config.getState(move.incoming().nodeId()) != PlacementMap.State.ACTIVE;
  }

  private boolean canStart(MovePlanner.Move move) {
    int shard = move.outgoing().shard();
    String sourceId = primaryNodesByShard.get(shard);
    String targetId = move.target().id();
    return sourceId != null
        && config.getShard(shard).move() == null
        && !movingShards.contains(shard)
        && hasCapacity(sourceId, isRepair(move) ? repairSendCounts : sendCounts)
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

  private void recordTransfer(ReplicaSpec incoming, boolean isRepair) {
    movingShards.add(incoming.shard());
    receiveCounts.merge(incoming.nodeId(), 1, Integer::sum);
    String sourceId = primaryNodesByShard.get(incoming.shard());
    if (sourceId != null) {
      sendCounts.merge(sourceId, 1, Integer::sum);
      repairSendCounts.merge(sourceId, isRepair ? 1 : 0, Integer::sum);
    }
  }
}
