package io.cellgate.replication.log;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One change to one replica's log: {@code [kind][shard][fields][CRC:4]}. A record has a checksum of
 * its own, so that it can be read without the other replicas' records of its frame.
 */
sealed interface LogRecord {
  int STATE = 0;
  int APPEND = 1;
  int COPY = 2;
  int COMMIT = 3;
  int TERMS = 4;
  int GAP = 5;
  int TRUNCATION = 6;

  /** Added to the kind of a record whose entry ids have checksums, as all have since format 4. */
  int CHECKSUMS_FLAG = 0x40;

  /** A node hosts at most one replica of a shard. */
  int shard();

  /**
   * Sets the hard state, and releases the entries through {@code base}.
   *
   * @param startsLog whether the entries after {@code base} are void too
   */
  record State(int shard, HardState state, EntryId base, boolean startsLog) implements LogRecord {}

  /**
   * Consecutive entries. They replace the log from their first index on.
   *
   * @param copied whether they only move out of an old segment, and so replace nothing else
   */
  record Entries(int shard, List<LogEntry> entries, boolean copied) implements LogRecord {}

  /** Sets the last index that the replica knows to be committed. */
  record Commit(int shard, long index) implements LogRecord {}

  record Terms(int shard, TermStarts starts) implements LogRecord {}

  /**
   * Sets the log's gap and voids the entries in it, or states that none is left. Since version 8.
   */
  record Gap(int shard, @Nullable LogGap gap) implements LogRecord {}

  /** Voids the entries after {@code last}, if none replaces them. Since version 8. */
  record Truncation(int shard, EntryId last) implements LogRecord {}

  default void writeTo(ByteWriter writer) {
    int start = writer.getSize();
    switch (this) {
      case State record -> {
        record.state().writeTo(writeHeader(writer, STATE));
        record.base().writeTo(writer.writeBoolean(record.startsLog()));
      }
      case Commit record -> writeHeader(writer, COMMIT).writeVarLong(record.index());
      case Terms record -> record.starts().writeTo(writeHeader(writer, TERMS));
      case Gap(_, LogGap gap) -> {
        writeHeader(writer, GAP).writeBoolean(gap != null);
        if (gap != null) {
          gap.writeTo(writer);
        }
      }
      case Truncation record -> record.last().writeTo(writeHeader(writer, TRUNCATION));
      case Entries record ->
          writeHeader(writer, record.copied() ? COPY : APPEND)
              .writeList(record.entries(), LogEntry::writeTo);
    }
    writer.writeInt(Frames.computeChecksum(writer.getBuffer(), start, writer.getSize() - start));
  }

  private ByteWriter writeHeader(ByteWriter writer, int kind) {
    return writer.writeByte(kind | CHECKSUMS_FLAG).writeVarInt(shard());
  }

  /** Reads the next record of an intact frame. */
  static LogRecord readFrom(ByteReader reader) {
    int tag = reader.readByte();
    int kind = tag & ~CHECKSUMS_FLAG;
    boolean hasChecksums = tag != kind;
    Function<ByteReader, EntryId> idDecoder =
        hasChecksums ? EntryId::readFrom : EntryId::readWithoutChecksum;
    int shard = reader.readVarInt();
    LogRecord record =
        switch (kind) {
          case STATE -> {
            HardState state = HardState.readFrom(reader);
            boolean startsLog = reader.readBoolean();
            yield new State(shard, state, idDecoder.apply(reader), startsLog);
          }
          case COMMIT -> new Commit(shard, reader.readVarLong());
          case GAP -> new Gap(shard, reader.readBoolean() ? LogGap.readFrom(reader) : null);
          case TRUNCATION -> new Truncation(shard, EntryId.readFrom(reader));
          case TERMS -> new Terms(shard, TermStarts.fromWrittenIds(reader.readList(idDecoder)));
          default ->
              new Entries(
                  shard,
                  reader.readList(
                      hasChecksums ? LogEntry::readFrom : LogEntry::readWithoutChecksum),
                  kind == COPY);
        };
    reader.skip(Integer.BYTES);
    return record;
  }

  /** Returns the record of {@code length} bytes at {@code offset}, or null if it is not intact. */
  static @Nullable LogRecord decode(byte[] bytes, int offset, int length) {
    int bodyLength = length - Integer.BYTES;
    boolean intact =
        offset + length <= bytes.length
            && new ByteReader(bytes, offset + bodyLength, Integer.BYTES).readInt()
                == Frames.computeChecksum(bytes, offset, bodyLength);
    return intact ? readFrom(new ByteReader(bytes, offset, length)) : null;
  }
}
