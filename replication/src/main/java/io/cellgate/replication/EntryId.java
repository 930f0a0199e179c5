package io.cellgate.replication;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.util.Comparator;

/** Names a log entry, or with {@link #NONE} the start of the log. The first index is 1. */
public record EntryId(long term, long index, long position) {
  public static final EntryId NONE = new EntryId(0, 0, 0);

  /** Orders logs by their last entries, from the oldest log to the newest. */
  public static final Comparator<EntryId> LOG_ORDER =
      Comparator.comparingLong(EntryId::term).thenComparingLong(EntryId::index);

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(term).writeVarLong(index).writeLong(position);
  }

  public static EntryId readFrom(ByteReader reader) {
    return new EntryId(reader.readVarLong(), reader.readVarLong(), reader.readLong());
  }
}
