package io.cellgate.sql.type;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The type of a column or expression.
 *
 * @param length digits of a DECIMAL, characters of a CHAR or VARCHAR, bytes of other strings; 1 for
 *     BOOLEAN, which is TINYINT(1); else 0
 * @param scale digits after the point, of a DECIMAL or of seconds
 * @param collation {@link Collation#BINARY} unless values are character strings
 */
public record SqlType(
    TypeKind kind,
    int length,
    int scale,
    boolean unsigned,
    Collation collation,
    List<String> enumValues) {
  public static final int MAX_PRECISION = 65;
  public static final int MAX_SCALE = 30;
  public static final int MAX_SECONDS_SCALE = 6;
  public static final int MAX_VARCHAR_LENGTH = 16383;

  public static final SqlType NULL = of(TypeKind.NULL, 0, 0);
  public static final SqlType BOOLEAN = of(TypeKind.TINYINT, 1, 0);

  /** The type of a condition. Drivers would map TINYINT(1) to a Boolean. */
  public static final SqlType TRUTH_VALUE = of(TypeKind.BIGINT, 1, 0);

  /** The result of YEAR(). No column has it. */
  public static final SqlType YEAR =
      new SqlType(TypeKind.SMALLINT, 4, 0, true, Collation.BINARY, List.of());

  public static final SqlType BIGINT = ofInteger(TypeKind.BIGINT, false);
  public static final SqlType UNSIGNED_BIGINT = ofInteger(TypeKind.BIGINT, true);
  public static final SqlType FLOAT = of(TypeKind.FLOAT, 0, 0);
  public static final SqlType DOUBLE = of(TypeKind.DOUBLE, 0, 0);
  public static final SqlType STRING = ofString(Collation.DEFAULT);
  public static final SqlType BYTES = of(TypeKind.VARBINARY, 65535, 0);
  public static final SqlType JSON = ofString(TypeKind.JSON, Integer.MAX_VALUE, Collation.BIN);
  public static final SqlType DATE = of(TypeKind.DATE, 0, 0);

  /** The type of a {@link HexadecimalValue}. No column has it. */
  public static final SqlType HEXADECIMAL = of(TypeKind.BLOB, 0, 0);

  private static final TypeKind[] KINDS = TypeKind.values();
  private static final Collation[] COLLATIONS = Collation.values();

  public SqlType {
    enumValues = List.copyOf(enumValues);
  }

  public static SqlType of(TypeKind kind, int length, int scale) {
    return new SqlType(kind, length, scale, false, Collation.BINARY, List.of());
  }

  public static SqlType ofInteger(TypeKind kind, boolean unsigned) {
    return new SqlType(kind, 0, 0, unsigned, Collation.BINARY, List.of());
  }

  /** Returns the type of a computed DECIMAL, which has the maximum precision. */
  public static SqlType ofDecimal(int scale) {
    return of(TypeKind.DECIMAL, MAX_PRECISION, Math.clamp(scale, 0, MAX_SCALE));
  }

  public static SqlType ofDateTime(int scale) {
    return of(TypeKind.DATETIME, 0, scale);
  }

  public static SqlType ofTime(int scale) {
    return of(TypeKind.TIME, 0, scale);
  }

  /** Returns the type of a computed string. */
  public static SqlType ofString(Collation collation) {
    return collation == Collation.BINARY
        ? BYTES
        : ofString(TypeKind.VARCHAR, MAX_VARCHAR_LENGTH, collation);
  }

  public static SqlType ofString(TypeKind kind, int length, Collation collation) {
    return new SqlType(kind, length, 0, false, collation, List.of());
  }

  /** Returns the type of a literal or parameter. */
  public static SqlType ofValue(@Nullable Object value) {
    return switch (value) {
      case null -> NULL;
      case Long _ -> BIGINT;
      case String _ -> STRING;
      case BigDecimal decimal ->
          Numbers.isAboveSignedRange(decimal) ? UNSIGNED_BIGINT : ofDecimal(decimal.scale());
      case Float _ -> FLOAT;
      case Double _ -> DOUBLE;
      case byte[] _ -> BYTES;
      case LocalDate _ -> DATE;
      case LocalDateTime dateTime -> ofDateTime(getSecondsScale(dateTime));
      case Duration time -> ofTime(getSecondsScale(time));
      case HexadecimalValue _ -> HEXADECIMAL;
      default -> throw new IllegalArgumentException("not a SQL value: " + value.getClass());
    };
  }

  private static int getSecondsScale(Object temporal) {
    return Temporals.toMicros(temporal) % Temporals.MICROS_PER_SECOND == 0 ? 0 : MAX_SECONDS_SCALE;
  }

  public TypeFamily getFamily() {
    return kind.getFamily();
  }

  /** Returns whether this is FLOAT(p, s) or DOUBLE(p, s), whose text always has s decimals. */
  public boolean hasFixedScale() {
    return scale > 0 && getFamily() == TypeFamily.FLOATING_POINT;
  }

  /** Returns the number of bits of an integer type. */
  public int getBitCount() {
    return switch (kind) {
      case BIT -> 1;
      case TINYINT -> 8;
      case SMALLINT -> 16;
      case MEDIUMINT -> 24;
      case INT -> 32;
      default -> 64;
    };
  }

  /** Returns the type as SHOW CREATE TABLE prints it, without its collation. */
  public String toSql() {
    return TypeNames.format(this);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeEnum(kind).writeVarInt(length).writeByte(scale).writeBoolean(unsigned);
    writer.writeEnum(collation).writeList(enumValues, (value, output) -> output.writeString(value));
  }

  public static SqlType readFrom(ByteReader reader) {
    return new SqlType(
        reader.readEnum(KINDS),
        reader.readVarInt(),
        reader.readByte(),
        reader.readBoolean(),
        reader.readEnum(COLLATIONS),
        reader.readList(ByteReader::readString));
  }
}
