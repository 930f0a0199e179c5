package io.cellgate.sql.catalog;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.List;
import java.util.function.ToIntFunction;

/** MySQL's limits on the sizes of rows and keys. A dump of a larger table would not load there. */
final class TableSizeLimits {
  private static final int MAX_ROW_BYTES = 65_535;
  private static final int MAX_RECORD_BYTES = 8125;
  private static final int MAX_KEY_BYTES = 3072;

  /** InnoDB's record header, transaction id and undo pointer. */
  private static final int RECORD_OVERHEAD_BYTES = 18;

  private static final int ROW_ID_BYTES = 6;

  /** InnoDB can move a longer value of variable length out of its record. */
  private static final int MAX_LOCAL_BYTES = 40;

  private static final int MAX_ONE_BYTE_LENGTH = 255;
  private static final int DIGITS_PER_WORD = 9;

  private TableSizeLimits() {}

  /**
   * Earlier releases accepted larger tables, so only a size above that in {@code previous} fails.
   */
  static void checkSizes(TableDefinition table, TableDefinition previous) {
    checkRowSize(table, previous, TableSizeLimits::countRowBytes, MAX_ROW_BYTES);
    checkRowSize(table, previous, TableSizeLimits::countRecordBytes, MAX_RECORD_BYTES);
    for (IndexDefinition index : table.indexes()) {
      boolean isNew =
          previous.indexes().stream().noneMatch(other -> other.columns().equals(index.columns()));
      int keyBytes = countKeyBytes(table, index);
      if (keyBytes > MAX_KEY_BYTES && (isNew || keyBytes > countKeyBytes(previous, index))) {
        throw SqlError.KEY_TOO_LONG.toException(
            "Key '%s' has %d bytes; the maximum is %d"
                .formatted(index.name(), keyBytes, MAX_KEY_BYTES));
      }
      if (isNew
          && index.columns().stream()
              .anyMatch(column -> countBytes(index.getColumn(table, column).type()) == 0)) {
        throw SqlError.INVALID_KEY_COLUMN.toException(
            "Key '%s' cannot have a column of length 0".formatted(index.name()));
      }
    }
  }

  private static void checkRowSize(
      TableDefinition table,
      TableDefinition previous,
      ToIntFunction<TableDefinition> countBytes,
      int maxBytes) {
    int byteCount = countBytes.applyAsInt(table);
    if (byteCount > maxBytes
        && (previous.columns().isEmpty() || byteCount > countBytes.applyAsInt(previous))) {
      throw SqlError.ROW_TOO_LARGE.toException(
          "Row size too large: table '%s' needs %d bytes, and the maximum is %d; change some columns to TEXT or BLOB"
              .formatted(table.name(), byteCount, maxBytes));
    }
  }

  private static int countKeyBytes(TableDefinition table, IndexDefinition index) {
    return index.columns().stream()
        .mapToInt(column -> countBytes(index.getColumn(table, column).type()))
        .sum();
  }

  /** Returns the size of the row in MySQL's server layer. */
  private static int countRowBytes(TableDefinition table) {
    List<SqlType> types = getVisibleTypes(table);
    // A row of fixed length has a bit that marks it as deleted.
    int flagCount =
        countNullableColumns(table)
            + (types.stream().anyMatch(type -> countLengthBytes(type) > 0) ? 0 : 1);
    return Math.ceilDiv(flagCount, Byte.SIZE)
        + types.stream()
            .mapToInt(type ->
                countLengthBytes(type) + (isLargeObject(type) ? Long.BYTES : countBytes(type)))
            .sum();
  }

  /** Returns the size of the largest record of InnoDB's clustered index, in the DYNAMIC format. */
  private static int countRecordBytes(TableDefinition table) {
    return RECORD_OVERHEAD_BYTES
        + (RowIdColumn.getFirstVisibleColumn(table) > 0 ? ROW_ID_BYTES : 0)
        + Math.ceilDiv(countNullableColumns(table), Byte.SIZE)
        + getVisibleTypes(table).stream().mapToInt(TableSizeLimits::countLocalBytes).sum();
  }

  private static int countLocalBytes(SqlType type) {
    int byteCount = countBytes(type);
    boolean hasVariableLength =
        byteCount == 0
            || countLengthBytes(type) > 0
            || (type.kind() == TypeKind.CHAR && type.collation().getMaxCharacterBytes() > 1);
    return hasVariableLength ? Math.min(byteCount, MAX_LOCAL_BYTES) + 1 : byteCount;
  }

  private static List<SqlType> getVisibleTypes(TableDefinition table) {
    return table.columns().stream()
        .skip(RowIdColumn.getFirstVisibleColumn(table))
        .map(ColumnDefinition::type)
        .toList();
  }

  private static int countNullableColumns(TableDefinition table) {
    return (int) table.columns().stream().filter(ColumnDefinition::nullable).count();
  }

  private static boolean isLargeObject(SqlType type) {
    return type.kind() == TypeKind.TEXT
        || type.kind() == TypeKind.BLOB
        || type.kind() == TypeKind.JSON;
  }

  /** Returns the size of the field that holds the length of a value, or 0 if that is fixed. */
  private static int countLengthBytes(SqlType type) {
    if (isLargeObject(type)) {
      return Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(type.length()), Byte.SIZE);
    }
    if (type.kind() != TypeKind.VARCHAR && type.kind() != TypeKind.VARBINARY) {
      return 0;
    }
    return countBytes(type) > MAX_ONE_BYTE_LENGTH ? 2 : 1;
  }

  /** Returns the size of the largest value. */
  private static int countBytes(SqlType type) {
    int fractionBytes = Math.ceilDiv(type.scale(), 2);
    return switch (type.kind()) {
      case NULL -> 0;
      case BIT, TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT ->
          Math.ceilDiv(type.getBitCount(), Byte.SIZE);
      case DECIMAL -> countDigitBytes(type.length() - type.scale()) + countDigitBytes(type.scale());
      case FLOAT -> Float.BYTES;
      case DOUBLE -> Double.BYTES;
      case CHAR, VARCHAR -> type.length() * type.collation().getMaxCharacterBytes();
      case BINARY, VARBINARY, TEXT, BLOB, JSON -> type.length();
      case ENUM -> type.enumValues().size() > MAX_ONE_BYTE_LENGTH ? 2 : 1;
      case DATE, TIME -> 3 + fractionBytes;
      case TIMESTAMP -> 4 + fractionBytes;
      case DATETIME -> 5 + fractionBytes;
    };
  }

  private static int countDigitBytes(int digitCount) {
    return digitCount / DIGITS_PER_WORD * Integer.BYTES
        + Math.ceilDiv(digitCount % DIGITS_PER_WORD, 2);
  }
}
