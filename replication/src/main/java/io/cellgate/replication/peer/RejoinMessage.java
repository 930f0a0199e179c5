package io.cellgate.replication.peer;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.log.StopRecord;
import io.cellgate.transport.Message;

/** The messages between a replica that has a {@link StopRecord} and its witnesses. */
public sealed interface RejoinMessage extends Message {
  static RejoinMessage readFrom(ByteReader reader) {
    return reader.readBoolean()
        ? new Request(reader.readLong(), StopRecord.readFrom(reader))
        : new Response(reader.readLong(), reader.readBoolean());
  }

  /** Asks the recipient to confirm {@code record} to the sender's {@code incarnation}. */
  record Request(long incarnation, StopRecord record) implements RejoinMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      record.writeTo(writer.writeBoolean(true).writeLong(incarnation));
    }
  }

  /** The witness confirms the record to no other incarnation, whether or not {@code confirmed}. */
  record Response(long incarnation, boolean confirmed) implements RejoinMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeBoolean(false).writeLong(incarnation).writeBoolean(confirmed);
    }
  }
}
