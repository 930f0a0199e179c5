package io.cellgate.binlog.event;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.type.GtidSet;
import java.util.Locale;
import java.util.UUID;

/**
 * The start of one virtual file. With the tables at that position, it determines the file's bytes.
 *
 * @param source the UUID of the GTIDs. Its number 1 is always purged, so that a consumer of an
 *     earlier UUID gets an error instead of a gap
 * @param startPosition the file has the transactions above it
 * @param previousFileBytes the size of the file before it
 * @param clockOffsetNanos added to a position, it gives the time of the events
 */
public record BinlogFile(
    UUID source,
    long number,
    long startPosition,
    long firstGtid,
    long previousFileBytes,
    long clockOffsetNanos) {
  public static final long FIRST_GTID = 2;

  /** Has a part of the UUID, so that no name of an earlier one is mistaken for this file. */
  public String getName() {
    return String.format(Locale.ROOT, "%s%06d", getNamePrefix(), number);
  }

  public String getNamePrefix() {
    return "binlog-" + source.toString().substring(0, 8) + ".";
  }

  public BinlogFile withClockOffset(long offsetNanos) {
    return new BinlogFile(source, number, startPosition, firstGtid, previousFileBytes, offsetNanos);
  }

  /** Returns the set of the numbers below {@code endGtid}. */
  public String formatGtidsBefore(long endGtid) {
    return new GtidSet().addInterval(source, 1, endGtid - 1).toString();
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(source.getMostSignificantBits()).writeLong(source.getLeastSignificantBits());
    writer.writeVarLong(number).writeLong(startPosition).writeVarLong(firstGtid);
    writer.writeVarLong(previousFileBytes).writeLong(clockOffsetNanos);
  }

  public static BinlogFile readFrom(ByteReader reader) {
    return new BinlogFile(
        new UUID(reader.readLong(), reader.readLong()),
        reader.readVarLong(),
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readLong());
  }
}
