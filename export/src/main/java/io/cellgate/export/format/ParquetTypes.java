package io.cellgate.export.format;

import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.DOUBLE;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FLOAT;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** The Parquet type of each SQL type. */
final class ParquetTypes {
  private static final int MAX_INT64_PRECISION = 18;
  private static final int MAX_PORTABLE_PRECISION = 38;

  private ParquetTypes() {}

  static PrimitiveType createType(ColumnDefinition column) {
    return Types.primitive(
            choosePrimitiveType(column.type()),
            column.nullable() ? Repetition.OPTIONAL : Repetition.REQUIRED)
        .as(chooseLogicalType(column.type()))
        .named(column.name());
  }

  /** Such a column is text: DuckDB misreads it as a decimal, and Spark refuses it. */
  static boolean isWideDecimal(SqlType type) {
    return type.kind() == TypeKind.DECIMAL && type.length() > MAX_PORTABLE_PRECISION;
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
      case DECIMAL ->
          isWideDecimal(type)
              ? LogicalTypeAnnotation.stringType()
              : LogicalTypeAnnotation.decimalType(type.scale(), type.length());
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
