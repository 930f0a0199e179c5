package io.cellgate.simulation.cluster;

import io.cellgate.core.topology.Topology;
import io.cellgate.node.NodeStatus;
import io.cellgate.replication.ReplicationStatus;
import io.cellgate.simulation.check.SinglePrimary;
import io.cellgate.simulation.runtime.MemorySnapshot;
import io.cellgate.simulation.runtime.SimulatedProcess;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A {@link MemorySnapshot} of a node whose replicas all run with their data. */
public final class NodeSnapshot {
  private static final Set<Class<?>> SHARED_CLASSES =
      Set.of(
          SimulatedCluster.class,
          SimulatedNode.class,
          HostedReplica.class,
          SinglePrimary.class,
          Topology.class);

  private final SimulatedNode node;
  private final DataDirectory data;
  private final Topology topology;
  private final Map<HostedReplica, ReplicationStatus> statuses;
  private final MemorySnapshot memory;

  private NodeSnapshot(
      SimulatedNode node,
      SimulatedProcess process,
      Map<HostedReplica, ReplicationStatus> statuses) {
    this.node = node;
    this.data = node.getData();
    this.topology = node.cluster.getTopology();
    this.statuses = statuses;
    this.memory = new MemorySnapshot(process, node.cluster.getNetwork(), NodeSnapshot::isShared);
  }

  /** Returns whether {@code object} is of the cluster, which a node reaches but does not own. */
  static boolean isShared(Object object) {
    return SHARED_CLASSES.contains(object.getClass());
  }

  public static @Nullable NodeSnapshot tryCreate(SimulatedNode node) {
    SimulatedProcess process = node.getMachine().getProcess();
    if (process == null || !process.isBetweenEvents()) {
      return null;
    }
    Map<HostedReplica, ReplicationStatus> statuses = new LinkedHashMap<>();
    for (HostedReplica replica : node.getReplicas()) {
      NodeStatus status = replica.findStatus();
      if (status == null || replica.isMissingData()) {
        return null;
      }
      statuses.put(replica, status.replication());
    }
    return new NodeSnapshot(node, process, statuses);
  }

  /** Returns the statuses at the time of the snapshot. */
  public Map<HostedReplica, ReplicationStatus> getStatuses() {
    return statuses;
  }

  /** Returns whether the same process still runs the same replicas on the same engines. */
  public boolean canRevert() {
    return memory.canRevert()
        && data.equals(node.getData())
        && topology.equals(node.cluster.getTopology())
        && statuses.keySet().stream().noneMatch(HostedReplica::isMissingData);
  }

  public void revertNode() {
    statuses.keySet().forEach(HostedReplica::recordRevert);
    memory.revertMachine();
    // The snapshot can hold injected faults that have ended since.
    data.setFull(false);
    data.log().failSyncs(0);
    for (HostedReplica replica : statuses.keySet()) {
      replica.getEngineFiles().setStalled(false);
      replica.execute(running -> {
        running.setApplyDelay(0);
        running.setDraining(false);
      });
    }
  }
}
