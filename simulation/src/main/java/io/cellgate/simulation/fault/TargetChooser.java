package io.cellgate.simulation.fault;

import io.cellgate.simulation.cluster.ClusterConfig;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.Member;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws the processes that a fault hits: from one node up to the whole cluster. */
final class TargetChooser {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;

  TargetChooser(SimulatedCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
  }

  List<? extends Member> drawMembers() {
    return switch (random.nextInt(16)) {
      case 0, 1, 2 -> List.of(drawElement(cluster.getNodes()));
      case 3, 4, 5, 6 -> List.of(drawPrimary().getNode());
      case 7, 8 -> List.of(drawElement(cluster.getRouters()));
      case 9 -> List.of(drawPrimary().getNode(), drawElement(cluster.getRouters()));
      case 10, 11 -> drawNodesOfShard(random.nextInt(2, SimulatedCluster.REPLICA_COUNT + 1));
      case 12, 13, 14 -> cluster.getMembers(drawElement(SimulatedCluster.SITES));
      default -> cluster.getMembers();
    };
  }

  List<SimulatedNode> drawNodes() {
    return drawMembers().stream()
        .filter(SimulatedNode.class::isInstance)
        .map(SimulatedNode.class::cast)
        .toList();
  }

  /** Returns all replicas of some nodes, or only those of one shard. */
  List<HostedReplica> drawReplicas() {
    List<HostedReplica> replicas =
        drawNodes().stream().flatMap(node -> node.getReplicas().stream()).toList();
    if (cluster.getConfig().nodesPerSite() == ClusterConfig.ONE_REPLICA_PER_NODE
        || replicas.isEmpty()
        || random.nextBoolean()) {
      return replicas;
    }
    int shard = drawElement(replicas).getShard();
    return replicas.stream().filter(replica -> replica.getShard() == shard).toList();
  }

  /** Returns {@code count} nodes that host one shard, in random order. */
  List<SimulatedNode> drawNodesOfShard(int count) {
    List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes(drawShard()));
    Collections.shuffle(nodes, random);
    return nodes.subList(0, count);
  }

  HostedReplica drawPrimary() {
    int shard = drawShard();
    HostedReplica primary = cluster.findPrimary(shard);
    return primary != null ? primary : drawElement(cluster.getReplicas(shard));
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Favors the first shards, as the workload does. */
  private int drawShard() {
    int shardCount = cluster.getConfig().shardCount();
    return random.nextInt(random.nextBoolean() ? shardCount : Math.min(shardCount, 4));
  }
}
