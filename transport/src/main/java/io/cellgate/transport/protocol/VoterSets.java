package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.topology.ReplicaSpec;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The voters of a shard in the newest configuration of one replica's log.
 *
 * @param halves the sets that each need a quorum: one, or two in a joint configuration
 */
public record VoterSets(long configurationVersion, List<List<ReplicaSpec>> halves) {
  /** Returns the voters of the newest configuration in {@code lists}, which are of one shard. */
  public static Optional<VoterSets> findNewest(Collection<Reply.SnapshotList> lists) {
    return lists.stream()
        .max(
            Comparator.comparingLong(Reply.SnapshotList::recoveryEpoch)
                .thenComparingLong(list -> list.voters().configurationVersion()))
        .map(Reply.SnapshotList::voters);
  }

  /** Returns whether {@code replicaIds} include a majority of each half. */
  boolean hasMajority(Set<String> replicaIds) {
    return halves.stream()
        .allMatch(half ->
            half.stream().filter(voter -> replicaIds.contains(voter.id())).count()
                > half.size() / 2);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(configurationVersion);
    writer.writeList(halves, (half, output) -> output.writeList(half, ReplicaSpec::writeTo));
  }

  static VoterSets readFrom(ByteReader reader) {
    return new VoterSets(
        reader.readVarLong(), reader.readList(input -> input.readList(ReplicaSpec::readFrom)));
  }
}
