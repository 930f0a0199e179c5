package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.TypeKind;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The conditions that every table definition meets. The limits are InnoDB's. */
final class TableRules {
  private static final int MAX_COLUMNS = 1017;
  private static final int MAX_INDEXES = 64;

  /** Each unused one costs a byte in every row that is written. */
  private static final int MAX_STORAGE_INDEXES = 4096;

  private static final int MAX_KEY_COLUMNS = 16;
  private static final int MAX_KEY_STRING_BYTES = 3072;
  private static final int MAX_INDEX_COMMENT_LENGTH = 1024;

  /** Defaults, comments and ENUM members could otherwise make a definition of any size. */
  private static final int MAX_DEFINITION_BYTES = 128 * 1024;

  private TableRules() {}

  static void checkTable(TableDefinition table) {
    Names.checkName(table.name(), SqlError.INVALID_TABLE_NAME, "table");
    Set<String> columnNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (ColumnDefinition column : table.columns()) {
      if (!columnNames.add(column.name())) {
        throw createDuplicateColumnError(column.name());
      }
    }
    Set<String> indexNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (IndexDefinition index : table.indexes()) {
      if (!indexNames.add(index.name())) {
        throw SqlError.DUPLICATE_INDEX.toException("Duplicate key name '" + index.name() + "'");
      }
      checkIndex(table, index);
    }
    ByteWriter encoded = new ByteWriter();
    table.writeTo(encoded);
    if (table.pending() == null && encoded.getSize() > MAX_DEFINITION_BYTES) {
      throw SqlError.unsupported(
          "a table definition larger than " + MAX_DEFINITION_BYTES + " bytes");
    }
  }

  static void checkColumnCount(int columnCount) {
    if (columnCount > MAX_COLUMNS) {
      throw SqlError.TOO_MANY_COLUMNS.toException(
          "Too many columns; the maximum is " + MAX_COLUMNS);
    }
  }

  static void checkStorageIndexCount(int storageIndexCount) {
    if (storageIndexCount > MAX_STORAGE_INDEXES) {
      throw SqlError.unsupported(
          "more than %d present, dropped and converted columns in a table; copy its rows to a new one"
              .formatted(MAX_STORAGE_INDEXES));
    }
  }

  static void checkIndexCount(int indexCount) {
    if (indexCount > MAX_INDEXES) {
      throw SqlError.TOO_MANY_KEYS.toException("Too many keys; the maximum is " + MAX_INDEXES);
    }
  }

  static DatabaseException createDuplicateColumnError(String columnName) {
    return SqlError.DUPLICATE_COLUMN.toException("Duplicate column name '" + columnName + "'");
  }

  private static void checkIndex(TableDefinition table, IndexDefinition index) {
    if (index.columns().size() > MAX_KEY_COLUMNS) {
      throw SqlError.TOO_MANY_KEY_PARTS.toException(
          "Too many key parts; the maximum is " + MAX_KEY_COLUMNS);
    }
    if (index.options().comment().length() > MAX_INDEX_COMMENT_LENGTH) {
      throw SqlError.INDEX_COMMENT_TOO_LONG.toException(
          "Comment for index '%s' is too long (max = %d)"
              .formatted(index.name(), MAX_INDEX_COMMENT_LENGTH));
    }
    index.columns().forEach(column -> checkKeyColumn(index.getColumn(table, column)));
    int stringBytes =
        index.columns().stream()
            .mapToInt(column -> getKeyStringBytes(index.getColumn(table, column)))
            .sum();
    if (stringBytes > MAX_KEY_STRING_BYTES) {
      throw SqlError.KEY_TOO_LONG.toException(
          "Key '%s' is too long; the maximum is %d bytes"
              .formatted(index.name(), MAX_KEY_STRING_BYTES));
    }
    if (index.isDeclaredPrimary() && index.options().global()) {
      throw SqlError.unsupported("a GLOBAL primary key");
    }
  }

  private static void checkKeyColumn(ColumnDefinition column) {
    if (column.type().kind() == TypeKind.JSON) {
      throw SqlError.JSON_KEY.toException(
          "JSON column '"
              + column.name()
              + "' supports indexing only via generated columns on a specified JSON path.");
    }
    if (TableSizeLimits.isLargeObject(column.type())) {
      throw SqlError.KEY_WITHOUT_LENGTH.toException(
          "BLOB/TEXT column '"
              + column.name()
              + "' used in key specification without a key length");
    }
  }

  private static int getKeyStringBytes(ColumnDefinition column) {
    return switch (column.type().kind()) {
      case CHAR, VARCHAR, BINARY, VARBINARY ->
          KeyPartColumns.isExpression(column) ? 0 : TableSizeLimits.countBytes(column.type());
      default -> 0;
    };
  }

  /** Unlike InnoDB's, the column need not come first in its key: the shard key often does. */
  static void checkAutoIncrement(TableDefinition table) {
    List<Integer> columns =
        RowIdColumn.getVisibleColumns(table).stream()
            .filter(column -> table.columns().get(column).autoIncrement())
            .toList();
    if (columns.size() > 1
        || table.indexes().stream().noneMatch(index -> index.columns().containsAll(columns))) {
      throw SqlError.INVALID_AUTO_INCREMENT.toException(
          "There can be only one AUTO_INCREMENT column, and it must be part of a key");
    }
    // The row id takes the table's only counter.
    if (!columns.isEmpty() && RowIdColumn.getFirstVisibleColumn(table) > 0) {
      throw SqlError.PRIMARY_KEY_REQUIRED.toException(
          "Table '" + table.name() + "' needs a PRIMARY KEY, because it has AUTO_INCREMENT");
    }
  }
}
