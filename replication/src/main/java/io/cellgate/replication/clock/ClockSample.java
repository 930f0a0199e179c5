package io.cellgate.replication.clock;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.clock.ClockProbe.Reading;

/** A peer's {@code reading}, which it took between {@code start} and {@code end} here. */
public record ClockSample(Reading reading, long start, long end) {
  public void writeTo(ByteWriter writer) {
    reading.writeTo(writer);
    writer.writeLong(start).writeLong(end);
  }

  public static ClockSample readFrom(ByteReader reader) {
    return new ClockSample(Reading.readFrom(reader), reader.readLong(), reader.readLong());
  }

  /** Returns a lower bound on how much the peer's clock has gained since {@code earlier}. */
  long getMinGain(ClockSample earlier) {
    return (reading.time() - earlier.reading.time()) - (end - earlier.start);
  }

  long getMaxGain(ClockSample earlier) {
    return (reading.time() - earlier.reading.time()) - (start - earlier.end);
  }

  boolean isComparableTo(ClockSample other) {
    return reading.clockId() == other.reading.clockId();
  }
}
