package io.cellgate.replication.log;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * What a replica persists besides entries. There is no vote: a restarted replica never votes in the
 * term that it recovers.
 *
 * @param initialized false from a start on an empty disk until the replica is first verified
 */
public record HardState(long term, boolean initialized) {
  static final HardState EMPTY = new HardState(0, false);

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(term).writeBoolean(initialized);
  }

  static HardState readFrom(ByteReader reader) {
    return new HardState(reader.readVarLong(), reader.readBoolean());
  }
}
