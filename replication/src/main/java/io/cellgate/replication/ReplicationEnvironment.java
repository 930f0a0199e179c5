package io.cellgate.replication;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.peer.ClosedPositionExchange;
import io.cellgate.transport.Network;
import java.util.List;

/**
 * What one replica's log needs from its process, besides {@link NodeReplication}.
 *
 * @param knownVoters the configuration until the replica's data has one
 */
public record ReplicationEnvironment(
    ReplicaSpec spec,
    List<ReplicaSpec> knownVoters,
    EventLoop loop,
    Network network,
    PositionClock clock,
    ClosedPositionExchange closedPositions,
<<<<<<< HEAD
    Counters counters) {
  boolean isOnlyReplicaInSite() {
    return topology.getReplicas(node.shard()).stream()
            .filter(replica -> replica.site().equals(node.site()))
            .count()
        == 1;
  }

  /** Returns the ids of the shard's replicas, in order of preference as its primary. */
  public List<String> getReplicaIds() {
    return topology.getReplicas(node.shard()).stream().map(ReplicaSpec::id).toList();
  }

  List<String> getReplicaSites() {
    return topology.getReplicas(node.shard()).stream().map(ReplicaSpec::site).toList();
  }

  /** Returns the node that hosts the shard's replica {@code replicaIndex}. */
  public String getNodeId(int replicaIndex) {
    return topology.getReplicas(node.shard()).get(replicaIndex).nodeId();
  }

  public int getReplicaIndex() {
    return topology.getReplicas(node.shard()).indexOf(node);
  }
}
||||||| 8202c94b
    Counters counters) {
  boolean isOnlyReplicaInSite() {
    return topology.getReplicas(node.shard()).stream()
            .filter(replica -> replica.site().equals(node.site()))
            .count()
        == 1;
  }

  /** Returns the ids of the shard's replicas, in order of preference as its primary. */
  public List<String> getReplicaIds() {
    return topology.getReplicas(node.shard()).stream().map(ReplicaSpec::id).toList();
  }

  /** Returns the node that hosts the shard's replica {@code replicaIndex}. */
  public String getNodeId(int replicaIndex) {
    return topology.getReplicas(node.shard()).get(replicaIndex).nodeId();
  }

  public int getReplicaIndex() {
    return topology.getReplicas(node.shard()).indexOf(node);
  }
}
=======
    Counters counters) {}
>>>>>>> patch
