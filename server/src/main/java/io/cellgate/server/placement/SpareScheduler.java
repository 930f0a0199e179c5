package io.cellgate.server.placement;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.ShardConfiguration.MoveKind;
import io.cellgate.server.admin.PlacementReport;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.ProcessConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses the spares that one round proposes or abandons. Their shards' primaries do the rest. Each
 * instance chooses once. See journal/spare-voter.md.
 */
final class SpareScheduler {
  /** With two silent voters, any further fault stops the shard. */
  static final Duration TWO_VOTERS_DELAY = Duration.ofSeconds(5);

  /** With one, the loss of a site does. Most restarts and reboots are shorter than this. */
  static final Duration ONE_VOTER_DELAY = Duration.ofSeconds(60);

  /** After each delay, rounds are frequent for at most this long, since a spare can stall. */
  private static final Duration MAX_URGENCY = Duration.ofSeconds(30);

  private final ClusterConfig config;
  private final Map<String, PlacementReport> reports;
  private final DowntimeTracker downtimes;
  private final MovePlanner planner;
  private final List<PlacementMap.Shard> proposals = new ArrayList<>();
  private final Set<Integer> waitingShards = new HashSet<>();

  SpareScheduler(
      ClusterConfig config, Map<String, PlacementReport> reports, DowntimeTracker downtimes) {
    this.config = config;
    this.reports = reports;
    this.downtimes = downtimes;
    this.planner =
        new MovePlanner(
            config, this::getHealth, id -> reports.containsKey(id) && reports.get(id).isBusy());
  }

  /** Returns the next configurations of the shards that start or abandon a move for a spare. */
  List<PlacementMap.Shard> chooseProposals() {
    if (ClusterVersion.PROCESS.isActive(ClusterVersion.VERSION_9)) {
      reports.values().stream()
          .flatMap(report -> report.primaryShards().stream())
          .distinct()
          .sorted()
          .map(config::getShard)
          .forEach(this::checkShard);
    }
    return proposals;
  }

  /** Returns whether {@code shard} waits for a spare's vote, and so must start no other move. */
  boolean isWaiting(int shard) {
    return waitingShards.contains(shard);
  }

  /** Returns {@code maxDelay}, or less if a spare needs an earlier round. */
  Duration limitRoundDelay(Duration maxDelay) {
    Duration shortest = maxDelay;
    for (ProcessConfig node : config.getNodes()) {
      if (reports.containsKey(node.id())) {
        continue;
      }
      for (Duration delay : List.of(TWO_VOTERS_DELAY, ONE_VOTER_DELAY)) {
        Duration remaining = delay.minus(downtimes.getDowntime(node.id()));
        if (!waitingShards.isEmpty()
            && !remaining.isPositive()
            && remaining.plus(MAX_URGENCY).isPositive()) {
          return Duration.ZERO;
        }
        if (remaining.isPositive() && remaining.compareTo(shortest) < 0) {
          shortest = remaining;
        }
      }
    }
    return shortest;
  }

  private void checkShard(PlacementMap.Shard shard) {
    ShardConfiguration configuration = shard.toConfiguration();
    ReplicaSpec spare = configuration.findSpare();
    ReplicaSpec replaced = configuration.findReplaced();
    if (spare == null || replaced == null) {
      if (!configuration.isJoint() && !isRepairing(configuration)) {
        proposeSpare(shard);
      }
    } else if (configuration.hasMove(MoveKind.SPARE)) {
      waitingShards.add(spare.shard());
      // The replaced voter is no holder for the spare's skip, which can therefore be impossible.
      if (reports.containsKey(replaced.nodeId()) || isSilentFor(spare, TWO_VOTERS_DELAY)) {
        proposeAbandonment(shard);
      }
    } else if (!isExpectedBack(replaced)) {
      // The spare becomes an ordinary voter, and so copies the shard at once.
      proposeAbandonment(shard);
    }
  }

  private void proposeSpare(PlacementMap.Shard shard) {
    for (ReplicaSpec replaced : listReplaceable(shard.voters())) {
      int number = replaced.shard();
      ProcessConfig node = planner.planSpare(replaced, id -> !hasRetiredReplica(id, number));
      if (node == null) {
        continue;
      }
      waitingShards.add(number);
      if (shard.move() != null) {
        proposeAbandonment(shard);
      } else if (!hasRetiredReplica(node.id(), number)) {
        ReplicaSpec spare =
            ReplicaSpec.createAdded(
                number, shard.computeSerialNumber() + 1, node.site(), node.id());
        proposals.add(
            PlacementMap.Shard.create(
                shard.recoveryEpoch(), shard.toConfiguration().withSpare(spare, replaced.id())));
      }
      return;
    }
  }

  /**
   * Returns the voters for which a spare is due: first one that needs a replacement anyway, and
   * then the least preferred.
   */
  private List<ReplicaSpec> listReplaceable(List<ReplicaSpec> voters) {
    List<ReplicaSpec> silent =
        voters.reversed().stream().filter(voter -> isSilentFor(voter, TWO_VOTERS_DELAY)).toList();
    Stream<ReplicaSpec> due =
        silent.size() > 1
            ? silent.stream()
            : silent.stream()
                .filter(voter -> isSilentFor(voter, ONE_VOTER_DELAY) && isExpectedBack(voter));
    return due.sorted(Comparator.comparing(this::isExpectedBack)).toList();
  }

  /** A repair has copied for an unknown time, and ends with more than a spare gives. */
  private boolean isRepairing(ShardConfiguration configuration) {
    ShardConfiguration.Move move = configuration.move();
    return move != null
        && !isSilentFor(move.incoming(), TWO_VOTERS_DELAY)
        && configuration.voters().stream()
            .anyMatch(voter ->
                voter.id().equals(move.outgoingId())
                    && getHealth(voter.nodeId()).isOverdueOrFailed());
  }

  private void proposeAbandonment(PlacementMap.Shard shard) {
    if (!shard.toConfiguration().isJoint()) {
      proposals.add(shard.withoutLearner());
    }
  }

  /** A node's log has room for one replica of a shard. */
  private boolean hasRetiredReplica(String nodeId, int shard) {
    return requireNonNull(reports.get(nodeId)).retiredReplicas().stream()
        .anyMatch(replica -> replica.shard() == shard);
  }

  private boolean isExpectedBack(ReplicaSpec replica) {
    return config.getState(replica.nodeId()) == PlacementMap.State.ACTIVE
        && !downtimes.hasFailed(replica.nodeId());
  }

  private boolean isSilentFor(ReplicaSpec replica, Duration duration) {
    return downtimes.getDowntime(replica.nodeId()).compareTo(duration) >= 0;
  }

  private NodeHealth getHealth(String nodeId) {
    return downtimes.getHealth(nodeId, reports.get(nodeId));
  }
}
