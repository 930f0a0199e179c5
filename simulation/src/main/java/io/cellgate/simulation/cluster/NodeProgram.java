package io.cellgate.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.Node;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.NodeReplication;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.transport.Network;

/**
 * Starts the replicas of one node process, and rebuilds one of several as the node command does.
 */
record NodeProgram(
    SimulatedNode host, SimulatedProcess process, Node node, NodeReplication replication) {
  void startReplicas() {
    if (hostsSeveralReplicas()) {
      node.setCorruptionHandler((spec, _) -> stopCorrupted(host.getReplica(spec)));
      replication.setConflictHandler((spec, conflict) -> {
        if (!conflict.isLossAccepted()) {
          throw conflict;
        }
        stopCorrupted(host.getReplica(spec));
      });
    }
    host.getReplicas().forEach(this::startReplica);
  }

  private void startReplica(HostedReplica replica) {
    ReplicaSpec spec = replica.getSpec();
    try {
      replica.recordStart(
          process,
          node.startReplica(
              spec,
              replica.getEngineFiles().open(process),
              endpoint -> createLogFactory(spec, endpoint)));
    } catch (EngineCorruptedException | LogCorruptedException error) {
      // A crash during a rebuild can leave the old log with the new engine.
      boolean isExpected = replica.hasHadCorruptedEngine() || host.getData().log().isCorrupted();
      if (!hostsSeveralReplicas() || !isExpected) {
        throw error;
      }
      rebuildReplica(replica);
    }
  }

  private ReplicatedLog.Factory createLogFactory(ReplicaSpec spec, Network endpoint) {
    SimulatedCluster cluster = host.cluster;
    return ObservedLog.wrap(
        replication.createLogFactory(spec, endpoint),
        spec.id(),
        cluster.getPrimaryCheck(spec.shard()),
        (position, command) ->
            cluster.getDurabilityCheck().recordFragmented(spec.shard(), position, command));
  }

  private void stopCorrupted(HostedReplica replica) {
    replica.recordDataLoss();
    long delayNanos = process.getRandom().nextLong(SECONDS.toNanos(1));
    node.stopReplica(
        replica.getSpec().id(), () -> process.schedule(delayNanos, () -> rebuildReplica(replica)));
    replication.discardReplica(replica.getSpec());
  }

  private void rebuildReplica(HostedReplica replica) {
    host.cluster.getCounters().getCounter("simulation_replica_rebuilds_total").increment();
    replica.recordDataLoss();
    replication.discardReplica(replica.getSpec());
    host.wipeEngine(replica);
    startReplica(replica);
  }

  private boolean hostsSeveralReplicas() {
    return host.getReplicas().size() > 1;
  }
}
