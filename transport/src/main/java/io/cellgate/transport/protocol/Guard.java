package io.cellgate.transport.protocol;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/** A value that {@code key} must still hold when a transaction commits, such as a table version. */
public record Guard(byte[] key, byte[] value) {
  void writeTo(ByteWriter writer) {
    writer.writeBytes(key).writeBytes(value);
  }

  static Guard readFrom(ByteReader reader) {
    return new Guard(reader.readBytes(), reader.readBytes());
  }
}
