package io.cellgate.replication.log;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The checksummed unit of every file: {@code [length:4][body CRC:4][header CRC:4][body]}.
 *
 * <p>The header CRC also covers a seed that is not stored in the frame. Segments use a random salt
 * plus the file offset, so neither a misplaced frame nor a user's payload parses as a frame.
 */
final class Frames {
  static final int HEADER_BYTES = 12;

  private Frames() {}

  static byte[] encode(long seed, ByteWriter body) {
    int bodyChecksum = computeChecksum(body.getBuffer(), 0, body.getSize());
    return new ByteWriter(HEADER_BYTES + body.getSize())
        .writeInt(body.getSize())
        .writeInt(bodyChecksum)
        .writeInt(computeHeaderChecksum(seed, body.getSize(), bodyChecksum))
        .writeRaw(body.getBuffer(), 0, body.getSize())
        .getBuffer();
  }

  /** Returns the body of the frame at {@code offset}, or null if no intact frame starts there. */
  static @Nullable ByteReader decode(long seed, byte[] bytes, int offset) {
    if (bytes.length - offset <= HEADER_BYTES) {
      return null;
    }
    ByteReader header = new ByteReader(bytes, offset, bytes.length - offset);
    int length = header.readInt();
    int bodyChecksum = header.readInt();
    int headerChecksum = header.readInt();
    boolean intact =
        length > 0
            && length <= header.getRemaining()
            && headerChecksum == computeHeaderChecksum(seed, length, bodyChecksum)
            && bodyChecksum == computeChecksum(bytes, header.getOffset(), length);
    return intact ? new ByteReader(bytes, header.getOffset(), length) : null;
  }

  /** Returns whether an intact frame of a segment with {@code salt} starts after {@code offset}. */
  static boolean hasFrameAfter(long salt, byte[] bytes, int offset) {
    for (int next = offset + 1; next < bytes.length; next++) {
      if (decode(salt + next, bytes, next) != null) {
        return true;
      }
    }
    return false;
  }

  /** Returns the body CRC of the frame at {@code offset}. */
  static int readBodyChecksum(byte[] bytes, int offset) {
    return new ByteReader(bytes, offset + Integer.BYTES, Integer.BYTES).readInt();
  }

  private static int computeHeaderChecksum(long seed, int length, int bodyChecksum) {
    ByteWriter fields = new ByteWriter(16).writeLong(seed).writeInt(length).writeInt(bodyChecksum);
    return computeChecksum(fields.getBuffer(), 0, fields.getSize());
  }

  static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
