package io.cellgate.server.process;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.NodeStatus;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Placement;
import io.cellgate.server.config.PlacementMap;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Decides whether a replica that has stopped after a media error may be emptied. An outage of
 * shared storage gives that error on all replicas, with their data intact. Each stops before it
 * asks, so the third finds two others stopped or empty, and a majority keeps its data.
 */
record RebuildGuard(ProcessContext context) {
  /** Returns those of the stopped {@code specs} whose shard has a majority with data running. */
  List<ReplicaSpec> selectReplaceable(Collection<ReplicaSpec> specs) {
    if (specs.isEmpty()) {
      return List.of();
    }
    Map<String, ProcessStatus> statuses;
    try (ClusterAdmin admin =
        new ClusterAdmin(context.placement().getView(), context.credentials())) {
      // The primaries know of moves that this node's map lacks.
      admin.getExchange().pull(listPeerNodeIds(specs));
      statuses = admin.getProcessStatuses(listPeerNodeIds(specs));
    }
    ClusterConfig config = context.getCurrentConfig();
    return specs.stream()
        .filter(spec ->
            isReplaceable(spec, config.getShard(spec.shard()), peer -> hasData(peer, statuses)))
        .toList();
  }

  static boolean isReplaceable(
      ReplicaSpec spec, PlacementMap.Shard shard, Predicate<ReplicaSpec> hasData) {
    return shard.countVotersThroughMove(peer -> !peer.equals(spec) && hasData.test(peer))
        >= Placement.QUORUM_SIZE;
  }

  private List<String> listPeerNodeIds(Collection<ReplicaSpec> specs) {
    ClusterConfig config = context.getCurrentConfig();
    return specs.stream()
        .flatMap(spec -> config.getReplicas(spec.shard()).stream())
        .map(ReplicaSpec::nodeId)
        .filter(id -> !id.equals(context.process().id()))
        .distinct()
        .toList();
  }

  private static boolean hasData(ReplicaSpec peer, Map<String, ProcessStatus> statuses) {
    ProcessStatus process = statuses.get(peer.nodeId());
    NodeStatus state = process == null ? null : process.server().replicas().get(peer.id());
    return state != null && !state.replication().emptyDisk() && state.replication().gap() == null;
  }
}
