package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * One frozen cut on one copy.
 *
 * @param durable whether it survives a restart of the copy
 * @param retainedBytes the disk space that releasing it would return, as last measured
 */
public record FrozenCutStatus(
    long id,
    long position,
    String owner,
    boolean durable,
    long remainingLeaseNanos,
    long retainedBytes) {
  void writeTo(ByteWriter writer) {
    writer.writeLong(id).writeLong(position).writeString(owner).writeBoolean(durable);
    writer.writeVarLong(remainingLeaseNanos).writeVarLong(retainedBytes);
  }

  static FrozenCutStatus readFrom(ByteReader reader) {
    return new FrozenCutStatus(
        reader.readLong(),
        reader.readLong(),
        reader.readString(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarLong());
  }
}
