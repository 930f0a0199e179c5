package io.cellgate.export.cut;

import io.cellgate.core.topology.NodeSpec;
import io.cellgate.core.topology.Topology;
import java.util.Comparator;
import java.util.List;

/**
 * One cut of the cluster, frozen durably on some copies of every shard.
 *
 * @param shards by shard number
 */
public record DurableCut(long frozenId, long position, List<Shard> shards) {
  /**
   * One shard's part of the cut.
   *
   * @param logIndex of the last entry in the cut
   * @param holderIds the copies that froze it. Others can receive it later
   */
  public record Shard(long logIndex, List<String> holderIds) {}

  /** Returns all copies of {@code shard}, with the likeliest to serve the cut first. */
  public List<NodeSpec> rankCopies(Topology topology, int shard) {
    List<String> holderIds = shards.get(shard).holderIds();
    return topology.getCopies(shard).reversed().stream()
        .sorted(Comparator.comparing(copy -> !holderIds.contains(copy.id())))
        .toList();
  }

  public int countOriginalHolders() {
    return shards.stream().mapToInt(shard -> shard.holderIds().size()).sum();
  }
}
