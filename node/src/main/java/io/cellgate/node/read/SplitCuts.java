package io.cellgate.node.read;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.transport.protocol.PendingCutName;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.SnapshotKind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the pairs of named cuts that no follower holds together. An incremental export reads both
 * on one follower, and faults can leave them on different replicas of each site.
 */
final class SplitCuts {
  /** The followers that are least likely to become the primary come first. */
  private final Map<ReplicaSpec, Set<Long>> cutIdsByFollower = new LinkedHashMap<>();

  /** Finds no pair unless each of {@code voters} has answered, and is current. */
  SplitCuts(List<ReplicaSpec> voters, Map<ReplicaSpec, Reply> replies) {
    for (ReplicaSpec voter : voters.reversed()) {
      if (!(replies.get(voter) instanceof Reply.SnapshotList list && list.readable())) {
        cutIdsByFollower.clear();
        return;
      }
      if (!list.primary()) {
        cutIdsByFollower.put(
            voter,
            list.cuts().stream()
                .filter(cut -> cut.kind() == SnapshotKind.NAMED && cut.durable())
                .filter(cut -> !PendingCutName.hasSuffix(cut.owner()))
                .map(RetainedSnapshotStatus::id)
                .collect(Collectors.toSet()));
      }
    }
  }

  /**
   * Returns the followers that hold the newest cut from which {@code snapshotId} is split. One of
   * them should receive it.
   */
  List<ReplicaSpec> findCandidates(long snapshotId) {
    List<ReplicaSpec> holders = listHolders(snapshotId);
    if (holders.isEmpty()) {
      return List.of();
    }
    return cutIdsByFollower.values().stream()
        .flatMap(Set::stream)
        .filter(id -> id > snapshotId)
        .distinct()
        .filter(id -> listHolders(id).stream().noneMatch(holders::contains))
        .max(Long::compare)
        .map(this::listHolders)
        .orElse(List.of());
  }

  private List<ReplicaSpec> listHolders(long snapshotId) {
    return cutIdsByFollower.entrySet().stream()
        .filter(entry -> entry.getValue().contains(snapshotId))
        .map(Map.Entry::getKey)
        .toList();
  }
}
