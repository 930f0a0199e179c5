package io.cellgate.server.process;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.Node;
import io.cellgate.node.NodeStatus;
import io.cellgate.node.Replica;
import io.cellgate.server.admin.ServerStatus;
import io.cellgate.transport.netty.NettyEventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A {@link Node} under admin control. {@code specs} are all its replicas, running or not. */
record NodeServer(
    Node node,
    List<ReplicaSpec> specs,
    DelayedDisk logDisk,
    Supplier<Map<String, String>> stopReasons)
    implements Server {
  /** Bounds the time for which a status request occupies the event loop at once. */
  private static final int REPLICAS_PER_SLICE = 64;

  @Override
  public ServerStatus readStatus(NettyEventLoop loop) {
    Map<String, NodeStatus> statuses = new LinkedHashMap<>();
    for (int start = 0; start < specs.size(); start += REPLICAS_PER_SLICE) {
      List<ReplicaSpec> slice =
          specs.subList(start, Math.min(start + REPLICAS_PER_SLICE, specs.size()));
      statuses.putAll(loop.callAndWait(() -> getStatuses(slice)));
    }
    ServerStatus status = new ServerStatus("", statuses, stopReasons.get(), null);
    return new ServerStatus(describeProblem(status), statuses, status.stopReasons(), null);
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
    return specs.stream()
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

  private String describeProblem(ServerStatus status) {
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
