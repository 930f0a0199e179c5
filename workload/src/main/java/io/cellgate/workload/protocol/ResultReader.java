package io.cellgate.workload.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads an OK packet, or a result set of BIGINT and string columns. */
final class ResultReader implements ResponseReader<Result> {
  static final int BIGINT_TYPE = 0x08;

  /** The types from this one on are BLOBs and strings. */
  private static final int FIRST_STRING_TYPE = 0xF9;

  /** The type is followed by the flags, the scale and a filler. */
  private static final int TYPE_OFFSET_FROM_END = 6;

  private static final int NULL_TEXT_VALUE = 0xFB;
  private static final int NULL_BITMAP_OFFSET = 2;

  private final boolean isBinary;
  private final List<Result.Row> rows = new ArrayList<>(1);
  private boolean @Nullable [] isInteger;
  private int definedColumnCount;

  ResultReader(boolean isBinary) {
    this.isBinary = isBinary;
  }

  @Override
  public @Nullable Result readPacket(Channel channel, int sequenceId, ByteBuf payload) {
    if (isInteger == null) {
      if (Packets.peekByte(payload) == Packets.OK) {
        return new Result(Packets.readLengthEncodedInteger(payload.skipBytes(1)), List.of());
      }
      isInteger = new boolean[Math.toIntExact(Packets.readLengthEncodedInteger(payload))];
    } else if (definedColumnCount < isInteger.length) {
      int type = payload.getUnsignedByte(payload.writerIndex() - TYPE_OFFSET_FROM_END);
      if (type != BIGINT_TYPE && type < FIRST_STRING_TYPE) {
        throw new IllegalStateException(
            "column %d has the unexpected type %d".formatted(definedColumnCount, type));
      }
      isInteger[definedColumnCount++] = type == BIGINT_TYPE;
    } else if (Packets.peekByte(payload) == Packets.EOF) {
      return new Result(0, rows);
    } else {
      rows.add(isBinary ? readBinaryRow(payload, isInteger) : readTextRow(payload, isInteger));
    }
    return null;
  }

  private static Result.Row readBinaryRow(ByteBuf payload, boolean[] isInteger) {
    @Nullable Object[] values = new Object[isInteger.length];
    int bitmapIndex = payload.readerIndex() + 1;
    payload.skipBytes(1 + Math.ceilDiv(values.length + NULL_BITMAP_OFFSET, Byte.SIZE));
    for (int column = 0; column < values.length; column++) {
      int bit = column + NULL_BITMAP_OFFSET;
      if ((payload.getByte(bitmapIndex + bit / Byte.SIZE) >> bit % Byte.SIZE & 1) == 0) {
        values[column] =
            isInteger[column] ? payload.readLongLE() : Packets.readLengthEncodedString(payload);
      }
    }
    return new Result.Row(values);
  }

  private static Result.Row readTextRow(ByteBuf payload, boolean[] isInteger) {
    @Nullable Object[] values = new Object[isInteger.length];
    for (int column = 0; column < values.length; column++) {
      if (Packets.peekByte(payload) == NULL_TEXT_VALUE) {
        payload.skipBytes(1);
      } else {
        String text = Packets.readLengthEncodedString(payload);
        values[column] = isInteger[column] ? Long.valueOf(text) : text;
      }
    }
    return new Result.Row(values);
  }
}
