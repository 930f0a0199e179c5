package io.cellgate.replication;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.topology.NodeSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.replication.disk.Disk;
import io.cellgate.transport.Network;
import java.util.List;

/**
 * What one copy's log needs from its process.
 *
 * @param disk a directory that only this log uses
 * @param mirror a directory that only this log uses, that outlives the process but not the boot
 *     (tmpfs), and that is never backed up or restored; its age is measured on {@code loop}'s
 *     clock, which on Linux is the same for all processes of a boot
 */
public record ReplicationEnvironment(
    Topology topology,
    NodeSpec node,
    EventLoop loop,
    Network network,
    PositionClock clock,
    Disk disk,
    Disk mirror,
    Counters counters) {
  boolean isOnlyCopyInSite() {
    return topology.getCopies(node.shard()).stream()
            .filter(copy -> copy.site().equals(node.site()))
            .count()
        == 1;
  }

  /** Returns the ids of the shard's copies, in order of preference as its primary. */
  public List<String> getCopyIds() {
    return topology.getCopies(node.shard()).stream().map(NodeSpec::id).toList();
  }

  public int getCopyIndex() {
    return topology.getCopies(node.shard()).indexOf(node);
  }
}
