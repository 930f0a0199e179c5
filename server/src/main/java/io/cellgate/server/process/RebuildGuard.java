package io.cellgate.server.process;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.NodeStatus;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.config.Placement;
import java.util.Collection;
import java.util.List;
import java.util.Map;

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
    List<String> nodeIds =
        specs.stream()
            .flatMap(spec -> listPeers(spec).stream())
            .map(ReplicaSpec::nodeId)
            .distinct()
            .toList();
    Map<String, ProcessStatus> statuses;
    try (ClusterAdmin admin = new ClusterAdmin(context.config(), context.credentials())) {
      statuses = admin.getProcessStatuses(nodeIds);
    }
    return specs.stream()
        .filter(spec ->
            listPeers(spec).stream().filter(peer -> hasData(peer, statuses)).count()
                >= Placement.QUORUM_SIZE)
        .toList();
  }

  private List<ReplicaSpec> listPeers(ReplicaSpec spec) {
    return context.config().getReplicas(spec.shard()).stream()
        .filter(replica -> !replica.equals(spec))
        .toList();
  }

  private static boolean hasData(ReplicaSpec peer, Map<String, ProcessStatus> statuses) {
    ProcessStatus process = statuses.get(peer.nodeId());
    NodeStatus state = process == null ? null : process.server().replicas().get(peer.id());
    return state != null && !state.replication().emptyDisk();
  }
}
