package io.cellgate.sql.schema;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.type.Assignment;
import io.cellgate.sql.type.Collation;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Temporals;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;
import java.time.LocalDateTime;
import java.util.Arrays;
import java.util.Collections;
import java.util.regex.Pattern;

/**
 * One change of a column's type that altered the stored form of its values. No row is rewritten for
 * it: the column gets a new storage index, and a row that ends before that index is converted when
 * it is read. The results are therefore part of the storage format, and must never change.
 *
 * @param sourceIndex the storage index of the column before the change
 */
public record ColumnConversion(int sourceIndex, SqlType sourceType, SqlType targetType) {
  /** Holds the digits of every integer. */
  public static final SqlType INTEGER_TEXT =
      SqlType.ofString(TypeKind.VARCHAR, 20, Collation.DEFAULT);

  private static final int MAX_ONE_BYTE_LENGTH = 255;
  private static final Pattern POSSIBLE_NUMBER = Pattern.compile("[^\\p{L}\\p{N}]*+\\p{N}\\P{L}*+");

  /**
   * Returns whether {@code source} must become {@link #INTEGER_TEXT} first. MySQL looks for a
   * member that equals the digits, whereas one conversion takes an integer as a member's index.
   */
  public static boolean needsTextStep(SqlType source, SqlType target) {
    return source.getFamily() == TypeFamily.INTEGER
        && target.kind() == TypeKind.ENUM
        && target.enumValues().stream().anyMatch(POSSIBLE_NUMBER.asMatchPredicate());
  }

  /** Returns whether a value that fits both types has the same stored form in both. */
  public static boolean keepsStoredForm(SqlType source, SqlType target) {
    return switch (target.kind()) {
      case TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT ->
          source.getFamily() == TypeFamily.INTEGER && source.kind() != TypeKind.BIT;
      case VARCHAR, TEXT -> isCharacterString(source) && !trimsTrailingSpaces(source, target);
      case VARBINARY, BLOB -> source.getFamily() == TypeFamily.BYTES;
      case BINARY -> source.equals(target);
      case ENUM ->
          source.kind() == TypeKind.ENUM
              && Collections.indexOfSubList(target.enumValues(), source.enumValues()) == 0;
      case DATETIME, TIMESTAMP ->
          source.getFamily() == TypeFamily.DATETIME
              && source.kind() != TypeKind.DATE
              && source.scale() == target.scale();
      case NULL, BIT, DECIMAL, FLOAT, DOUBLE, CHAR, JSON, DATE, TIME ->
          source.kind() == target.kind() && source.scale() == target.scale();
    };
  }

  /** Returns whether a value that fits both types has the same key and shard hash in both. */
  public static boolean keepsKeys(SqlType source, SqlType target) {
    return keepsStoredForm(source, target)
        && (target.collation().includes(source.collation())
            || source.collation().includes(target.collation()));
  }

  /** Returns whether {@link #convertValue} succeeds for every value of {@code source}. */
  public static boolean acceptsAllValues(SqlType source, SqlType target) {
    if (source.kind() == TypeKind.DECIMAL && target.kind() == TypeKind.DECIMAL) {
      return target.scale() >= source.scale()
          && target.length() - target.scale() >= source.length() - source.scale()
          && (source.unsigned() || !target.unsigned());
    }
    if (source.getFamily().isTemporal()) {
      return source.kind() == target.kind() && target.scale() >= source.scale();
    }
    if (!keepsStoredForm(source, target)) {
      return false;
    }
    if (source.getFamily() == TypeFamily.INTEGER) {
      return target.unsigned() == source.unsigned()
          ? target.getBitCount() >= source.getBitCount()
          : source.unsigned() && target.getBitCount() > source.getBitCount();
    }
    return holdsLongestValue(source, target)
        && target.collation().getMaxCharacterBytes() >= source.collation().getMaxCharacterBytes();
  }

  private static boolean holdsLongestValue(SqlType source, SqlType target) {
    // The length of TEXT is in bytes, and that of CHAR and VARCHAR in characters.
    return target.length()
        >= (target.kind() == TypeKind.TEXT ? countBytes(source) : source.length());
  }

  private static boolean trimsTrailingSpaces(SqlType source, SqlType target) {
    return source.kind() != TypeKind.CHAR
        && !holdsLongestValue(source, target)
        && !isDirectCopy(source, target);
  }

  private static long countCharacters(Object string) {
    return string instanceof byte[] bytes ? bytes.length : ((String) string).codePoints().count();
  }

  /** MySQL copies such a string without a conversion, and then may not cut even a space. */
  private static boolean isDirectCopy(SqlType source, SqlType target) {
    return (source.kind() == TypeKind.VARCHAR
            || source.kind() == TypeKind.VARBINARY
            || source.kind() == TypeKind.BINARY)
        && target.kind() == source.kind()
        && source.collation() == target.collation()
        && (countBytes(source) > MAX_ONE_BYTE_LENGTH) == (countBytes(target) > MAX_ONE_BYTE_LENGTH);
  }

  private static long countBytes(SqlType string) {
    return (long) string.length()
        * (string.kind() == TypeKind.TEXT ? 1 : string.collation().getMaxCharacterBytes());
  }

  /**
   * Returns false where MySQL's result depends on the current date or on its own binary formats.
   */
  public static boolean isSupported(SqlType source, SqlType target) {
    if (source.kind() == TypeKind.BIT || target.kind() == TypeKind.BIT) {
      return source.getFamily() == target.getFamily();
    }
    if (source.kind() == TypeKind.JSON || target.kind() == TypeKind.JSON) {
      return source.kind() == target.kind()
          || isCharacterString(source)
          || isCharacterString(target);
    }
    if (target.kind() == TypeKind.ENUM && source.getFamily().isNumber()) {
      return source.getFamily() == TypeFamily.INTEGER;
    }
    if (source.getFamily().isTemporal() && target.getFamily().isTemporal()) {
      return source.kind() != TypeKind.TIME || target.kind() == TypeKind.TIME;
    }
    return source.getFamily().isTemporal() == target.getFamily().isTemporal()
        || isCharacterString(source)
        || isCharacterString(target);
  }

  /** Returns what MySQL's ALTER TABLE makes of {@code value}, or throws its error. */
  static Object convertValue(SqlType source, SqlType target, Object value, String columnName) {
    if (isDirectCopy(source, target) && countCharacters(value) > target.length()) {
      throw SqlError.DATA_TRUNCATED.toException("Data truncated for column '" + columnName + "'");
    }
    if (value instanceof LocalDateTime
        && target.kind() == TypeKind.DATETIME
        && Temporals.convert(target, value) == null) {
      throw SqlError.DATETIME_OVERFLOW.toException("Datetime function: datetime field overflow");
    }
    if (target.kind() == TypeKind.ENUM && value.equals(0L)) {
      throw SqlError.unsupported(
          "converting 0 to the empty ENUM value in column '" + columnName + "'");
    }
    Object operand;
    if (source.kind() == TypeKind.ENUM && !target.getFamily().isStringOrBytes()) {
      operand = source.enumValues().indexOf(value) + 1L;
    } else if ((source.getFamily().isTemporal() || source.hasFixedScale())
        && target.getFamily().isStringOrBytes()) {
      operand = TextFormat.formatString(source, value);
    } else if (value instanceof Float single && !target.getFamily().isStringOrBytes()) {
      operand = single.doubleValue();
    } else {
      operand = value;
    }
    // The notes of a conversion do not belong to the statement that reads or writes the row.
    return new Warnings()
        .setStrict(true)
        .callCollecting(() -> {
          Warnings.setRowNumber(Warnings.UNKNOWN_ROW_NUMBER);
          return requireNonNull(Assignment.convert(target, operand, columnName));
        });
  }

  /** Returns whether {@code error} depends only on a row, and not on a budget or the cluster. */
  public static boolean isValueError(DatabaseException error) {
    return !error.hasCode(SqlError.QUERY_MEMORY_EXCEEDED)
        && (error.hasCode(ClusterError.UNSUPPORTED)
            || Arrays.stream(ClusterError.values()).noneMatch(error::hasCode));
  }

  private static boolean isCharacterString(SqlType type) {
    return type.kind() == TypeKind.CHAR
        || type.kind() == TypeKind.VARCHAR
        || type.kind() == TypeKind.TEXT;
  }

  void writeTo(ByteWriter writer) {
    sourceType.writeTo(writer.writeVarInt(sourceIndex));
    targetType.writeTo(writer);
  }

  static ColumnConversion readFrom(ByteReader reader) {
    return new ColumnConversion(
        reader.readVarInt(), SqlType.readFrom(reader), SqlType.readFrom(reader));
  }
}
