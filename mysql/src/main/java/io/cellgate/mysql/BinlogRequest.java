package io.cellgate.mysql;

import static io.cellgate.mysql.PacketDecoder.HEADER_LENGTH;
import static io.cellgate.mysql.PacketDecoder.MAX_PACKET_LENGTH;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * COM_BINLOG_DUMP or COM_BINLOG_DUMP_GTID, and the packets that answer them.
 *
 * @param fileName empty for the first file that the consumer needs
 * @param executedGtids those to skip, or null for COM_BINLOG_DUMP
 * @param isBlocking whether the response waits for new events, instead of ending at the present
 */
public record BinlogRequest(
    long serverId,
    String fileName,
    long offset,
    @Nullable List<GtidInterval> executedGtids,
    boolean isBlocking) {
  private static final int NON_BLOCKING_FLAG = 1;

  /** The numbers from {@code first} through {@code last}. */
  public record GtidInterval(UUID source, long first, long last) {}

  static BinlogRequest readDump(PayloadReader reader) {
    long offset = reader.readInteger(Integer.BYTES);
    long flags = reader.readInteger(Short.BYTES);
    long serverId = reader.readInteger(Integer.BYTES);
    return new BinlogRequest(
        serverId, reader.readTerminatedString(), offset, null, isBlocking(flags, serverId));
  }

  static BinlogRequest readGtidDump(PayloadReader reader) {
    long flags = reader.readInteger(Short.BYTES);
    long serverId = reader.readInteger(Integer.BYTES);
    String fileName =
        new PayloadReader(reader.readBytes(reader.readInteger(Integer.BYTES)))
            .readTerminatedString();
    long offset = reader.readInteger(Long.BYTES);
    List<GtidInterval> intervals = new ArrayList<>();
    if (reader.hasRemaining() && reader.readInteger(Integer.BYTES) > 0) {
      for (long sourceCount = reader.readInteger(Long.BYTES); sourceCount != 0; sourceCount--) {
        ByteBuffer bytes = ByteBuffer.wrap(reader.readBytes(2 * Long.BYTES));
        UUID source = new UUID(bytes.getLong(), bytes.getLong());
        for (long count = reader.readInteger(Long.BYTES); count != 0; count--) {
          long first = reader.readInteger(Long.BYTES);
          long end = reader.readInteger(Long.BYTES);
          if (first < 1 || end <= first) {
            throw PayloadReader.createError("a GTID interval from " + first + " to " + end);
          }
          intervals.add(new GtidInterval(source, first, end - 1));
        }
      }
    }
    return new BinlogRequest(serverId, fileName, offset, intervals, isBlocking(flags, serverId));
  }

  /** As in MySQL, a consumer without a server id does not wait. */
  private static boolean isBlocking(long flags, long serverId) {
    return (flags & NON_BLOCKING_FLAG) == 0 && serverId != 0;
  }

  /**
   * Moves one event of {@code eventBytes} from {@code events} into packets without sequence ids.
   */
  public static void writeEventPacket(ByteBuf packets, ByteBuf events, int eventBytes) {
    int length = Math.min(1 + eventBytes, MAX_PACKET_LENGTH);
    packets.writeIntLE(length).writeByte(0).writeBytes(events, length - 1);
    for (int remaining = 1 + eventBytes - length;
        length == MAX_PACKET_LENGTH;
        remaining -= length) {
      length = Math.min(remaining, MAX_PACKET_LENGTH);
      packets.writeIntLE(length).writeBytes(events, length);
    }
  }

  /** Removes whole payloads from {@code packets}, until they have at least {@code minBytes}. */
  public static byte[] readPackets(ByteBuf packets, int minBytes) {
    int byteCount = 0;
    for (int length = 0;
        byteCount < packets.readableBytes()
            && (byteCount < minBytes || length == MAX_PACKET_LENGTH);
        byteCount += HEADER_LENGTH + length) {
      length = packets.getUnsignedMediumLE(packets.readerIndex() + byteCount);
    }
    byte[] bytes = new byte[byteCount];
    packets.readBytes(bytes);
    return bytes;
  }
}
