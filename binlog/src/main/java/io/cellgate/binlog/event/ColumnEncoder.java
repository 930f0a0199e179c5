package io.cellgate.binlog.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.sql.type.Numbers;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Temporals;
import io.netty.buffer.ByteBuf;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * How row events describe and store the values of one column.
 *
 * @param typeCode MySQL's number for the type
 * @param metadata what a table map event says about the type, such as its length
 */
record ColumnEncoder(int typeCode, byte[] metadata, BiConsumer<ByteBuf, Object> valueWriter) {
  static final int DECIMAL_TYPE = 246;

  private static final int ENUM_TYPE = 247;
  private static final int STRING_TYPE = 254;
  private static final long DATETIME_SIGN_BIT = 1L << 39;
  private static final long TIME_SIGN_BIT = 1L << 23;
  private static final int TIME_FRACTION_BITS = 24;

  /** By the number of bytes of a fraction of seconds, the microseconds of its unit. */
  private static final int[] FRACTION_UNITS = {1_000_000, 10_000, 100, 1};

  static ColumnEncoder forType(SqlType type) {
    int scale = type.scale();
    int maxBytes = type.length() * type.collation().getMaxCharacterBytes();
    return switch (type.kind()) {
      case TINYINT -> forInteger(1, 1);
      case SMALLINT -> forInteger(2, 2);
      case MEDIUMINT -> forInteger(9, 3);
      case INT -> forInteger(3, 4);
      case BIGINT -> forInteger(8, 8);
      case BIT -> create(16, forInteger(16, 1).valueWriter, 1, 0);
      case FLOAT -> create(4, (output, value) -> output.writeFloatLE((Float) value), 4);
      case DOUBLE -> create(5, (output, value) -> output.writeDoubleLE((Double) value), 8);
      case DECIMAL ->
          create(
              DECIMAL_TYPE,
              (output, value) ->
                  BinaryDecimal.writeDecimal(
                      output, Numbers.toDecimal(value), type.length(), scale),
              type.length(),
              scale);
      // The two high bits of the length are stored, inverted, in the type.
      case CHAR, BINARY ->
          create(
              STRING_TYPE,
              createStringWriter(maxBytes > 255 ? 2 : 1),
              STRING_TYPE ^ ((maxBytes & 0x300) >> 4),
              maxBytes);
      case VARCHAR, VARBINARY ->
          create(15, createStringWriter(maxBytes > 255 ? 2 : 1), maxBytes, maxBytes >> 8);
      case TEXT, BLOB -> {
        int lengthBytes =
            Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(type.length()), 8);
        yield create(252, createStringWriter(lengthBytes), lengthBytes);
      }
      case JSON ->
          create(
              245,
              (output, value) -> writeString(output, BinaryJson.encodeDocument((String) value), 4),
              4);
      case ENUM -> forEnum(type);
      case DATE -> create(10, (output, value) -> writeDate(output, (LocalDate) value));
      case TIMESTAMP ->
          create(
              17, (output, value) -> writeTimestamp(output, (LocalDateTime) value, scale), scale);
      case DATETIME ->
          create(18, (output, value) -> writeDateTime(output, (LocalDateTime) value, scale), scale);
      case TIME ->
          create(19, (output, value) -> writeTime(output, Temporals.toMicros(value), scale), scale);
      case NULL -> throw new IllegalArgumentException("no column has the type NULL");
    };
  }

  private static ColumnEncoder create(
      int typeCode, BiConsumer<ByteBuf, Object> valueWriter, int... metadata) {
    byte[] bytes = new byte[metadata.length];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] = (byte) metadata[index];
    }
    return new ColumnEncoder(typeCode, bytes, valueWriter);
  }

  private static ColumnEncoder forInteger(int typeCode, int byteCount) {
    return create(
        typeCode,
        (output, value) ->
            Integers.writeLittleEndian(output, ((Number) value).longValue(), byteCount));
  }

  private static ColumnEncoder forEnum(SqlType type) {
    Map<String, Integer> numbers = new HashMap<>();
    type.enumValues().forEach(member -> numbers.put(member, numbers.size() + 1));
    int byteCount = type.enumValues().size() > 255 ? 2 : 1;
    return create(
        STRING_TYPE,
        (output, value) ->
            Integers.writeLittleEndian(output, numbers.getOrDefault((String) value, 0), byteCount),
        ENUM_TYPE,
        byteCount);
  }

  private static BiConsumer<ByteBuf, Object> createStringWriter(int lengthBytes) {
    return (output, value) ->
        writeString(
            output,
            value instanceof String text ? text.getBytes(UTF_8) : (byte[]) value,
            lengthBytes);
  }

  private static void writeString(ByteBuf output, byte[] bytes, int lengthBytes) {
    Integers.writeLittleEndian(output, bytes.length, lengthBytes);
    output.writeBytes(bytes);
  }

  private static void writeDate(ByteBuf output, LocalDate date) {
    output.writeMediumLE(date.getYear() << 9 | date.getMonthValue() << 5 | date.getDayOfMonth());
  }

  private static void writeTimestamp(ByteBuf output, LocalDateTime time, int scale) {
    output.writeInt((int) time.toEpochSecond(ZoneOffset.UTC));
    writeFraction(output, time.get(ChronoField.MICRO_OF_SECOND), scale);
  }

  private static void writeDateTime(ByteBuf output, LocalDateTime time, int scale) {
    long date = (time.getYear() * 13L + time.getMonthValue()) << 5 | time.getDayOfMonth();
    long timeOfDay = packTime(time.toLocalTime().toSecondOfDay());
    Integers.writeBigEndian(output, DATETIME_SIGN_BIT | date << 17 | timeOfDay, 5);
    writeFraction(output, time.get(ChronoField.MICRO_OF_SECOND), scale);
  }

  /** A negative time is the two's complement of its seconds and fraction together. */
  private static void writeTime(ByteBuf output, long micros, int scale) {
    long magnitude = Math.abs(micros);
    long packed =
        Long.signum(micros)
            * (packTime(magnitude / 1_000_000) << TIME_FRACTION_BITS | magnitude % 1_000_000);
    output.writeMedium((int) (TIME_SIGN_BIT + (packed >> TIME_FRACTION_BITS)));
    writeFraction(output, packed % (1 << TIME_FRACTION_BITS), scale);
  }

  private static long packTime(long seconds) {
    return (seconds / 3600) << 12 | (seconds / 60 % 60) << 6 | seconds % 60;
  }

  private static void writeFraction(ByteBuf output, long micros, int scale) {
    int byteCount = Math.ceilDiv(scale, 2);
    Integers.writeBigEndian(output, micros / FRACTION_UNITS[byteCount], byteCount);
  }
}
