package io.cellgate.server.placement;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.CommittedHistory;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.ShardConfiguration.MoveKind;
import io.cellgate.replication.log.TermStarts;
import io.cellgate.server.admin.AdminReply;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.AdminTransport;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.PlacementReport;
import io.cellgate.server.admin.PlacementView;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * A {@link PlacementController} on a fake clock, and the processes that answer it. Each process has
 * its own map. A learner votes {@link #PROMOTION_NANOS} after its node has learned of it, except
 * that a copy never ends.
 */
final class FakeCluster implements AdminTransport {
  private static final long ROUND_TRIP_NANOS = MILLISECONDS.toNanos(100);
  private static final long REQUEST_COST_NANOS = MICROSECONDS.toNanos(500);
  private static final long PROBE_TIMEOUT_NANOS = SECONDS.toNanos(1);
  private static final long CONNECT_TIMEOUT_NANOS = SECONDS.toNanos(8);
  private static final long LIVENESS_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** Opening an engine, and twice the time that the replication simulator needs. */
  private static final long PROMOTION_NANOS = SECONDS.toNanos(2);

  /** The processes whose hosts have no power. */
  final Set<String> downIds = new HashSet<>();

  /** The committed configuration of each shard. */
  final List<ShardConfiguration> shards = new ArrayList<>();

  final List<ShardConfiguration> acceptedProposals = new ArrayList<>();
  long nanoTime;
  int roundCount;

  private final PlacementView view;
  private final Map<String, PlacementMap> mapsById = new HashMap<>();
  private final Map<String, List<ReplicaSpec>> retiredByNodeId = new HashMap<>();
  private final Map<Integer, Long> promotionTimesByShard = new HashMap<>();
  private final Set<String> connectedIds = new HashSet<>();
  private final Set<String> silentIds = new HashSet<>();
  private PlacementController controller;
  private long lastPromotionTime;

  FakeCluster(ClusterConfig config) {
    view = new PlacementView(config);
    for (int shard = 0; shard < config.getTopology().getShardCount(); shard++) {
      shards.add(config.getShard(shard).toConfiguration());
    }
    startController();
  }

  /** Replaces the controller by one that has no connections, and knows no downtime. */
  void startController() {
    connectedIds.clear();
    silentIds.clear();
    controller = new PlacementController(new ClusterAdmin(view, this, false), () -> nanoTime);
  }

  PlacementView getView() {
    return view;
  }

  void runRound(boolean repairsNow) {
    long delayNanos = controller.runRound(repairsNow).toNanos();
    nanoTime += delayNanos;
    roundCount++;
  }

  void runFor(Duration duration) {
    long endTime = nanoTime + duration.toNanos();
    while (nanoTime < endTime) {
      runRound(/* repairsNow= */ false);
    }
  }

  /** Returns the time of the last promotion before {@code condition} holds, within five minutes. */
  long runUntil(BooleanSupplier condition) {
    long deadline = nanoTime + SECONDS.toNanos(300);
    while (!condition.getAsBoolean()) {
      if (nanoTime > deadline) {
        throw new AssertionError("the condition does not hold after 300 s: " + shards);
      }
      runRound(/* repairsNow= */ false);
    }
    return lastPromotionTime;
  }

  @Override
  public List<String> selectResponsive(Collection<String> ids, AdminRequest probe) {
    List<String> probedIds = ids.stream().filter(id -> !connectedIds.contains(id)).toList();
    nanoTime += silentIds.containsAll(probedIds) ? 0 : PROBE_TIMEOUT_NANOS;
    List<String> responsiveIds =
        ids.stream()
            .filter(id ->
                connectedIds.contains(id) || !(silentIds.contains(id) || downIds.contains(id)))
            .toList();
    silentIds.clear();
    silentIds.addAll(ids);
    responsiveIds.forEach(silentIds::remove);
    probedIds.stream().filter(id -> !downIds.contains(id)).forEach(connectedIds::add);
    return responsiveIds;
  }

  @Override
  public Map<String, AdminReply> sendRequest(Collection<String> ids, AdminRequest request) {
    advanceMoves();
    Map<String, List<Integer>> shardsByPrimaryNodeId = groupShardsByPrimary();
    Map<String, AdminReply> replies = new LinkedHashMap<>();
    long durationNanos = ids.isEmpty() ? 0 : ROUND_TRIP_NANOS + ids.size() * REQUEST_COST_NANOS;
    for (String id : ids) {
      if (downIds.contains(id)) {
        long timeout = connectedIds.remove(id) ? LIVENESS_TIMEOUT_NANOS : CONNECT_TIMEOUT_NANOS;
        durationNanos = Math.max(durationNanos, timeout);
        replies.put(id, AdminReply.createFailure("it is down"));
      } else {
        replies.put(
            id, answerRequest(id, request, shardsByPrimaryNodeId.getOrDefault(id, List.of())));
      }
    }
    nanoTime += durationNanos;
    return replies;
  }

  private Map<String, List<Integer>> groupShardsByPrimary() {
    Map<String, List<Integer>> shardsByNodeId = new HashMap<>();
    for (ShardConfiguration shard : shards) {
      List<ReplicaSpec> running =
          shard.voters().stream().filter(voter -> !downIds.contains(voter.nodeId())).toList();
      if (running.size() >= 3) {
        shardsByNodeId
            .computeIfAbsent(running.getFirst().nodeId(), _ -> new ArrayList<>())
            .add(running.getFirst().shard());
      }
    }
    return shardsByNodeId;
  }

  private AdminReply answerRequest(String id, AdminRequest request, List<Integer> primaryShards) {
    List<ReplicaSpec> retired = retiredByNodeId.computeIfAbsent(id, _ -> new ArrayList<>());
    switch (request) {
      case AdminRequest.SyncPlacement sync -> {
        return new AdminReply(null, "", 0, syncPlacement(id, sync, primaryShards, retired));
      }
      case AdminRequest.CompareHistories(var histories) -> {
        Map<String, Boolean> conflictsById =
            histories.stream()
                .collect(Collectors.toMap(history -> history.replica().id(), _ -> false));
        return new AdminReply(null, "", 0, null, conflictsById, null);
      }
      case AdminRequest.StartMoves(var proposals) ->
          proposals.stream()
              .map(PlacementMap.Shard::toConfiguration)
              .filter(next -> primaryShards.contains(next.voters().getFirst().shard()))
              .forEach(this::applyProposal);
      case AdminRequest.DeleteReplicas deletion ->
          retired.removeIf(replica -> deletion.ids().contains(replica.id()));
      default -> {}
    }
    return new AdminReply(null, "");
  }

  private PlacementReport syncPlacement(
      String id,
      AdminRequest.SyncPlacement sync,
      List<Integer> primaryShards,
      List<ReplicaSpec> retired) {
    Map<Integer, PlacementMap.Shard> committed =
        primaryShards.stream()
            .filter(shard -> shards.get(shard).version() > 0)
            .collect(
                Collectors.toMap(
                    shard -> shard, shard -> PlacementMap.Shard.create(0, shards.get(shard))));
    PlacementMap map =
        mapsById.merge(
            id, sync.updates().merge(new PlacementMap(Map.of(), committed)), PlacementMap::merge);
    map.shards()
        .forEach((number, shard) -> {
          if (shard.move() != null
              && shard.move().incoming().nodeId().equals(id)
              && shard.move().kind() != MoveKind.COPY
              && shard.version() == shards.get(number).version()) {
            promotionTimesByShard.putIfAbsent(number, nanoTime + PROMOTION_NANOS);
          }
        });
    CommittedHistory history = new CommittedHistory(EntryId.NONE, TermStarts.NONE);
    return new PlacementReport(
        map.computeDigest() == sync.digest() ? null : map,
        true,
        true,
        false,
        primaryShards,
        List.copyOf(retired),
        List.of(),
        retired.stream().map(replica -> new PlacementReport.History(replica, history)).toList(),
        List.of());
  }

  private void applyProposal(ShardConfiguration next) {
    if (shards.get(next.voters().getFirst().shard()).findRefusal(next) == null) {
      acceptedProposals.add(next);
      commitConfiguration(next);
    }
  }

  private void advanceMoves() {
    Map.copyOf(promotionTimesByShard)
        .forEach((shard, time) -> {
          if (time <= nanoTime && !downIds.contains(shards.get(shard).move().incoming().nodeId())) {
            lastPromotionTime = Math.max(lastPromotionTime, time);
            commitConfiguration(shards.get(shard).advanceMove().advanceMove());
          }
        });
  }

  private void commitConfiguration(ShardConfiguration next) {
    int shard = next.voters().getFirst().shard();
    promotionTimesByShard.remove(shard);
    for (ReplicaSpec member : shards.set(shard, next).getMembers()) {
      if (!next.hasMember(member.id())) {
        retiredByNodeId.computeIfAbsent(member.nodeId(), _ -> new ArrayList<>()).add(member);
      }
    }
  }

  @Override
  public void close() {}
}
