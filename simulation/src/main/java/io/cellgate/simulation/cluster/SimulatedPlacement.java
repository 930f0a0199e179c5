package io.cellgate.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.simulation.runtime.InvariantViolation;
import io.cellgate.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the placement service. It proposes moves, reads the committed configurations from
 * the primaries, and gives each process the new topology after a delay of its own.
 */
public final class SimulatedPlacement {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(200);
  private static final long MAX_DELIVERY_NANOS = MILLISECONDS.toNanos(1500);

  /** The time after a change in which a proposal may commit, or a topology be on its way. */
  private static final long SETTLING_NANOS = SECONDS.toNanos(2);

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final List<ShardConfiguration> configurations = new ArrayList<>();
  private int lastSerialNumber;
  private long settledTime;

  SimulatedPlacement(SimulatedCluster cluster, Scheduler scheduler, RandomGenerator random) {
    this.cluster = cluster;
    this.scheduler = scheduler;
    this.random = random;
    for (int shard = 0; shard < cluster.getConfig().shardCount(); shard++) {
      configurations.add(new ShardConfiguration(0, cluster.getTopology().getReplicas(shard), null));
    }
  }

  /** Asks the shard's primary, if it has one, to replace {@code outgoing}. It may refuse. */
  public void proposeMove(HostedReplica outgoing, SimulatedNode target) {
    propose(
        outgoing.getShard(),
        target,
        (current, learner) -> current.withLearner(learner, outgoing.getSpec().id()));
  }

  /** Is {@link #proposeMove} for a spare, which the primary refuses if {@code replaced} answers. */
  public void proposeSpare(HostedReplica replaced, SimulatedNode target) {
    propose(
        replaced.getShard(),
        target,
        (current, spare) -> current.withSpare(spare, replaced.getSpec().id()));
  }

  private void propose(
      int shard,
      SimulatedNode target,
      BiFunction<ShardConfiguration, ReplicaSpec, ShardConfiguration> addLearner) {
    if (lastSerialNumber == 0) {
      scheduler.schedule(POLL_INTERVAL_NANOS, this::pollPrimaries);
    }
    ReplicaSpec learner =
        ReplicaSpec.createAdded(
            shard, ++lastSerialNumber, target.getMachine().getSite(), target.getMachine().getId());
    ShardConfiguration next = addLearner.apply(configurations.get(shard), learner);
    HostedReplica primary = cluster.findPrimary(shard);
    if (primary != null) {
      settledTime = scheduler.getTime() + SETTLING_NANOS;
      primary.execute(replica -> replica.changeConfiguration(next));
    }
  }

  boolean hasProposedMove() {
    return lastSerialNumber > 0;
  }

  /** Describes a move that has not ended everywhere; else null. */
  @Nullable String findUnfinishedMove() {
    for (int shard = 0; shard < configurations.size() && hasProposedMove(); shard++) {
      ShardConfiguration known = configurations.get(shard);
      if (known.move() != null || !known.equals(findCommittedConfiguration(shard))) {
        return "shard " + shard + " has not settled after " + known;
      }
    }
    return scheduler.getTime() < settledTime ? "the topology has just changed" : null;
  }

  /** Also asks the replicas that the last known configuration omits. */
  private @Nullable ShardConfiguration findCommittedConfiguration(int shard) {
    for (SimulatedNode node : cluster.getNodes()) {
      ShardConfiguration committed = node.findCommittedConfiguration(shard);
      if (committed != null) {
        return committed;
      }
    }
    return null;
  }

  private void pollPrimaries() {
    scheduler.schedule(POLL_INTERVAL_NANOS, this::pollPrimaries);
    boolean changed = false;
    for (int shard = 0; shard < configurations.size(); shard++) {
      ShardConfiguration committed = findCommittedConfiguration(shard);
      if (committed != null && committed.version() > configurations.get(shard).version()) {
        checkPlacement(committed);
        scheduler.trace("shard " + shard + " has " + committed);
        if (!committed.voters().equals(configurations.set(shard, committed).voters())) {
          String counterName =
              committed.findSpare() == null
                  ? "simulation_replica_moves_total"
                  : "simulation_spare_votes_total";
          cluster.getCounters().getCounter(counterName).increment();
        }
        changed = true;
      }
    }
    if (changed) {
      publishTopology();
    }
  }

  private void publishTopology() {
    Topology previous = cluster.getTopology();
    cluster.setTopology(
        previous.withMembers(
            configurations.stream().flatMap(shard -> shard.getMembers().stream()).toList(),
            previous.getRouters()));
    settledTime = scheduler.getTime() + SETTLING_NANOS;
    for (Member member : cluster.getMembers()) {
      scheduler.schedule(
          random.nextLong(MAX_DELIVERY_NANOS),
          () -> member.applyToProcess(process -> process.execute(member::followTopology)));
    }
  }

  /** Checks the rule that lets a shard survive the loss of a site, for both sets of voters. */
  public static void checkPlacement(ShardConfiguration configuration) {
    List<ReplicaSpec> members = configuration.getMembers();
    for (List<ReplicaSpec> voters :
        List.of(configuration.voters(), configuration.getTargetVoters())) {
      Map<String, Long> countsBySite =
          voters.stream().collect(groupingBy(ReplicaSpec::site, counting()));
      if (voters.size() != SimulatedCluster.REPLICA_COUNT
          || Collections.max(countsBySite.values()) > 2
          || members.stream().map(ReplicaSpec::nodeId).distinct().count() < members.size()) {
        throw new InvariantViolation("Placement", configuration + " breaks the placement rule");
      }
    }
  }
}
