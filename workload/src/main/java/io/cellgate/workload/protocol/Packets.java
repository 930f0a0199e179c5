package io.cellgate.workload.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.sql.SQLException;

/** The framing and the basic types of the MySQL protocol. Payloads are below 16 MiB. */
final class Packets {
  static final int HEADER_BYTES = 4;
  static final int OK = 0x00;
  static final int EOF = 0xFE;
  static final int ERROR = 0xFF;

  private static final int INITIAL_CAPACITY = 256;
  private static final int SQL_STATE_LENGTH = 5;

  private Packets() {}

  static ByteBuf beginPacket(Channel channel, int sequenceId) {
    return channel.alloc().ioBuffer(INITIAL_CAPACITY).writeMediumLE(0).writeByte(sequenceId);
  }

  static void sendPacket(Channel channel, ByteBuf packet) {
    packet.setMediumLE(0, packet.readableBytes() - HEADER_BYTES);
    var _ = channel.writeAndFlush(packet, channel.voidPromise());
  }

  static int peekByte(ByteBuf payload) {
    return payload.getUnsignedByte(payload.readerIndex());
  }

  static long readLengthEncodedInteger(ByteBuf payload) {
    int first = payload.readUnsignedByte();
    return switch (first) {
      case 0xFC -> payload.readUnsignedShortLE();
      case 0xFD -> payload.readUnsignedMediumLE();
      case 0xFE -> payload.readLongLE();
      default -> first;
    };
  }

  static String readLengthEncodedString(ByteBuf payload) {
    return payload.readString(Math.toIntExact(readLengthEncodedInteger(payload)), UTF_8);
  }

  static void skipTerminatedString(ByteBuf payload) {
    payload.skipBytes(payload.bytesBefore((byte) 0) + 1);
  }

  static void writeTerminatedString(ByteBuf packet, String text) {
    packet.writeCharSequence(text, UTF_8);
    packet.writeByte(0);
  }

  static SQLException readError(ByteBuf payload) {
    int code = payload.skipBytes(1).readUnsignedShortLE();
    // An error in place of the greeting can lack the SQLSTATE.
    String sqlState =
        peekByte(payload) == '#'
            ? payload.skipBytes(1).readString(SQL_STATE_LENGTH, UTF_8)
            : "HY000";
    return new StacklessSqlException(payload.toString(UTF_8), sqlState, code);
  }
}
