package io.cellgate.replication.log;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/** The shard that a log belongs to. Files record it, so that a misplaced directory is refused. */
public record LogIdentity(long clusterId, int shard) {
  void writeTo(ByteWriter writer) {
    writer.writeLong(clusterId).writeVarInt(shard);
  }

  static LogIdentity readFrom(ByteReader reader) {
    return new LogIdentity(reader.readLong(), reader.readVarInt());
  }
}
