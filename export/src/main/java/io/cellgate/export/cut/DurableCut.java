package io.cellgate.export.cut;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.export.ExportException;
import io.cellgate.transport.protocol.CutDirectory;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One cut of the cluster, retained durably on some replicas of every shard.
 *
 * @param shards by shard number
 */
public record DurableCut(
    @JsonProperty("frozen_id") long snapshotId, long position, List<Shard> shards) {
  /**
   * One shard's part of the cut.
   *
   * @param logIndex of the last entry in the cut
   * @param holderIds the replicas that retained it. Others can receive it later
   * @param recoveryEpoch the shard's epoch at the cut; null in a job of version 1
   */
  public record Shard(long logIndex, List<String> holderIds, @Nullable Long recoveryEpoch) {}

  /** Returns the named cut {@code name}, or throws an error that says why it cannot be read. */
  public static DurableCut findByName(NodeClient client, String name, Duration timeout)
      throws InterruptedException {
    long startNanoTime = System.nanoTime();
    while (true) {
      boolean mayWait = System.nanoTime() - startNanoTime < timeout.toNanos();
      DurableCut cut = tryFind(client.getTopology(), client.listRetainedSnapshots(), name, mayWait);
      if (cut != null) {
        return cut;
      }
      Thread.sleep(SnapshotRetainer.RETRY_DELAY);
    }
  }

  /**
   * Returns null if {@code mayWait}, and the replicas that gave no answer may have what is missing.
   */
  static @Nullable DurableCut tryFind(
      Topology topology, Map<ReplicaSpec, Reply.SnapshotList> lists, String name, boolean mayWait) {
    if (IntStream.range(0, topology.getShardCount())
        .noneMatch(
            shard -> CutDirectory.canResolveNames(RecoveryCheck.selectShardLists(shard, lists)))) {
      if (mayWait) {
        return null;
      }
      throw CutDirectory.createNoMajorityError(name);
    }
    CutDirectory directory = new CutDirectory(lists.values());
    if (mayWait
        && lists.size() <= topology.getReplicas().size() / 2
        && directory.findCut(name).isEmpty()) {
      return null;
    }
    RetainedSnapshotStatus cut = directory.getCut(name);
    List<Shard> shards = new ArrayList<>();
    for (int shard = 0; shard < topology.getShardCount(); shard++) {
      List<ReplicaSpec> replicas = topology.getReplicas(shard);
      Shard part = findShard(cut.id(), replicas, lists);
      if (part != null) {
        shards.add(part);
      } else if (mayWait && !lists.keySet().containsAll(replicas)) {
        return null;
      } else {
        throw new ExportException(
            "cut '%s' lacks shard %d: %s"
                .formatted(
                    name,
                    shard,
                    directory.findEndReason(cut.id()).orElse("no reachable replica holds it")));
      }
    }
    return new DurableCut(cut.id(), cut.position(), shards);
  }

  private static @Nullable Shard findShard(
      long snapshotId, List<ReplicaSpec> replicas, Map<ReplicaSpec, Reply.SnapshotList> lists) {
    List<String> holderIds = new ArrayList<>();
    long logIndex = 0;
    long recoveryEpoch = Long.MAX_VALUE;
    for (ReplicaSpec replica : replicas) {
      Reply.SnapshotList list = lists.get(replica);
      for (RetainedSnapshotStatus cut :
          list == null ? List.<RetainedSnapshotStatus>of() : list.cuts()) {
        if (cut.id() == snapshotId && cut.durable()) {
          holderIds.add(replica.id());
          logIndex = cut.logIndex();
          recoveryEpoch = Math.min(recoveryEpoch, cut.recoveryEpoch());
        }
      }
    }
    return holderIds.isEmpty() ? null : new Shard(logIndex, holderIds, recoveryEpoch);
  }

  /** Returns all replicas of {@code shard}, with the likeliest to serve the cut first. */
  public List<ReplicaSpec> rankReplicas(Topology topology, int shard) {
    List<String> holderIds = shards.get(shard).holderIds();
    return topology.getReplicas(shard).reversed().stream()
        .sorted(Comparator.comparing(replica -> !holderIds.contains(replica.id())))
        .toList();
  }

  public int countOriginalHolders() {
    return shards.stream().mapToInt(shard -> shard.holderIds().size()).sum();
  }
}
