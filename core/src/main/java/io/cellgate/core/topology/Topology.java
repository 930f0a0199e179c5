package io.cellgate.core.topology;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The processes of a cluster, in the same order on every process. Immutable. */
public final class Topology {
  private static final int TRACKERS_PER_SITE = 2;

  private final long clusterId;
  private final long initialPosition;
  private final List<NodeSpec> nodes;
  private final List<RouterSpec> routers;
  private final List<String> sites;
  private final Map<Integer, List<NodeSpec>> replicasByShard;

  /**
   * Creates a topology whose shards are numbered from 0.
   *
   * @param initialPosition the wall clock at cluster creation, in nanoseconds since 1970
   */
  public Topology(
      long clusterId, long initialPosition, List<NodeSpec> nodes, List<RouterSpec> routers) {
    this.clusterId = clusterId;
    this.initialPosition = initialPosition;
    this.nodes = List.copyOf(nodes);
    this.routers = List.copyOf(routers);
    this.sites = nodes.stream().map(NodeSpec::site).distinct().sorted().toList();
    this.replicasByShard =
        nodes.stream()
            .collect(Collectors.groupingBy(NodeSpec::shard, Collectors.toUnmodifiableList()));
  }

  public long getClusterId() {
    return clusterId;
  }

  public long getInitialPosition() {
    return initialPosition;
  }

  public int getShardCount() {
    return replicasByShard.size();
  }

  public List<NodeSpec> getNodes() {
    return nodes;
  }

  public List<RouterSpec> getRouters() {
    return routers;
  }

  /** Returns the replicas of {@code shard} in order of preference as its primary. */
  public List<NodeSpec> getReplicas(int shard) {
    return requireNonNull(replicasByShard.get(shard), "shard");
  }

  /** Returns the routers of {@code site} that collect and republish its nodes' reports. */
  public List<RouterSpec> getTrackers(String site) {
    return routers.stream()
        .filter(router -> router.site().equals(site))
        .limit(TRACKERS_PER_SITE)
        .toList();
  }

  public List<String> getSites() {
    return sites;
  }
}
