package io.cellgate.sql.catalog;

import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.List;

/** MySQL's limits on the sizes of rows and keys. A dump of a larger table would not load there. */
final class TableSizeLimits {
  private static final int MAX_ROW_BYTES = 65_535;
  static final int MAX_KEY_BYTES = 3072;

  private static final int MAX_ONE_BYTE_LENGTH = 255;
  private static final int DIGITS_PER_WORD = 9;

  private TableSizeLimits() {}

  /**
   * Earlier releases accepted larger tables, so only a limit that {@code previous} meets applies.
   */
  static void checkSizes(TableDefinition table, TableDefinition previous) {
    checkRowSize(table, previous);
    for (IndexDefinition index : table.indexes()) {
      IndexDefinition existing =
          previous.indexes().stream()
              .filter(other -> getColumnIds(previous, other).equals(getColumnIds(table, index)))
              .findFirst()
              .orElse(null);
      if (countKeyBytes(table, index) > MAX_KEY_BYTES
          && (existing == null || countKeyBytes(previous, existing) <= MAX_KEY_BYTES)) {
        throw SqlError.KEY_TOO_LONG.toException(
            "Specified key was too long; max key length is " + MAX_KEY_BYTES + " bytes");
      }
      if (existing == null
          && index.columns().stream()
              .anyMatch(column -> countBytes(index.getColumn(table, column).type()) == 0)) {
        throw SqlError.INVALID_KEY_COLUMN.toException(
            "Key '%s' cannot have a column of length 0".formatted(index.name()));
      }
    }
  }

  private static List<Integer> getColumnIds(TableDefinition table, IndexDefinition index) {
    return index.columns().stream()
        .map(column -> column < 0 ? column : table.columns().get(column).getId())
        .toList();
  }

  private static void checkRowSize(TableDefinition table, TableDefinition previous) {
    int byteCount = countRowBytes(table);
    if (byteCount > MAX_ROW_BYTES
        && (previous.columns().isEmpty() || countRowBytes(previous) <= MAX_ROW_BYTES)) {
      throw SqlError.ROW_TOO_LARGE.toException(
          "Row size too large. The maximum row size for the used table type, not counting BLOBs, is "
              + MAX_ROW_BYTES
              + ". This includes storage overhead, check the manual. You have to change some columns to TEXT or BLOBs");
    }
  }

  private static int countKeyBytes(TableDefinition table, IndexDefinition index) {
    return index.columns().stream()
        .map(column -> index.getColumn(table, column))
        .filter(column -> !KeyPartColumns.isExpression(column))
        .mapToInt(column -> countBytes(column.type()))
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

  private static List<SqlType> getVisibleTypes(TableDefinition table) {
    return RowIdColumn.getVisibleColumns(table).stream().map(table::getColumnType).toList();
  }

  private static int countNullableColumns(TableDefinition table) {
    return (int)
        table.columns().stream().filter(column -> column.nullable() && !column.isHidden()).count();
  }

  static boolean isLargeObject(SqlType type) {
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
  static int countBytes(SqlType type) {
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
