package io.cellgate.replication;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.Comparator;

/**
 * Names a log entry, or with {@link #NONE} the start of the log. The first index is 1.
 *
 * @param checksum covers the log through this entry, since a reverted primary can repeat the other
 *     fields; see {@link LogEntry#createNext}
 */
public record EntryId(long term, long index, long position, long checksum) {
  /** The checksum of every entry that was created before log format 4. */
  static final long NO_CHECKSUM = 0;

  public static final EntryId NONE = new EntryId(0, 0, 0);

  /** Orders logs by their last entries, from the oldest log to the newest. */
  public static final Comparator<EntryId> LOG_ORDER =
      Comparator.comparingLong(EntryId::term).thenComparingLong(EntryId::index);

  public EntryId(long term, long index, long position) {
    this(term, index, position, NO_CHECKSUM);
  }

  public boolean hasChecksum() {
    return checksum != NO_CHECKSUM;
  }

  public EntryId withChecksum(long newChecksum) {
    return new EntryId(term, index, position, newChecksum);
  }

  public void writeTo(ByteWriter writer) {
    writeWithoutChecksum(writer).writeLong(checksum);
  }

  public ByteWriter writeWithoutChecksum(ByteWriter writer) {
    return writer.writeVarLong(term).writeVarLong(index).writeLong(position);
  }

  public static EntryId readFrom(ByteReader reader) {
    return readWithoutChecksum(reader).withChecksum(reader.readLong());
  }

  public static EntryId readWithoutChecksum(ByteReader reader) {
    return new EntryId(reader.readVarLong(), reader.readVarLong(), reader.readLong());
  }
}
