package io.cellgate.core.shard;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** The values of one key at two cuts. Null means that the key is absent. */
public record ValueChange(byte @Nullable [] oldValue, byte @Nullable [] newValue) {
  public byte[] encode() {
    return new ByteWriter().writeNullableBytes(oldValue).writeNullableBytes(newValue).toByteArray();
  }

  public static ValueChange decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    return new ValueChange(reader.readNullableBytes(), reader.readNullableBytes());
  }
}
