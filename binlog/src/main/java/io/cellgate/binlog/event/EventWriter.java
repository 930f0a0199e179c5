package io.cellgate.binlog.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.sql.catalog.LoggedDdl;
import io.cellgate.sql.type.Collation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Instant;
import java.util.Arrays;
import java.util.UUID;
import java.util.zip.CRC32;

/**
 * Writes events of MySQL's binlog format 4 into a buffer. Not thread-safe.
 *
 * <pre>
 * 0 seconds   4 type   5 server id   9 size   13 end offset in the file   17 flags   19 body   CRC32
 * </pre>
 */
public final class EventWriter {
  /** The offset of a file's first event, after the magic number. */
  public static final int FIRST_OFFSET = 4;

  private static final int SIZE_INDEX = 9;
  private static final int END_OFFSET_INDEX = 13;
  private static final int CHECKSUM_BYTES = 4;

  private static final int QUERY_EVENT = 2;
  private static final int ROTATE_EVENT = 4;
  private static final int FORMAT_DESCRIPTION_EVENT = 15;
  private static final int XID_EVENT = 16;
  private static final int TABLE_MAP_EVENT = 19;
  private static final int HEARTBEAT_EVENT = 27;
  private static final int GTID_EVENT = 33;
  private static final int PREVIOUS_GTIDS_EVENT = 35;

  private static final int SUPPRESS_USE_FLAG = 0x08;
  private static final int ARTIFICIAL_FLAG = 0x20;

  /** Part of the stored format, so it does not follow the version that routers report. */
  private static final String SERVER_VERSION = "8.0.16-cellgate";

  private static final int SERVER_VERSION_ID = 80016;
  private static final int SERVER_VERSION_BYTES = 50;

  /** The size of the fixed part of the body, by event type from 1. */
  private static final byte[] POST_HEADER_LENGTHS = {
    0, 13, 0, 8, 0, 0, 0, 0, 4, 0, 4, 0, 0, 0, 98, 0, 4, 26, 8, 0, 0, 0, 8, 8, 8, 2, 0, 0, 0, 10,
    10, 10, 42, 42, 0, 18, 52, 0, 10, 40, 0
  };

  private static final int NO_FOREIGN_KEY_CHECKS_OPTION = 1 << 26;
  private static final byte[] NO_BYTES = {};
  private static final byte[] BEGIN_TEXT = "BEGIN".getBytes(UTF_8);

  /** A buffer that a large transaction has grown beyond this is dropped. */
  private static final int MAX_KEPT_BYTES = 1 << 20;

  private final UUID source;
  private final int serverId;
  private final CRC32 checksum = new CRC32();
  private ByteBuf buffer = Unpooled.buffer();

  /** The offset in the file of the buffer's first byte. */
  private long startOffset;

  private long timeMicros;
  private int eventIndex;

  public EventWriter(UUID source) {
    this.source = source;
    serverId = (int) (source.getMostSignificantBits() >>> 33) | 1 << 30;
  }

  /** Discards the buffered events. The next one starts at {@code offset} of its file. */
  public EventWriter reset(long offset, long eventTimeMicros) {
    buffer = buffer.capacity() > MAX_KEPT_BYTES ? Unpooled.buffer() : buffer.clear();
    startOffset = offset;
    timeMicros = eventTimeMicros;
    return this;
  }

  /** Returns the events since {@link #reset}. They are valid until the next call of that. */
  public ByteBuf getEvents() {
    return buffer;
  }

  /** Returns the size of the event that starts at {@code index} of {@code events}. */
  public static int getEventSize(ByteBuf events, int index) {
    return events.getIntLE(index + SIZE_INDEX);
  }

  /** Writes the format description, and the GTIDs of all earlier files. */
  void writeFileHeader(long firstGtid) {
    writeFormatDescription();
    beginEvent(PREVIOUS_GTIDS_EVENT, 0).writeLongLE(1);
    writeSource();
    buffer.writeLongLE(1).writeLongLE(1).writeLongLE(firstGtid);
    endEvent();
  }

  private void writeFormatDescription() {
    beginEvent(FORMAT_DESCRIPTION_EVENT, 0).writeShortLE(4);
    buffer.writeBytes(Arrays.copyOf(SERVER_VERSION.getBytes(UTF_8), SERVER_VERSION_BYTES));
    // No creation time, the size of the common header, and CRC32 as the checksum.
    buffer.writeIntLE(0).writeByte(19).writeBytes(POST_HEADER_LENGTHS).writeByte(1);
    endEvent();
  }

  void writeRotate(String nextFileName) {
    beginEvent(ROTATE_EVENT, 0).writeLongLE(FIRST_OFFSET).writeCharSequence(nextFileName, UTF_8);
    endEvent();
  }

  /**
   * Writes the events that no file has, and that tell a consumer where the following ones are.
   *
   * @param hasChecksum false for a consumer that expects none before a format description
   */
  public EventWriter writeStart(String fileName, long offset, boolean hasChecksum) {
    beginEvent(ROTATE_EVENT, ARTIFICIAL_FLAG)
        .writeLongLE(offset)
        .writeCharSequence(fileName, UTF_8);
    endEventAt(0);
    if (!hasChecksum) {
      buffer.writerIndex(buffer.writerIndex() - CHECKSUM_BYTES);
      buffer.setIntLE(eventIndex + SIZE_INDEX, buffer.writerIndex() - eventIndex);
    }
    if (offset > FIRST_OFFSET) {
      writeFormatDescription();
      buffer.writerIndex(buffer.writerIndex() - CHECKSUM_BYTES);
      endEventAt(0);
    }
    return this;
  }

  /** Tells a consumer that it has everything before {@code offset}. */
  public EventWriter writeHeartbeat(String fileName, long offset) {
    beginEvent(HEARTBEAT_EVENT, 0).writeCharSequence(fileName, UTF_8);
    endEventAt(offset);
    return this;
  }

  /**
   * Starts the buffer's transaction, which {@link #endTransaction} completes.
   *
   * @param sequence its number in the file, from 1
   * @param dependency the highest such number that must have committed before it starts
   */
  void writeGtid(long gtid, long sequence, long dependency, boolean isDdl) {
    beginEvent(GTID_EVENT, 0).writeBoolean(isDdl);
    writeSource();
    buffer.writeLongLE(gtid).writeByte(2).writeLongLE(dependency).writeLongLE(sequence);
    Integers.writeLittleEndian(buffer, timeMicros, 7);
    // The transaction's size, as a length-encoded integer of fixed width.
    buffer.writeByte(0xFE).writeLongLE(0).writeIntLE(SERVER_VERSION_ID);
    endEvent();
  }

  /** Stores the size of the transaction in its GTID event. */
  void endTransaction() {
    int checksumIndex = getEventSize(buffer, 0) - CHECKSUM_BYTES;
    buffer.setLongLE(checksumIndex - Integer.BYTES - Long.BYTES, buffer.writerIndex());
    buffer.setIntLE(checksumIndex, computeChecksum(0, checksumIndex));
  }

  void writeBegin() {
    writeQuery(0, NO_BYTES, NO_BYTES, BEGIN_TEXT);
  }

  void writeTableMap(TableEncoder table) {
    beginEvent(TABLE_MAP_EVENT, 0).writeBytes(table.getTableMap());
    endEvent();
  }

  void writeCommit(long xid) {
    beginEvent(XID_EVENT, 0).writeLongLE(xid);
    endEvent();
  }

  /** A consumer runs the statement with {@code time} as NOW(). */
  void writeDdl(LoggedDdl.Statement statement, Instant time) {
    int collationId = Collation.AI_CI_0900.getId();
    ByteBuf variables = Unpooled.buffer();
    variables.writeByte(0).writeIntLE(NO_FOREIGN_KEY_CHECKS_OPTION);
    // An empty sql_mode, and the collations of the client, the connection and the server.
    variables.writeByte(1).writeLongLE(0);
    variables
        .writeByte(4)
        .writeShortLE(collationId)
        .writeShortLE(collationId)
        .writeShortLE(collationId);
    variables.writeByte(5).writeByte(6).writeCharSequence("+00:00", UTF_8);
    variables.writeByte(13).writeMediumLE(time.getNano() / 1000);
    // explicit_defaults_for_timestamp, and default_collation_for_utf8mb4.
    variables.writeByte(16).writeByte(1).writeByte(18).writeShortLE(collationId);
    timeMicros = time.getEpochSecond() * 1_000_000;
    writeQuery(
        statement.text().matches("(?s)\\w+ DATABASE .*") ? SUPPRESS_USE_FLAG : 0,
        ByteBufUtil.getBytes(variables),
        statement.database().getBytes(UTF_8),
        statement.text().getBytes(UTF_8));
  }

  private void writeQuery(int flags, byte[] variables, byte[] database, byte[] text) {
    // A thread id, no execution time, and no error.
    beginEvent(QUERY_EVENT, flags).writeIntLE(1).writeIntLE(0).writeByte(database.length);
    buffer.writeShortLE(0).writeShortLE(variables.length).writeBytes(variables);
    buffer.writeBytes(database).writeByte(0).writeBytes(text);
    endEvent();
  }

  private void writeSource() {
    buffer.writeLong(source.getMostSignificantBits()).writeLong(source.getLeastSignificantBits());
  }

  /** Returns the buffer, to which the caller appends the body before {@link #endEvent}. */
  ByteBuf beginEvent(int type, int flags) {
    eventIndex = buffer.writerIndex();
    buffer.writeIntLE((int) (timeMicros / 1_000_000)).writeByte(type).writeIntLE(serverId);
    return buffer.writeLongLE(0).writeShortLE(flags);
  }

  void endEvent() {
    endEventAt(startOffset + buffer.writerIndex() + CHECKSUM_BYTES);
  }

  private void endEventAt(long endOffset) {
    buffer.setIntLE(eventIndex + SIZE_INDEX, buffer.writerIndex() + CHECKSUM_BYTES - eventIndex);
    buffer.setIntLE(eventIndex + END_OFFSET_INDEX, (int) endOffset);
    buffer.writeIntLE(computeChecksum(eventIndex, buffer.writerIndex()));
  }

  private int computeChecksum(int start, int end) {
    checksum.reset();
    checksum.update(buffer.array(), buffer.arrayOffset() + start, end - start);
    return (int) checksum.getValue();
  }
}
