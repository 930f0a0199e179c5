package io.cellgate.replication;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.replication.disk.Disk;
import io.cellgate.replication.peer.ClosedPositionExchange;
import io.cellgate.transport.Network;
import java.util.List;

/**
 * What one replica's log needs from its process.
 *
 * @param disk a directory that only this log uses
 * @param rollbackRecord a directory that only this log uses, that outlives the process but not the
 *     boot (tmpfs), and that is never backed up or restored; its age is measured on {@code loop}'s
 *     clock, which on Linux is the same for all processes of a boot
 */
public record ReplicationEnvironment(
    Topology topology,
    ReplicaSpec node,
    EventLoop loop,
    Network network,
    PositionClock clock,
    Disk disk,
    Disk rollbackRecord,
    ClosedPositionExchange closedPositions,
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

  public int getReplicaIndex() {
    return topology.getReplicas(node.shard()).indexOf(node);
  }
}
