package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/** The positions of two consecutive committed entries of a shard. It has none between them. */
public record LogGap(long startPosition, long endPosition) {
  public void writeTo(ByteWriter writer) {
    writer.writeLong(startPosition).writeLong(endPosition);
  }

  public static LogGap readFrom(ByteReader reader) {
    return new LogGap(reader.readLong(), reader.readLong());
  }
}
