package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * A committed write, for invalidating cached reads.
 *
 * @param keyHash the key's {@link ByteKey#computeHash}
 */
public record KeyChange(int keyHash, long commitPosition) {
  void writeTo(ByteWriter writer) {
    writer.writeInt(keyHash).writeLong(commitPosition);
  }

  static KeyChange readFrom(ByteReader reader) {
    return new KeyChange(reader.readInt(), reader.readLong());
  }
}
