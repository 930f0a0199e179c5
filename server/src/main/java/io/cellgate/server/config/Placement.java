package io.cellgate.server.config;

import io.cellgate.core.topology.ReplicaSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A cluster's routers and nodes, and the replicas that the nodes host. */
public record Placement(List<ProcessConfig> processes, List<ReplicaSpec> replicas) {
  public static final int SITE_COUNT = 3;
  public static final int REPLICA_COUNT = 5;
  public static final int QUORUM_SIZE = 3;
  public static final int MAX_REPLICAS_PER_SITE = 2;

  public List<ProcessConfig> getNodes() {
    return processes.stream().filter(process -> !process.isRouter()).toList();
  }

  /** Returns whether every replica has a node of its own, with the same id. */
  public boolean hasNodePerReplica() {
    return replicas.stream().allMatch(replica -> replica.id().equals(replica.nodeId()));
  }

  /** Returns a local cluster's {@code node_cache_mib}, which grows with the replicas per node. */
  public int computeLocalCacheMebibytes() {
    return 3 * Math.min(254 + 2 * Math.ceilDiv(replicas.size(), getNodes().size()), 1024);
  }

  /**
   * Returns {@code replicas} by shard and then by preference as primary. Replicas are identified by
   * index in this order, so it depends on nothing that a reformatted file could change.
   */
  static List<ReplicaSpec> sortReplicas(List<ReplicaSpec> replicas) {
    return groupByShard(replicas).entrySet().stream()
        .flatMap(shard -> sortByPreference(shard.getKey(), shard.getValue()).stream())
        .toList();
  }

  static NavigableMap<Integer, List<ReplicaSpec>> groupByShard(List<ReplicaSpec> replicas) {
    return replicas.stream()
        .collect(Collectors.groupingBy(ReplicaSpec::shard, TreeMap::new, Collectors.toList()));
  }

  private static List<ReplicaSpec> sortByPreference(int shard, List<ReplicaSpec> replicas) {
    List<List<ReplicaSpec>> sites =
        new ArrayList<>(
            replicas.stream()
                .sorted(Comparator.comparing(ReplicaSpec::id))
                .collect(
                    Collectors.groupingBy(ReplicaSpec::site, TreeMap::new, Collectors.toList()))
                .values());
    while (sites.getLast().size() != 1) {
      Collections.rotate(sites, 1);
    }
    // Alternating the two full sites spreads a lost site's primaries over both survivors.
    int round = shard / SITE_COUNT;
    List<ReplicaSpec> first = sites.get(round % 2);
    List<ReplicaSpec> second = sites.get(1 - round % 2);
    int replicaIndex = round / 2 % 2;
    return List.of(
        first.get(replicaIndex),
        second.get(replicaIndex),
        first.get(1 - replicaIndex),
        second.get(1 - replicaIndex),
        sites.getLast().getFirst());
  }
}
