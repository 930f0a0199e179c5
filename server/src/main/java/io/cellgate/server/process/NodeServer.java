package io.cellgate.server.process;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.Node;
import io.cellgate.node.NodeStatus;
import io.cellgate.node.Replica;
import io.cellgate.replication.NodeReplication;
import io.cellgate.server.admin.ServerStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.transport.netty.NettyEventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A {@link Node} under admin control. */
record NodeServer(
    Node node,
    NodeReplication replication,
    ProcessContext context,
    NodePlacement placement,
    SlowDiskFault slowDisk,
    Supplier<Map<String, String>> stopReasons)
    implements Server {
  /** Bounds the time for which a status request occupies the event loop at once. */
  private static final int REPLICAS_PER_SLICE = 64;

  @Override
  public ServerStatus readStatus(NettyEventLoop loop) {
    ClusterConfig config = context.getCurrentConfig();
    List<ReplicaSpec> specs = getSpecs(config);
    Map<String, NodeStatus> statuses = new LinkedHashMap<>();
    for (int start = 0; start < specs.size(); start += REPLICAS_PER_SLICE) {
      List<ReplicaSpec> slice =
          specs.subList(start, Math.min(start + REPLICAS_PER_SLICE, specs.size()));
      statuses.putAll(loop.callAndWait(() -> getStatuses(slice)));
    }
    ServerStatus status =
        new ServerStatus(
            "",
            statuses,
            stopReasons.get(),
            loop.callAndWait(replication::getRetentionStatus),
            null);
    // A replica that is being added or has just left is not expected to serve.
    List<ReplicaSpec> voters =
        specs.stream().filter(spec -> isLastingVoter(spec, config.getShard(spec.shard()))).toList();
    String problem =
        context.placement().isComplete()
            ? describeProblem(voters, status)
            : "it has an empty disk, and waits for a majority of the processes to tell it its replicas";
    return new ServerStatus(problem, statuses, status.stopReasons(), status.logRetention(), null);
  }

  private static boolean isLastingVoter(ReplicaSpec spec, PlacementMap.Shard shard) {
    return shard.voters().contains(spec)
        && (shard.move() == null || !shard.move().outgoingId().equals(spec.id()));
  }

  private List<ReplicaSpec> getSpecs(ClusterConfig config) {
    return config.getTopology().getHostedReplicas(context.process().id());
  }

  @Override
  public void setLag(long processLagNanos, Map<String, Long> replicaLagNanosById) {
    node.getReplicas()
        .forEach((id, replica) ->
            replica.setApplyDelay(
                Math.max(processLagNanos, replicaLagNanosById.getOrDefault(id, 0L))));
  }

  @Override
  public void setDraining(boolean draining) {
    node.setDraining(draining);
  }

  /** Returns the running replicas of {@code shards}. */
  List<Replica> findReplicas(Set<Integer> shards) {
    return getSpecs(context.getCurrentConfig()).stream()
        .filter(spec -> shards.contains(spec.shard()))
        .flatMap(spec -> Stream.ofNullable(node.getReplicas().get(spec.id())))
        .toList();
  }

  private Map<String, NodeStatus> getStatuses(List<ReplicaSpec> slice) {
    Map<String, NodeStatus> statuses = new LinkedHashMap<>();
    for (ReplicaSpec spec : slice) {
      Replica replica = node.getReplicas().get(spec.id());
      if (replica != null) {
        statuses.put(spec.id(), replica.getStatus());
      }
    }
    return statuses;
  }

  private static String describeProblem(List<ReplicaSpec> specs, ServerStatus status) {
    List<String> failingIds =
        specs.stream()
            .map(ReplicaSpec::id)
            .filter(id -> !status.describeReplicaProblem(id).isEmpty())
            .toList();
    if (failingIds.isEmpty()) {
      return "";
    }
    String problem = status.describeReplicaProblem(failingIds.getFirst());
    return specs.size() == 1
        ? problem
        : "%d of %d replicas cannot serve, such as %s: %s"
            .formatted(failingIds.size(), specs.size(), failingIds.getFirst(), problem);
  }
}
