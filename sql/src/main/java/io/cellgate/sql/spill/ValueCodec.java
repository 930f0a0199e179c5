package io.cellgate.sql.spill;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.sql.type.Values;
import java.math.BigDecimal;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/** Serializes values exactly, for one statement. It is faster than {@link Values#write}. */
public final class ValueCodec {
  private static final int NULL = 0;
  private static final int INTEGER = 1;
  private static final int DECIMAL = 2;
  private static final int DATE = 3;
  private static final int OTHER = 4;
  private static final int MAX_LONG_DIGITS = 18;

  private ValueCodec() {}

  public static void writeValue(ByteWriter writer, @Nullable Object value) {
    switch (value) {
      case null -> writer.writeByte(NULL);
      case Long integer -> writer.writeByte(INTEGER).writeVarLong(integer);
      case BigDecimal decimal when decimal.precision() <= MAX_LONG_DIGITS ->
          writer
              .writeByte(DECIMAL)
              .writeVarLong(decimal.scaleByPowerOfTen(decimal.scale()).longValue())
              .writeVarInt(decimal.scale());
      case LocalDate date ->
          writer
              .writeByte(DATE)
              .writeVarInt(date.getYear())
              .writeByte(date.getMonthValue())
              .writeByte(date.getDayOfMonth());
      default -> Values.write(writer.writeByte(OTHER), value);
    }
  }

  public static @Nullable Object readValue(ByteReader reader) {
    return switch (reader.readByte()) {
      case NULL -> null;
      case INTEGER -> reader.readVarLong();
      case DECIMAL -> BigDecimal.valueOf(reader.readVarLong(), reader.readVarInt());
      case DATE -> LocalDate.of(reader.readVarInt(), reader.readByte(), reader.readByte());
      default -> Values.read(reader);
    };
  }
}
