package io.cellgate.backup.archive;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.time.Instant;

/** The wall times between {@code start} and {@code end}, without those two. */
public record TimeRange(Instant start, Instant end) {
  public boolean contains(Instant time) {
    return time.isAfter(start) && time.isBefore(end);
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(start.toString()).writeString(end.toString());
  }

  static TimeRange readFrom(ByteReader reader) {
    return new TimeRange(Instant.parse(reader.readString()), Instant.parse(reader.readString()));
  }
}
