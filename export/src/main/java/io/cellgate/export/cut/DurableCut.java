package io.cellgate.export.cut;

import io.cellgate.core.topology.NodeSpec;
import io.cellgate.core.topology.Topology;
import java.util.List;
import java.util.stream.IntStream;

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
   * @param holderIds the copies that froze it
   */
  public record Shard(long logIndex, List<String> holderIds) {}

  public List<NodeSpec> getHolders(Topology topology, int shard) {
    return topology.getCopies(shard).stream()
        .filter(copy -> shards.get(shard).holderIds().contains(copy.id()))
        .toList();
  }

  public List<NodeSpec> getAllHolders(Topology topology) {
    return IntStream.range(0, shards.size())
        .mapToObj(shard -> getHolders(topology, shard))
        .flatMap(List::stream)
        .toList();
  }
}
