package io.cellgate.replication;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;

/**
 * One entry of a shard's log.
 *
 * @param position strictly increasing along the log, and comparable across shards
 * @param payload the state machine's command; empty for an entry that only closes a position
 */
public record LogEntry(long term, long index, long position, byte[] payload) {
  private static final int OVERHEAD_BYTES = 64;

  public EntryId getId() {
    return new EntryId(term, index, position);
  }

  /** Returns the approximate heap size, which is what buffer limits count. */
  public int getMemoryBytes() {
    return OVERHEAD_BYTES + payload.length;
  }

  public void writeTo(ByteWriter writer) {
    getId().writeTo(writer);
    writer.writeBytes(payload);
  }

  public static LogEntry readFrom(ByteReader reader) {
    EntryId id = EntryId.readFrom(reader);
    return new LogEntry(id.term(), id.index(), id.position(), reader.readBytes());
  }
}
