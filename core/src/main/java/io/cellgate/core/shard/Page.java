package io.cellgate.core.shard;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The result of one {@link ShardProgram} call. {@code continuation} is null on the last page. */
public record Page(byte[] output, byte @Nullable [] continuation) {
  public void writeTo(ByteWriter writer) {
    writer.writeBytes(output).writeNullableBytes(continuation);
  }

  public static Page readFrom(ByteReader reader) {
    return new Page(reader.readBytes(), reader.readNullableBytes());
  }
}
