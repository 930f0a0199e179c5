package io.cellgate.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.Node;
import io.cellgate.node.Replica;
import io.cellgate.replication.LogCorruptedException;
import io.cellgate.replication.NodeReplication;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.simulation.runtime.SimulatedProcess;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.transport.Network;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Starts and removes the replicas of one node process, and rebuilds one of several as the node
 * command does.
 */
final class NodeProgram {
  final SimulatedProcess process;
  private final SimulatedNode host;
  private final Node node;
  private final NodeReplication replication;

  /** By shard, the replicas that this process runs or is rebuilding. */
  private final Map<Integer, HostedReplica> started = new LinkedHashMap<>();

  NodeProgram(
      SimulatedNode host, SimulatedProcess process, Node node, NodeReplication replication) {
    this.host = host;
    this.process = process;
    this.node = node;
    this.replication = replication;
    node.setCorruptionHandler(this::stopCorrupted);
    replication.setConflictHandler((spec, conflict) -> {
      if (!conflict.isLossAccepted()) {
        throw conflict;
      }
      stopAndRebuild(spec);
    });
  }

  /** Makes the running replicas those of the cluster's newest topology. */
  void followTopology() {
    node.setTopology(host.cluster.getTopology());
    List<HostedReplica> assigned = host.getReplicas();
    for (HostedReplica replica : List.copyOf(started.values())) {
      if (!assigned.contains(replica)) {
        started.remove(replica.getShard());
        replica.recordDataLoss();
        node.removeReplica(replica.getSpec(), () -> {});
        replication.discardShard(replica.getShard());
      }
    }
    for (HostedReplica replica : assigned) {
      if (started.putIfAbsent(replica.getShard(), replica) == null) {
        if (replica.getSpec().getSerialNumber() > 0 && !replica.hasEverStarted()) {
          replication.discardShard(replica.getShard());
        }
        startReplica(replica);
      }
    }
    replication.listStoredShards().stream()
        .filter(shard -> !started.containsKey(shard))
        .forEach(replication::discardShard);
  }

  @Nullable ShardConfiguration findCommittedConfiguration(int shard) {
    HostedReplica hosted = started.get(shard);
    Replica replica = hosted == null ? null : node.getReplicas().get(hosted.getSpec().id());
    return replica == null ? null : replica.findCommittedConfiguration();
  }

  private void startReplica(HostedReplica replica) {
    ReplicaSpec spec = replica.getSpec();
    try {
      Replica running =
          node.startReplica(
              spec,
              replica.getEngineFiles().open(process),
              endpoint -> createLogFactory(spec, endpoint));
      replica.recordStart(process, running);
      if (running.getStatus().replication().gap() != null) {
        host.cluster.getCounters().getCounter("simulation_starts_with_gap_total").increment();
      }
    } catch (EngineCorruptedException | LogCorruptedException error) {
      // A crash during a rebuild or a removal can leave an old log with a new engine.
      boolean isExpected =
          replica.hasHadCorruptedEngine()
              || host.getData().log().isCorrupted()
              || host.hasHadAnotherReplicaOfShard(replica);
      if (host.isRebuiltAsAWhole() || !isExpected) {
        throw error;
      }
      rebuildReplica(replica);
    }
  }

  private ReplicatedLog.Factory createLogFactory(ReplicaSpec spec, Network endpoint) {
    SimulatedCluster cluster = host.cluster;
    List<ReplicaSpec> voters =
        cluster.getTopology().getReplicas(spec.shard()).subList(0, SimulatedCluster.REPLICA_COUNT);
    return ObservedLog.wrap(
        replication.createLogFactory(spec, voters, endpoint),
        spec.id(),
        host.getMachine(),
        cluster.getPrimaryCheck(spec.shard()),
        (position, command) ->
            cluster.getDurabilityCheck().recordFragmented(spec.shard(), position, command));
  }

  private void stopCorrupted(ReplicaSpec spec, EngineCorruptedException error) {
    if (host.isRebuiltAsAWhole()) {
      throw error;
    }
    stopAndRebuild(spec);
  }

  private void stopAndRebuild(ReplicaSpec spec) {
    HostedReplica replica = host.getReplica(spec);
    replica.recordDataLoss();
    long delayNanos = process.getRandom().nextLong(SECONDS.toNanos(1));
    node.stopReplica(spec.id(), () -> process.schedule(delayNanos, () -> rebuildReplica(replica)));
    replication.discardReplica(spec);
  }

  private void rebuildReplica(HostedReplica replica) {
    if (!replica.equals(started.get(replica.getShard()))) {
      return;
    }
    host.cluster.getCounters().getCounter("simulation_replica_rebuilds_total").increment();
    replica.recordDataLoss();
    replication.discardReplica(replica.getSpec());
    host.wipeEngine(replica);
    startReplica(replica);
  }
}
