package io.cellgate.node.read;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.SnapshotKind;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides, from one round of {@link SnapshotRequest.ListSnapshots}, which cuts the learner of a
 * move must copy before it votes. Routers ask only a shard's members, so a move must not take a
 * cut's holder away. See journal/cuts-during-moves.md.
 */
final class CutHandover {
  /** The repair of a shard waits no longer than this for a cut to get a second holder. */
  static final long MAX_REPAIR_DELAY_NANOS = SECONDS.toNanos(10);

  private static final int SITE_COUNT = 3;
  private static final int MIN_HOLDER_SITE_COUNT = 2;

  private final ShardConfiguration.Move move;
  private final List<ReplicaSpec> targetVoters;

  /** For each replica that has answered, its durable named and export cuts. */
  private final Map<String, Set<Long>> cutIdsByReplicaId = new HashMap<>();

  /** The named cuts that the learner has refused or released, as for their size. */
  private final Set<Long> rejectedCutIds = new HashSet<>();

  /** {@code configuration} has a learner. */
  CutHandover(ShardConfiguration configuration, Map<ReplicaSpec, Reply> replies) {
    this.move = requireNonNull(configuration.move());
    this.targetVoters = configuration.getTargetVoters();
    replies.forEach((replica, reply) -> {
      if (reply instanceof Reply.SnapshotList list) {
        cutIdsByReplicaId.put(
            replica.id(),
            list.cuts().stream()
                .filter(
                    cut -> cut.kind() == SnapshotKind.NAMED || cut.kind() == SnapshotKind.EXPORT)
                .filter(RetainedSnapshotStatus::durable)
                .map(RetainedSnapshotStatus::id)
                .collect(Collectors.toSet()));
        if (replica.id().equals(move.incoming().id())) {
          list.endedCuts().forEach(cut -> rejectedCutIds.add(cut.id()));
        }
      }
    });
  }

  ReplicaSpec getLearner() {
    return move.incoming();
  }

  /** Returns whether the cut would lose a holder that it needs, unless the learner copies it. */
  boolean isCopyDue(long snapshotId) {
    return isHolder(move.outgoingId(), snapshotId)
        && !isHolder(move.incoming().id(), snapshotId)
        && countTargetSites(snapshotId)
            < (rejectedCutIds.contains(snapshotId) ? MIN_HOLDER_SITE_COUNT : SITE_COUNT);
  }

  /** {@code learnerAgeNanos} is the time since the learner was added. */
  boolean permitsPromotion(long learnerAgeNanos) {
    Set<Long> outgoingCutIds = cutIdsByReplicaId.get(move.outgoingId());
    if (outgoingCutIds != null) {
      return outgoingCutIds.stream().noneMatch(this::isCopyDue);
    }
    return learnerAgeNanos >= MAX_REPAIR_DELAY_NANOS
        || cutIdsByReplicaId.values().stream()
            .flatMap(Set::stream)
            .allMatch(snapshotId -> countTargetSites(snapshotId) >= MIN_HOLDER_SITE_COUNT);
  }

  private long countTargetSites(long snapshotId) {
    return targetVoters.stream()
        .filter(voter -> isHolder(voter.id(), snapshotId))
        .map(ReplicaSpec::site)
        .distinct()
        .count();
  }

  private boolean isHolder(String replicaId, long snapshotId) {
    return cutIdsByReplicaId.getOrDefault(replicaId, Set.of()).contains(snapshotId);
  }
}
