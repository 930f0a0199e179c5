package io.cellgate.sql.catalog;

import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import java.util.List;

/** The sizes that MySQL computes for rows and keys. Within its limits, a dump loads into MySQL. */
final class StorageSizes {
  private static final int LONG_VALUE_POINTER_BYTES = 8;

  /** InnoDB can move a longer value out of its row. */
  private static final int MAX_INLINE_VALUE_BYTES = 40;

  /** The record header, the transaction id and the undo pointer. */
  private static final int RECORD_OVERHEAD_BYTES = 5 + 6 + 7;

  private static final int ROW_ID_BYTES = 6;
  private static final int DIGITS_PER_WORD = 9;

  private StorageSizes() {}

  static boolean isStoredApart(SqlType type) {
    return type.kind() == TypeKind.TEXT
        || type.kind() == TypeKind.BLOB
        || type.kind() == TypeKind.JSON;
  }

  static long computeKeyBytes(TableDefinition table, IndexDefinition index) {
    return index.columns().stream()
        .mapToLong(column -> getValueBytes(index.getColumn(table, column).type()))
        .sum();
  }

  /** Returns the size of a row in MySQL's server layer. */
  static long computeRowBytes(TableDefinition table) {
    List<ColumnDefinition> columns = getVisibleColumns(table);
    long byteCount = 0;
    boolean isFixed = true;
    for (ColumnDefinition column : columns) {
      SqlType type = column.type();
      long valueBytes = getValueBytes(type);
      boolean hasLength =
          isStoredApart(type)
              || type.kind() == TypeKind.VARCHAR
              || type.kind() == TypeKind.VARBINARY;
      byteCount += isStoredApart(type) ? LONG_VALUE_POINTER_BYTES : valueBytes;
      byteCount += hasLength ? getLengthBytes(valueBytes) : 0;
      isFixed &= !hasLength;
    }
    // A row of fixed size has one more flag.
    return byteCount + Math.ceilDiv(countNullable(columns) + (isFixed ? 1 : 0), Byte.SIZE);
  }

  /** Returns the most bytes of a row that InnoDB cannot move out of its page. */
  static long computeInlineBytes(TableDefinition table) {
    List<ColumnDefinition> columns = getVisibleColumns(table);
    long byteCount =
        RECORD_OVERHEAD_BYTES
            + Math.ceilDiv(countNullable(columns), Byte.SIZE)
            + (columns.size() < table.columns().size() ? ROW_ID_BYTES : 0);
    for (ColumnDefinition column : columns) {
      SqlType type = column.type();
      boolean isVariable =
          type.kind() == TypeKind.CHAR
              ? type.collation().getMaxCharacterBytes() > 1
              : isStoredApart(type)
                  || type.kind() == TypeKind.VARCHAR
                  || type.kind() == TypeKind.VARBINARY;
      byteCount +=
          isVariable
              ? Math.min(getValueBytes(type), MAX_INLINE_VALUE_BYTES) + 1
              : getValueBytes(type);
    }
    return byteCount;
  }

  private static List<ColumnDefinition> getVisibleColumns(TableDefinition table) {
    return table
        .columns()
        .subList(RowIdColumn.getFirstVisibleColumn(table), table.columns().size());
  }

  private static long countNullable(List<ColumnDefinition> columns) {
    return columns.stream().filter(ColumnDefinition::nullable).count();
  }

  private static long getValueBytes(SqlType type) {
    int fractionBytes = Math.ceilDiv(type.scale(), 2);
    return switch (type.kind()) {
      case NULL -> 0;
      case BIT, TINYINT, SMALLINT, MEDIUMINT, INT, BIGINT ->
          Math.ceilDiv(type.getBitCount(), Byte.SIZE);
      case DECIMAL -> getDigitBytes(type.length() - type.scale()) + getDigitBytes(type.scale());
      case FLOAT -> Float.BYTES;
      case DOUBLE -> Double.BYTES;
      case CHAR, VARCHAR -> (long) type.length() * type.collation().getMaxCharacterBytes();
      case BINARY, VARBINARY, TEXT, BLOB, JSON -> type.length();
      case ENUM -> getLengthBytes(type.enumValues().size());
      case DATE -> 3;
      case TIME -> 3 + fractionBytes;
      case TIMESTAMP -> 4 + fractionBytes;
      case DATETIME -> 5 + fractionBytes;
    };
  }

  private static int getDigitBytes(int digitCount) {
    return digitCount / DIGITS_PER_WORD * Integer.BYTES
        + Math.ceilDiv(digitCount % DIGITS_PER_WORD, 2);
  }

  private static int getLengthBytes(long maxLength) {
    return Math.max(1, Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(maxLength), Byte.SIZE));
  }
}
