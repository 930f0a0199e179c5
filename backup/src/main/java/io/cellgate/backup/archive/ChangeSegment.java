package io.cellgate.backup.archive;

import io.cellgate.backup.stream.ShardChange;
import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * All changes after the previous segment and through the cut {@code position}, in commit order.
 *
 * @param time the wall time of {@code position}
 */
public record ChangeSegment(long position, Instant time, List<ShardChange> changes) {
  /** Returns the position at {@code wallTime}, which is accurate near this segment. */
  public long convertToPosition(Instant wallTime) {
    return position + Duration.between(time, wallTime).toNanos();
  }

  ByteWriter encode() {
    return new ByteWriter()
        .writeLong(position)
        .writeString(time.toString())
        .writeList(changes, ShardChange::writeTo);
  }

  static ChangeSegment decode(ByteReader reader) {
    return new ChangeSegment(
        reader.readLong(),
        Instant.parse(reader.readString()),
        reader.readList(ShardChange::readFrom));
  }
}
