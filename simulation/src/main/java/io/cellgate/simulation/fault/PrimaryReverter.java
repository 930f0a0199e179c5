package io.cellgate.simulation.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.node.NodeStatus;
import io.cellgate.replication.ReplicationStatus;
import io.cellgate.simulation.cluster.HostedReplica;
import io.cellgate.simulation.cluster.NodeSnapshot;
import io.cellgate.simulation.cluster.SimulatedCluster;
import io.cellgate.simulation.cluster.SimulatedNode;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.Scheduler;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Reverts the nodes of primaries with their memory, one at a time and beside all other faults. It
 * avoids what remains of the bug L1: the other replicas hold all that a node forgets, and no router
 * reaches the node before it has caught up.
 */
public final class PrimaryReverter {
  public static final String COUNTER_NAME = "simulation_primary_reverts_total";

  /** Longer than the delivery and the sync of an entry without faults. */
  private static final long SYNC_DELAY_NANOS = MILLISECONDS.toNanos(100);

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private boolean stopped;

  public PrimaryReverter(SimulatedCluster cluster, Scheduler scheduler, RandomGenerator random) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.random = random;
  }

  public void start() {
    scheduler.schedule(random.nextLong(SYNC_DELAY_NANOS), this::takeSnapshot);
  }

  public void stop() {
    stopped = true;
  }

  private void takeSnapshot() {
    if (stopped) {
      return;
    }
    SimulatedNode node = new TargetChooser(cluster, random).drawPrimary().getNode();
    NodeSnapshot snapshot = NodeSnapshot.tryCreate(node);
    if (snapshot == null) {
      start();
    } else {
      scheduler.schedule(
          MILLISECONDS.toNanos(random.nextInt(1000)), () -> isolateNode(node, snapshot));
    }
  }

  private void isolateNode(SimulatedNode node, NodeSnapshot snapshot) {
    if (stopped || !snapshot.canRevert()) {
      start();
      return;
    }
    Cancellable partition = cluster.isolate(List.of(node));
    boolean wasReplicated = isReplicated(snapshot);
    scheduler.schedule(
        wasReplicated ? SYNC_DELAY_NANOS : 0,
        () -> {
          partition.cancel();
          if (wasReplicated && !stopped && snapshot.canRevert() && isReplicated(snapshot)) {
            revertNode(node, snapshot);
          } else {
            start();
          }
        });
  }

  private boolean isReplicated(NodeSnapshot snapshot) {
    return snapshot.getStatuses().entrySet().stream()
        .allMatch(old -> isReplicated(old.getKey(), old.getValue()));
  }

  /** Returns whether all others have each new entry of {@code replica} that one of them has. */
  private boolean isReplicated(HostedReplica replica, ReplicationStatus old) {
    long ownIndex = 0;
    LongSummaryStatistics otherIndexes = new LongSummaryStatistics();
    for (HostedReplica peer : cluster.getReplicas(replica.getShard())) {
      NodeStatus status = peer.findStatus();
      if (status == null
          || peer.isMissingData()
          || !status.replication().verified()
          || status.replication().term() != old.lastTerm()
          || status.replication().lastTerm() != old.lastTerm()
          || peer.getMachine().getDiskLatencyNanos() != cluster.getConfig().diskLatencyNanos()
          || peer.getNode().getData().log().hasWriteErrors()) {
        return false;
      }
      if (peer.equals(replica)) {
        ownIndex = status.replication().lastIndex();
      } else {
        otherIndexes.accept(status.replication().lastIndex());
      }
    }
    return otherIndexes.getMin() > old.lastIndex()
        && otherIndexes.getMin() >= Math.min(ownIndex, otherIndexes.getMax());
  }

  private void revertNode(SimulatedNode node, NodeSnapshot snapshot) {
    scheduler.trace("fault reverts " + node + " with its memory");
    cluster.getCounters().getCounter(COUNTER_NAME).increment();
    Machine machine = node.getMachine();
    Set<Machine> routers = SimulatedCluster.getMachines(cluster.getRouters());
    Cancellable partition =
        cluster
            .getNetwork()
            .partition((sender, receiver) ->
                (sender.equals(machine) && routers.contains(receiver))
                    || (receiver.equals(machine) && routers.contains(sender)));
    cluster.getNetwork().resetConnections((_, remote) -> remote.equals(machine));
    snapshot.revertNode();
    waitForCatchUp(node, partition);
  }

  private void waitForCatchUp(SimulatedNode node, Cancellable partition) {
    if (node.getReplicas().stream().anyMatch(HostedReplica::isMissingData)) {
      scheduler.schedule(SYNC_DELAY_NANOS, () -> waitForCatchUp(node, partition));
    } else {
      partition.cancel();
      start();
    }
  }
}
