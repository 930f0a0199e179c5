package io.cellgate.export.cut;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.export.ExportException;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import io.cellgate.transport.protocol.VoterSets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Confirms that no shard has had a forced recovery since a cut was retained. A holder cannot tell:
 * one that missed the recovery still has the discarded writes.
 */
public final class RecoveryCheck {
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private final NodeClient client;
  private final DurableCut cut;

  public RecoveryCheck(NodeClient client, DurableCut cut) {
    this.client = client;
    this.cut = cut;
  }

  /**
   * Returns once a quorum of every shard has reported no later recovery epoch than the cut's.
   *
   * @throws CutLostException if a replica of that quorum reports a later one
   * @throws ExportException if a shard has no quorum for {@code timeout}
   */
  public void confirmCut(Duration timeout) throws InterruptedException {
    long startNanoTime = System.nanoTime();
    List<Integer> unconfirmedShards = IntStream.range(0, cut.shards().size()).boxed().toList();
    while (true) {
      Map<ReplicaSpec, Reply.SnapshotList> lists = client.listRetainedSnapshots();
      unconfirmedShards =
          unconfirmedShards.stream().filter(shard -> !confirmShard(shard, lists)).toList();
      if (unconfirmedShards.isEmpty()) {
        return;
      }
      if (System.nanoTime() - startNanoTime >= timeout.toNanos()) {
        throw new ExportException(
            "cannot rule out a forced recovery of shards %s: no quorum of their replicas has answered for %s s"
                .formatted(unconfirmedShards, timeout.toSeconds()));
      }
      Thread.sleep(RETRY_DELAY);
      // Replicas that moves have replaced can still answer.
      client.refreshTopology();
    }
  }

  private boolean confirmShard(int shard, Map<ReplicaSpec, Reply.SnapshotList> listsByReplica) {
    Map<String, Reply.SnapshotList> listsById = selectShardLists(shard, listsByReplica);
    List<Reply.SnapshotList> lists = List.copyOf(listsById.values());
    long cutEpoch = getCutEpoch(shard, lists);
    boolean hasQuorum = hasQuorum(listsById);
    if (hasQuorum && lists.stream().anyMatch(list -> list.recoveryEpoch() > cutEpoch)) {
      throw new CutLostException(
          "shard %s had a forced recovery, which may have discarded writes of this export's cut."
              .formatted(shard));
    }
    return hasQuorum;
  }

  /** Returns the lists of {@code shard} by replica id. */
  static Map<String, Reply.SnapshotList> selectShardLists(
      int shard, Map<ReplicaSpec, Reply.SnapshotList> listsByReplica) {
    Map<String, Reply.SnapshotList> listsById = new HashMap<>();
    listsByReplica.forEach((replica, list) -> {
      if (replica.shard() == shard) {
        listsById.put(replica.id(), list);
      }
    });
    return listsById;
  }

  /** Returns whether the answers include a quorum of the newest configuration among them. */
  static boolean hasQuorum(Map<String, Reply.SnapshotList> listsById) {
    return VoterSets.findNewest(listsById.values())
        .filter(voters -> voters.halves().stream().allMatch(half -> hasQuorum(half, listsById)))
        .isPresent();
  }

  /** A recovery is in the logs of a majority, of which only the unverified can have lost it. */
  private static boolean hasQuorum(
      List<ReplicaSpec> voters, Map<String, Reply.SnapshotList> listsById) {
    List<Reply.SnapshotList> lists =
        voters.stream().map(voter -> listsById.get(voter.id())).filter(Objects::nonNull).toList();
    return lists.size() == voters.size()
        || lists.stream().filter(Reply.SnapshotList::verified).count() > voters.size() / 2;
  }

  /** A job of version 1 has no epoch, so the holders supply it. 0 is the lower bound. */
  private long getCutEpoch(int shard, List<Reply.SnapshotList> lists) {
    return Objects.requireNonNullElseGet(
        cut.shards().get(shard).recoveryEpoch(),
        () ->
            lists.stream()
                .flatMap(list -> list.cuts().stream())
                .filter(status -> status.id() == cut.snapshotId())
                .mapToLong(RetainedSnapshotStatus::recoveryEpoch)
                .min()
                .orElse(0));
  }
}
