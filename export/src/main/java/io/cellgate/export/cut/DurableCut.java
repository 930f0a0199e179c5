package io.cellgate.export.cut;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import java.util.Comparator;
import java.util.List;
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
