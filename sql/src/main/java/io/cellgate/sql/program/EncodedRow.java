package io.cellgate.sql.program;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.Arrays;

/**
 * A row on its way from a node to the client. The router orders and deduplicates rows by their
 * keys, which are empty where they are not needed, and does not decode the payload.
 *
 * @param buffer holds the payload: a {@link TextRows} row, or a partial group
 */
public record EncodedRow(
    byte[] sortKey, byte[] distinctKey, byte[] buffer, int offset, int length) {
  public static final byte[] NO_KEY = {};

  /** The heap that a retained row needs beyond its bytes: objects, array headers, a tree entry. */
  private static final int OVERHEAD_BYTES = 144;

  public long getRetainedBytes() {
    return (long) OVERHEAD_BYTES + sortKey.length + distinctKey.length + length;
  }

  /** Returns a row that does not keep the rest of {@code buffer} in memory. */
  EncodedRow detachPayload() {
    byte[] payload = Arrays.copyOfRange(buffer, offset, offset + length);
    return new EncodedRow(sortKey, distinctKey, payload, 0, length);
  }

  public ByteReader createReader() {
    return new ByteReader(buffer, offset, length);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeBytes(sortKey).writeBytes(distinctKey);
    writer.writeVarInt(length).writeRaw(buffer, offset, length);
  }

  public static EncodedRow readFrom(ByteReader reader) {
    byte[] sortKey = readKey(reader);
    byte[] distinctKey = readKey(reader);
    int length = reader.readVarInt();
    return new EncodedRow(sortKey, distinctKey, reader.getBuffer(), reader.skip(length), length);
  }

  private static byte[] readKey(ByteReader reader) {
    int length = reader.readVarInt();
    return length == 0 ? NO_KEY : reader.readRaw(length);
  }
}
