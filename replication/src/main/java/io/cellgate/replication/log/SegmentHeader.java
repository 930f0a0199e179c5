package io.cellgate.replication.log;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.EntryId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The first frame of a segment.
 *
 * @param previous the entry before the segment's first; older segments are void after it
 * @param startsLog whether all older segments are void
 */
record SegmentHeader(
    LogIdentity identity, long salt, EntryId previous, boolean startsLog, HardState state) {
  /** No encoded header is longer, and no segment with a complete second frame is shorter. */
  static final int MAX_BYTES = 96;

  private static final int FORMAT_VERSION = 1;

  byte[] encode() {
    ByteWriter body = new ByteWriter().writeInt(FORMAT_VERSION).writeLong(salt);
    identity.writeTo(body);
    previous.writeTo(body);
    state.writeTo(body.writeBoolean(startsLog));
    return Arrays.copyOf(Frames.encode(0, body), MAX_BYTES);
  }

  /** Returns the header at the start of {@code bytes}, or null if it is not intact. */
  static @Nullable SegmentHeader decode(byte[] bytes) {
    ByteReader body = Frames.decode(0, bytes, 0);
    if (body == null) {
      return null;
    }
    int version = body.readInt();
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          "log format version is %d; this build reads version %d"
              .formatted(version, FORMAT_VERSION));
    }
    long salt = body.readLong();
    return new SegmentHeader(
        LogIdentity.readFrom(body),
        salt,
        EntryId.readFrom(body),
        body.readBoolean(),
        HardState.readFrom(body));
  }
}
