package io.cellgate.replication.clock;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * A process's clocks at the monotonic {@code time}, which it leaves to the next process of its
 * boot.
 *
 * @param wallOffsetNanos the wall time less the monotonic time
 */
public record ClockCheckpoint(long clockId, long time, long wallOffsetNanos, long position) {
  /** A process gives no peer a reading later than this after its last stored checkpoint. */
  public static final long MAX_INTERVAL_NANOS = 1_000_000_000L;

  public void writeTo(ByteWriter writer) {
    writer.writeLong(clockId).writeLong(time).writeLong(wallOffsetNanos).writeLong(position);
  }

  public static ClockCheckpoint readFrom(ByteReader reader) {
    return new ClockCheckpoint(
        reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
  }
}
