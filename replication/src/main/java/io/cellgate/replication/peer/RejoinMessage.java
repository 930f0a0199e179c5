package io.cellgate.replication.peer;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.log.StopRecord;
import io.cellgate.transport.Message;

/** The messages between a replica that has a {@link StopRecord} and its witnesses. */
public sealed interface RejoinMessage extends Message {
  static RejoinMessage readFrom(ByteReader reader) {
    return reader.readBoolean()
        ? new Request(reader.readLong(), reader.readBoolean(), StopRecord.readFrom(reader))
        : new Response(reader.readLong(), reader.readString());
  }

  /**
   * Asks the recipient to confirm {@code record} to the sender's {@code incarnation}.
   *
   * @param hasRollbackRecord whether a refusal can verify the sender too
   */
  record Request(long incarnation, boolean hasRollbackRecord, StopRecord record)
      implements RejoinMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      record.writeTo(
          writer.writeBoolean(true).writeLong(incarnation).writeBoolean(hasRollbackRecord));
    }
  }

  /**
   * After an answer that can verify {@code incarnation}, the witness confirms the record to no
   * other.
   *
   * @param refusal why the witness does not confirm the record; empty if it does
   */
  record Response(long incarnation, String refusal) implements RejoinMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeBoolean(false).writeLong(incarnation).writeString(refusal);
    }
  }
}
