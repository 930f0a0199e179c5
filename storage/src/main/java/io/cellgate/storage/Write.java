package io.cellgate.storage;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Sets {@code key} to {@code value}, or deletes it if {@code value} is null. */
public record Write(byte[] key, byte @Nullable [] value) {
  public void writeTo(ByteWriter writer) {
    writer.writeBytes(key).writeNullableBytes(value);
  }

  public static Write readFrom(ByteReader reader) {
    return new Write(reader.readBytes(), reader.readNullableBytes());
  }
}
