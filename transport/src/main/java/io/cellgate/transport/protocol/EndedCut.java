package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * A named cut that a replica held.
 *
 * @param reason completes "it is gone because"
 * @param isFinal whether it has ended on all replicas, by its release or the end of its lease
 */
public record EndedCut(long id, String name, String reason, boolean isFinal) {
  void writeTo(ByteWriter writer) {
    writer.writeLong(id).writeString(name).writeString(reason).writeBoolean(isFinal);
  }

  static EndedCut readFrom(ByteReader reader) {
    return new EndedCut(
        reader.readLong(), reader.readString(), reader.readString(), reader.readBoolean());
  }
}
