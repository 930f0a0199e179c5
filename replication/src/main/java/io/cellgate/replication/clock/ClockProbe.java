package io.cellgate.replication.clock;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.transport.Message;

/** The messages with which two processes compare their monotonic clocks. */
public sealed interface ClockProbe extends Message {
  static ClockProbe readFrom(ByteReader reader) {
    return reader.readBoolean()
        ? new Request(reader.readLong(), Reading.readFrom(reader))
        : new Response(reader.readLong(), Reading.readFrom(reader), reader.readLong());
  }

  /** A time on the monotonic clock {@code clockId}. A process's readings of it ascend. */
  record Reading(long clockId, long time) {
    static final Reading NONE = new Reading(0, 0);

    public void writeTo(ByteWriter writer) {
      writer.writeLong(clockId).writeLong(time);
    }

    public static Reading readFrom(ByteReader reader) {
      return new Reading(reader.readLong(), reader.readLong());
    }
  }

  /** Asks for a reading. {@code lastReading} is the last one that the recipient gave the sender. */
  record Request(long sendTime, Reading lastReading) implements ClockProbe {
    @Override
    public void writeTo(ByteWriter writer) {
      lastReading.writeTo(writer.writeBoolean(true).writeLong(sendTime));
    }
  }

  /**
   * Answers the request whose {@code sendTime} was {@code requestTime}.
   *
   * @param lastProofTime when the sender last had proof that the clock of {@code reading} had
   *     missed time, on that clock.
   */
  record Response(long requestTime, Reading reading, long lastProofTime) implements ClockProbe {
    static final long NO_PROOF = Long.MIN_VALUE;

    @Override
    public void writeTo(ByteWriter writer) {
      reading.writeTo(writer.writeBoolean(false).writeLong(requestTime));
      writer.writeLong(lastProofTime);
    }
  }
}
