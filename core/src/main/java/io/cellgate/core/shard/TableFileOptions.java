package io.cellgate.core.shard;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * How a shard's primary needs the next files for {@link ShardView#ingestFile}.
 *
 * @param maxBytes a size that its memory takes with ease
 * @param hasWholeIndex whether it has memory for an index and filter that are not partitioned
 */
public record TableFileOptions(long maxBytes, boolean hasWholeIndex) {
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(maxBytes).writeBoolean(hasWholeIndex);
  }

  public static TableFileOptions readFrom(ByteReader reader) {
    return new TableFileOptions(reader.readVarLong(), reader.readBoolean());
  }
}
