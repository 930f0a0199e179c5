package io.cellgate.simulation.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.simulation.cluster.SimulatedPlacement;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;

/**
 * The placement data of a {@link SimulatedShard}. It starts learners, and deletes a replica once a
 * committed configuration omits it.
 */
final class SimulatedController {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private final SimulatedShard shard;
  private final LongSupplier deletionDelayNanos;

  /** For each node whose replica is not being deleted, the version that was to add the replica. */
  private final Map<SimulatedReplica, Long> addingVersions = new LinkedHashMap<>();

  private ShardConfiguration committed;
  private int lastSerialNumber;

  SimulatedController(SimulatedShard shard, LongSupplier deletionDelayNanos) {
    this.shard = shard;
    this.deletionDelayNanos = deletionDelayNanos;
    this.committed = new ShardConfiguration(0, shard.topology.getReplicas(), null);
    shard.replicas.stream()
        .filter(node -> node.spec != null)
        .forEach(node -> addingVersions.put(node, 0L));
    pollReplicas();
  }

  /** Returns the newest configuration that any replica has reported as committed. */
  ShardConfiguration getCommitted() {
    return committed;
  }

  /**
   * Asks {@code primary} to replace {@code outgoing} by a new replica on the free {@code node}.
   * Returns the refusal, or null.
   */
  String startMove(SimulatedReplica primary, ReplicaSpec outgoing, SimulatedReplica node) {
    return addLearner(primary, node, (current, added) -> current.withLearner(added, outgoing.id()));
  }

  /** Is {@link #startMove} for a spare. */
  String startSpare(SimulatedReplica primary, ReplicaSpec replaced, SimulatedReplica node) {
    return addLearner(primary, node, (current, added) -> current.withSpare(added, replaced.id()));
  }

  private String addLearner(
      SimulatedReplica primary,
      SimulatedReplica node,
      BiFunction<ShardConfiguration, ReplicaSpec, ShardConfiguration> createNext) {
    ReplicaSpec learner =
        ReplicaSpec.createAdded(0, ++lastSerialNumber, node.machine.getSite(), node.getId());
    ShardConfiguration next = createNext.apply(primary.log.getConfiguration(), learner);
    String refusal = primary.log.changeConfiguration(next);
    if (refusal == null) {
      addingVersions.put(node, next.version());
      node.assign(learner);
    }
    return refusal;
  }

  private void pollReplicas() {
    for (SimulatedReplica node : shard.replicas) {
      if (node.isAlive() && node.machine.getProcess().isRunning()) {
        ShardConfiguration appended = node.log.getConfiguration();
        if (!appended.equals(committed)) {
          SimulatedPlacement.checkPlacement(appended);
        }
        ShardConfiguration reported = node.log.getCommittedConfiguration();
        if (reported.version() > committed.version()) {
          committed = reported;
          shard.committedVoters.add(reported.voters());
        }
      }
    }
    addingVersions.entrySet().removeIf(entry -> tryDelete(entry.getKey(), entry.getValue()));
    shard.scheduler.schedule(POLL_INTERVAL_NANOS, this::pollReplicas);
  }

  private boolean tryDelete(SimulatedReplica node, long addingVersion) {
    boolean isRemoved =
        committed.version() >= addingVersion && !committed.hasMember(node.spec.id());
    if (isRemoved) {
      shard.scheduler.schedule(deletionDelayNanos.getAsLong(), () -> node.assign(null));
    }
    return isRemoved;
  }
}
