package io.cellgate.replication.log;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.ShardConfiguration;
import org.jspecify.annotations.Nullable;

/**
 * The committed entries that a log has skipped: those above {@code previous}, through {@code last}.
 * The state machine reads the log before the gap, and consensus uses the log after it. See
 * journal/log-only-voters.md.
 *
 * @param configuration the last one at or below {@code last}, or null if there has been none
 */
public record LogGap(EntryId previous, EntryId last, @Nullable ShardConfiguration configuration) {
  public LogGap {
    if (previous.index() >= last.index()) {
      throw new IllegalArgumentException("a gap after " + previous + " cannot end at " + last);
    }
  }

  public long getEntryCount() {
    return last.index() - previous.index();
  }

  boolean containsIndex(long index) {
    return index > previous.index() && index <= last.index();
  }

  /** Returns the part of this gap above {@code entry}, or null if there is none. */
  @Nullable LogGap findRemainderAfter(EntryId entry) {
    return entry.index() < last.index() ? new LogGap(entry, last, configuration) : null;
  }

  void writeTo(ByteWriter writer) {
    previous.writeTo(writer);
    last.writeTo(writer);
    writer.writeNullableBytes(configuration == null ? null : configuration.encode());
  }

  static LogGap readFrom(ByteReader reader) {
    EntryId previous = EntryId.readFrom(reader);
    EntryId last = EntryId.readFrom(reader);
    byte[] configuration = reader.readNullableBytes();
    return new LogGap(
        previous, last, configuration == null ? null : ShardConfiguration.decode(configuration));
  }
}
