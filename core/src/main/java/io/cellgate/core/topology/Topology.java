package io.cellgate.core.topology;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The replicas and routers of a cluster, in the same order on every process. Immutable. */
public final class Topology {
  public static final int TRACKERS_PER_SITE = 2;

  private final long clusterId;
  private final long initialPosition;
  private final List<ReplicaSpec> replicas;
  private final Map<Integer, List<ReplicaSpec>> initialReplicasByShard;
  private final Map<String, List<ReplicaSpec>> replicasByNode;
  private final Map<String, String> nodeIdsByReplica;
  private final List<RouterSpec> routers;
  private final List<String> sites;
  private final Map<Integer, List<ReplicaSpec>> replicasByShard;

  /**
   * Creates a topology whose shards are numbered from 0.
   *
   * @param initialPosition the wall clock at cluster creation, in nanoseconds since 1970
   */
  public Topology(
      long clusterId, long initialPosition, List<ReplicaSpec> replicas, List<RouterSpec> routers) {
    this(clusterId, initialPosition, replicas, routers, null);
  }

  private Topology(
      long clusterId,
      long initialPosition,
      List<ReplicaSpec> replicas,
      List<RouterSpec> routers,
      @Nullable Topology previous) {
    this.clusterId = clusterId;
    this.initialPosition = initialPosition;
    this.replicas = List.copyOf(replicas);
    this.replicasByNode =
        replicas.stream()
            .collect(
                Collectors.groupingBy(
                    ReplicaSpec::nodeId, LinkedHashMap::new, Collectors.toUnmodifiableList()));
    this.nodeIdsByReplica =
        previous != null
            ? previous.nodeIdsByReplica
            : replicas.stream().collect(Collectors.toMap(ReplicaSpec::id, ReplicaSpec::nodeId));
    this.routers = List.copyOf(routers);
    this.sites = replicas.stream().map(ReplicaSpec::site).distinct().sorted().toList();
    this.replicasByShard =
        replicas.stream()
            .collect(Collectors.groupingBy(ReplicaSpec::shard, Collectors.toUnmodifiableList()));
    this.initialReplicasByShard =
        previous != null ? previous.initialReplicasByShard : replicasByShard;
  }

  /**
   * Returns this cluster after replicas or routers were added or removed.
   *
   * @param newReplicas by shard: its voters in order of preference, and then any incoming replica
   */
  public Topology withMembers(List<ReplicaSpec> newReplicas, List<RouterSpec> newRouters) {
    return new Topology(clusterId, initialPosition, newReplicas, newRouters, this);
  }

  /** Returns the replicas with which {@code shard} was created. */
  public List<ReplicaSpec> getInitialReplicas(int shard) {
    return requireNonNull(initialReplicasByShard.get(shard), "shard");
  }

  /**
   * Returns the number that names {@code replica} within its shard in reports. No move changes it.
   * It exceeds an int for a replica that was added after a forced recovery.
   */
  public long getReplicaNumber(ReplicaSpec replica) {
    List<ReplicaSpec> initialReplicas = getInitialReplicas(replica.shard());
    int index = initialReplicas.indexOf(replica);
    return index >= 0 ? index : initialReplicas.size() + replica.getSerialNumber();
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

  /** Returns all replicas, by shard. */
  public List<ReplicaSpec> getReplicas() {
    return replicas;
  }

  /**
   * Returns the replicas of {@code shard} in order of preference as its primary; an incoming one is
   * last.
   */
  public List<ReplicaSpec> getReplicas(int shard) {
    return requireNonNull(replicasByShard.get(shard), "shard");
  }

  public List<String> getNodeIds() {
    return List.copyOf(replicasByNode.keySet());
  }

  /** Returns the nodes of {@code site} that host a replica. */
  public List<String> getNodeIds(String site) {
    return replicas.stream()
        .filter(replica -> replica.site().equals(site))
        .map(ReplicaSpec::nodeId)
        .distinct()
        .toList();
  }

  public List<ReplicaSpec> getHostedReplicas(String nodeId) {
    return replicasByNode.getOrDefault(nodeId, List.of());
  }

  /** Returns the node of the replica {@code id}. Any other id is that of a process already. */
  public String getProcessId(String id) {
    String nodeId = nodeIdsByReplica.get(id);
    return nodeId != null ? nodeId : ReplicaSpec.parseProcessId(id);
  }

  /**
   * Returns whether {@code id} can name a past, present or future replica of {@code shard}. A
   * message can name one that this process does not know yet, or no longer.
   */
  public boolean isReplicaId(int shard, String id) {
    ReplicaSpec added = ReplicaSpec.parseAdded(id, /* site= */ "");
    return added != null
        ? added.shard() == shard
        : getInitialReplicas(shard).stream().anyMatch(replica -> replica.id().equals(id));
  }

  public List<RouterSpec> getRouters() {
    return routers;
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
