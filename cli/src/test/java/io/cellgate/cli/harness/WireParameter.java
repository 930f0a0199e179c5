package io.cellgate.cli.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.mysql.FieldType;
import io.netty.buffer.ByteBuf;
import java.math.BigInteger;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.HexFormat;

/**
 * A parameter of COM_STMT_EXECUTE with an explicit wire type.
 *
 * @param value null; a Number for an integer or floating-point type; a LocalDate, LocalDateTime,
 *     OffsetDateTime or Duration for a temporal type; else a String or byte[]
 */
public record WireParameter(FieldType type, boolean unsigned, Object value) {
  public static WireParameter of(FieldType type, Object value) {
    return new WireParameter(type, false, value);
  }

  public static WireParameter ofString(String value) {
    return of(FieldType.VAR_STRING, value);
  }

  void writeValue(ByteBuf output) {
    switch (value) {
      case Number number -> writeNumber(output, number);
      case LocalDate date -> writeDate(output.writeByte(4), date);
      case LocalDateTime dateTime ->
          writeClock(
              writeDate(output.writeByte(11), dateTime.toLocalDate()),
              Duration.ofNanos(dateTime.toLocalTime().toNanoOfDay()));
      case OffsetDateTime zoned -> {
        writeClock(
            writeDate(output.writeByte(13), zoned.toLocalDate()),
            Duration.ofNanos(zoned.toLocalTime().toNanoOfDay()));
        output.writeShortLE(zoned.getOffset().getTotalSeconds() / 60);
      }
      case Duration time ->
          writeClock(
              output
                  .writeByte(12)
                  .writeBoolean(time.isNegative())
                  .writeIntLE((int) time.abs().toDays()),
              time.abs());
      default -> {
        byte[] bytes = value instanceof String text ? text.getBytes(UTF_8) : (byte[]) value;
        output.writeByte(0xFD).writeMediumLE(bytes.length).writeBytes(bytes);
      }
    }
  }

  @Override
  public String toString() {
    return "%s%s:%s"
        .formatted(
            type,
            unsigned ? " UNSIGNED" : "",
            value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : value);
  }

  private void writeNumber(ByteBuf output, Number number) {
    switch (type) {
      case FLOAT -> output.writeFloatLE(number.floatValue());
      case DOUBLE -> output.writeDoubleLE(number.doubleValue());
      default -> {
        long bits = new BigInteger(number.toString()).longValue();
        for (int index = 0; index < type.getIntegerLength(); index++) {
          output.writeByte((int) (bits >> (Byte.SIZE * index)));
        }
      }
    }
  }

  private static ByteBuf writeDate(ByteBuf output, LocalDate date) {
    return output
        .writeShortLE(date.getYear())
        .writeByte(date.getMonthValue())
        .writeByte(date.getDayOfMonth());
  }

  private static void writeClock(ByteBuf output, Duration time) {
    output
        .writeByte(time.toHoursPart())
        .writeByte(time.toMinutesPart())
        .writeByte(time.toSecondsPart())
        .writeIntLE(time.toNanosPart() / 1000);
  }
}
