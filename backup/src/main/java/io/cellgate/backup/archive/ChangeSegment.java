package io.cellgate.backup.archive;

import io.cellgate.backup.stream.ShardChange;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.time.Instant;
import java.util.List;

/**
 * All changes above {@code startPosition} and through the cut {@code position}, in commit order.
 *
 * @param startPosition the position of the previous segment, or the start of the stream
 * @param time the wall time of {@code position}
 */
public record ChangeSegment(
    long sequence, long startPosition, long position, Instant time, List<ShardChange> changes) {
  ByteWriter encode() {
    return new ByteWriter()
        .writeLong(startPosition)
        .writeLong(position)
        .writeString(time.toString())
        .writeList(changes, ShardChange::writeTo);
  }

  static ChangeSegment decode(long sequence, ByteReader reader) {
    return new ChangeSegment(
        sequence,
        reader.readLong(),
        reader.readLong(),
        Instant.parse(reader.readString()),
        reader.readList(ShardChange::readFrom));
  }
}
