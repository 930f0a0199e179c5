package io.cellgate.export.format;

import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.DOUBLE;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FLOAT;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.TextRows;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.Temporals;
import io.cellgate.sql.type.TextFormat;
import io.cellgate.sql.type.TypeKind;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** The Parquet type of a SQL column, and the conversion of its values from their text form. */
final class ParquetColumn {
  private static final int MAX_INT64_PRECISION = 18;

  private final SqlType sqlType;
  private final PrimitiveType parquetType;
  private final int definitionLevel;

  ParquetColumn(ColumnDefinition column) {
    sqlType = column.type();
    definitionLevel = column.nullable() ? 1 : 0;
    parquetType =
        Types.primitive(
                choosePrimitiveType(sqlType),
                column.nullable() ? Repetition.OPTIONAL : Repetition.REQUIRED)
            .as(chooseLogicalType(sqlType))
            .named(column.name());
  }

  PrimitiveType getParquetType() {
    return parquetType;
  }

  /** Moves the next value of {@code rows} to {@code writer}. */
  void writeValue(ByteReader rows, ColumnWriter writer) {
    int length = TextRows.readLength(rows);
    if (length == TextRows.NULL_LENGTH) {
      writer.writeNull(0, 0);
      return;
    }
    byte[] bytes = rows.getBuffer();
    int offset = rows.skip(length);
    switch (parquetType.getPrimitiveTypeName()) {
      case BOOLEAN -> writer.write(bytes[offset] != 0, 0, definitionLevel);
      case INT32 -> writer.write((int) toLong(bytes, offset, length), 0, definitionLevel);
      case INT64 -> writer.write(toLong(bytes, offset, length), 0, definitionLevel);
      case FLOAT ->
          writer.write(
              (float) TextFormat.parse(sqlType, bytes, offset, length), 0, definitionLevel);
      case DOUBLE ->
          writer.write(
              (double) TextFormat.parse(sqlType, bytes, offset, length), 0, definitionLevel);
      default -> writer.write(toBinary(bytes, offset, length), 0, definitionLevel);
    }
  }

  private long toLong(byte[] bytes, int offset, int length) {
    if (sqlType.getFamily().isNumber()) {
      return parseUnscaled(bytes, offset, length);
    }
    return switch (TextFormat.parse(sqlType, bytes, offset, length)) {
      case LocalDate date -> date.toEpochDay();
      case LocalDateTime time ->
          time.toEpochSecond(ZoneOffset.UTC) * Temporals.MICROS_PER_SECOND
              + time.get(ChronoField.MICRO_OF_SECOND);
      case Object duration -> Temporals.toMicros(duration);
    };
  }

  private Binary toBinary(byte[] bytes, int offset, int length) {
    if (sqlType.kind() == TypeKind.DECIMAL) {
      BigDecimal decimal = (BigDecimal) TextFormat.parse(sqlType, bytes, offset, length);
      return Binary.fromConstantByteArray(decimal.unscaledValue().toByteArray());
    }
    // "Reused" makes dictionaries and statistics copy the value instead of retaining the page.
    return Binary.fromReusedByteArray(bytes, offset, length);
  }

  /**
   * A stored decimal has exactly its column's scale. Overflow gives an unsigned BIGINT the bits
   * that Parquet expects.
   */
  private static long parseUnscaled(byte[] bytes, int offset, int length) {
    long value = 0;
    for (int index = offset; index < offset + length; index++) {
      if (bytes[index] >= '0') {
        value = value * 10 + (bytes[index] - '0');
      }
    }
    return bytes[offset] == '-' ? -value : value;
  }

  private static PrimitiveTypeName choosePrimitiveType(SqlType type) {
    return switch (type.kind()) {
      case BIT -> BOOLEAN;
      case TINYINT, SMALLINT, MEDIUMINT, INT, DATE -> INT32;
      case BIGINT, TIME, DATETIME, TIMESTAMP -> INT64;
      case DECIMAL -> type.length() <= MAX_INT64_PRECISION ? INT64 : BINARY;
      case FLOAT -> FLOAT;
      case DOUBLE -> DOUBLE;
      case NULL, CHAR, VARCHAR, TEXT, BINARY, VARBINARY, BLOB, JSON, ENUM -> BINARY;
    };
  }

  /** TIME has no annotation, because its range of 838 hours either way is not a time of day. */
  private static @Nullable LogicalTypeAnnotation chooseLogicalType(SqlType type) {
    return switch (type.kind()) {
      case TINYINT, SMALLINT, INT, BIGINT ->
          LogicalTypeAnnotation.intType(type.getBitCount(), !type.unsigned());
      case MEDIUMINT -> LogicalTypeAnnotation.intType(Integer.SIZE, !type.unsigned());
      case DECIMAL -> LogicalTypeAnnotation.decimalType(type.scale(), type.length());
      case DATE -> LogicalTypeAnnotation.dateType();
      case DATETIME, TIMESTAMP ->
          LogicalTypeAnnotation.timestampType(
              type.kind() == TypeKind.TIMESTAMP, LogicalTypeAnnotation.TimeUnit.MICROS);
      case CHAR, VARCHAR, TEXT, ENUM -> LogicalTypeAnnotation.stringType();
      case JSON -> LogicalTypeAnnotation.jsonType();
      case NULL, BIT, FLOAT, DOUBLE, TIME, BINARY, VARBINARY, BLOB -> null;
    };
  }
}
