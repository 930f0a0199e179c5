package io.cellgate.storage;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Sets {@code key} to {@code value}, or deletes it if {@code value} is null. */
public record Write(byte[] key, byte @Nullable [] value) {
  /** An estimate of the objects that index one write in memory. */
  public static final int OVERHEAD_BYTES = 160;

  public long getMemoryBytes() {
    return OVERHEAD_BYTES + key.length + (value == null ? 0L : value.length);
  }

  public static long sumMemoryBytes(Collection<Write> writes) {
    long byteCount = 0;
    for (Write write : writes) {
      byteCount += write.getMemoryBytes();
    }
    return byteCount;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeBytes(key).writeNullableBytes(value);
  }

  public static Write readFrom(ByteReader reader) {
    return new Write(reader.readBytes(), reader.readNullableBytes());
  }
}
