package io.cellgate.server.admin;

import io.cellgate.node.NodeStatus;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.ShardConfiguration.MoveKind;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Placement;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.SnapshotKind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds what would be lost if some processes stopped now. Drained replicas may stop too. */
public final class StopCheck {
  private final Set<String> ids;
  private final ClusterConfig config;

  /** All replicas of each shard that has one on those processes. */
  private final List<List<ClusterStatus.Replica>> shards;

  private StopCheck(
      Set<String> ids, ClusterConfig config, List<List<ClusterStatus.Replica>> shards) {
    this.ids = ids;
    this.config = config;
    this.shards = shards;
  }

  public static StopCheck create(
      Collection<String> ids, ClusterConfig config, ClusterStatus status) {
    Set<String> idSet = Set.copyOf(ids);
    return new StopCheck(
        idSet,
        config,
        status.replicas().stream()
            .filter(replica -> idSet.contains(replica.node()))
            .map(ClusterStatus.Replica::shard)
            .distinct()
            .map(status::getReplicas)
            .toList());
  }

  public List<String> findProblems() {
    return Stream.concat(findLostQuorums().stream(), findLostSnapshots().stream()).toList();
  }

  public List<String> findLostQuorums() {
    List<String> problems = new ArrayList<>();
    for (List<ClusterStatus.Replica> replicas : shards) {
      // A learner replaces a voter at any time, but only once it has caught up.
      Set<String> servingIds =
          replicas.stream()
              .filter(this::isRemaining)
              .filter(replica -> isLearner(replica) || isServing(replica))
              .map(ClusterStatus.Replica::id)
              .collect(Collectors.toSet());
      long remainingCount =
          config
              .getShard(replicas.getFirst().shard())
              .countVotersThroughMove(voter -> servingIds.contains(voter.id()));
      if (remainingCount < Placement.QUORUM_SIZE) {
        problems.add(
            "shard %d would be left with %d replicas in service, and a quorum takes %d"
                .formatted(replicas.getFirst().shard(), remainingCount, Placement.QUORUM_SIZE));
      }
    }
    return problems;
  }

  public List<String> findLostSnapshots() {
    List<String> problems = new ArrayList<>();
    for (List<ClusterStatus.Replica> replicas : shards) {
      for (ClusterStatus.Replica replica : replicas) {
        for (RetainedSnapshotStatus snapshot : getCompleteSnapshots(replica)) {
          if (ids.contains(replica.node())
              && streamRemaining(replicas)
                  .flatMap(other -> getCompleteSnapshots(other).stream())
                  .noneMatch(held -> held.id() == snapshot.id())) {
            problems.add(
                "%s holds cut %016x (%s), which no undrained replica of its shard has"
                    .formatted(replica.id(), snapshot.id(), snapshot.formatOwner()));
          }
        }
      }
    }
    return problems;
  }

  private Stream<ClusterStatus.Replica> streamRemaining(List<ClusterStatus.Replica> replicas) {
    return replicas.stream().filter(replica -> replica.state() != null && isRemaining(replica));
  }

  private boolean isRemaining(ClusterStatus.Replica replica) {
    return !ids.contains(replica.node()) && !replica.draining();
  }

  /** The voter that a spare has replaced is a learner also while it is down. */
  private boolean isLearner(ClusterStatus.Replica replica) {
    ShardConfiguration configuration = config.getShard(replica.shard()).toConfiguration();
    return replica.role() == ClusterStatus.Role.LEARNER
        || (configuration.hasMove(MoveKind.RETURN) && configuration.isLearner(replica.id()));
  }

  private static boolean isServing(ClusterStatus.Replica replica) {
    return replica.state() != null
        && replica.role() != ClusterStatus.Role.RECOVERING
        && replica.problem().isEmpty();
  }

  private static List<RetainedSnapshotStatus> getCompleteSnapshots(ClusterStatus.Replica replica) {
    NodeStatus state = replica.state();
    return state == null
        ? List.of()
        : state.retainedSnapshots().stream()
            .filter(snapshot -> snapshot.durable() || snapshot.kind() != SnapshotKind.EXPORT)
            .toList();
  }
}
