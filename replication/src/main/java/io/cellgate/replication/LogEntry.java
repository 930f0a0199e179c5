package io.cellgate.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One entry of a shard's log.
 *
 * @param position strictly increasing along the log, and comparable across shards
 * @param checksum computed once, by the primary, and stored with the entry everywhere
 * @param payload the state machine's command; empty for an entry that only closes a position
 */
public record LogEntry(long term, long index, long position, long checksum, byte[] payload) {
  private static final int OVERHEAD_BYTES = 64;
  private static final long CHECKSUM_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Creates an entry as the releases before log format 4 did. */
  public LogEntry(long term, long index, long position, byte[] payload) {
    this(term, index, position, EntryId.NO_CHECKSUM, payload);
  }

  /** Returns the entry after {@code previous}, with a checksum of all the arguments. */
  public static LogEntry createNext(
      EntryId previous, String primaryId, long term, long position, byte[] payload) {
    CRC32C crc = new CRC32C();
    crc.update(primaryId.getBytes(UTF_8));
    crc.update(payload);
    long checksum = previous.checksum();
    for (long field : new long[] {previous.position(), term, position, crc.getValue()}) {
      checksum = Long.rotateLeft((checksum ^ field) * CHECKSUM_MULTIPLIER, Integer.SIZE);
    }
    return new LogEntry(term, previous.index() + 1, position, checksum, payload);
  }

  /** Returns whether the replica {@code primaryId} created this entry after {@code previous}. */
  public boolean isCreatedBy(String primaryId, EntryId previous) {
    return createNext(previous, primaryId, term, position, payload).checksum == checksum;
  }

  public EntryId getId() {
    return new EntryId(term, index, position, checksum);
  }

  /** Returns the approximate heap size, which is what buffer limits count. */
  public int getMemoryBytes() {
    return OVERHEAD_BYTES + payload.length;
  }

  public static long sumMemoryBytes(List<LogEntry> entries) {
    long bytes = 0;
    for (LogEntry entry : entries) {
      bytes += entry.getMemoryBytes();
    }
    return bytes;
  }

  public void writeTo(ByteWriter writer) {
    getId().writeTo(writer);
    writer.writeBytes(payload);
  }

  public static LogEntry readFrom(ByteReader reader) {
    return readPayload(EntryId.readFrom(reader), reader);
  }

  public static LogEntry readWithoutChecksum(ByteReader reader) {
    return readPayload(EntryId.readWithoutChecksum(reader), reader);
  }

  private static LogEntry readPayload(EntryId id, ByteReader reader) {
    return new LogEntry(id.term(), id.index(), id.position(), id.checksum(), reader.readBytes());
  }
}
