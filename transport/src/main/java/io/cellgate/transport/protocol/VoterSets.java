package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.topology.ReplicaSpec;
import java.util.List;

/**
 * The voters of a shard in the newest configuration of one replica's log.
 *
 * @param halves the sets that each need a quorum: one, or two in a joint configuration
 */
public record VoterSets(long configurationVersion, List<List<ReplicaSpec>> halves) {
  void writeTo(ByteWriter writer) {
    writer.writeVarLong(configurationVersion);
    writer.writeList(halves, (half, output) -> output.writeList(half, ReplicaSpec::writeTo));
  }

  static VoterSets readFrom(ByteReader reader) {
    return new VoterSets(
        reader.readVarLong(), reader.readList(input -> input.readList(ReplicaSpec::readFrom)));
  }
}
