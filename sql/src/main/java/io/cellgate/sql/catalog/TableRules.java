package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The conditions that every table definition meets. The limits are InnoDB's. */
final class TableRules {
  private static final int MAX_COLUMNS = 1017;
  private static final int MAX_INDEXES = 64;
  private static final int MAX_KEY_COLUMNS = 16;
  private static final int MAX_KEY_STRING_BYTES = 3072;
  private static final int MAX_BYTES_PER_CHARACTER = 4;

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
    table.indexes().forEach(index -> checkIndex(table, index));
    ByteWriter encoded = new ByteWriter();
    table.writeTo(encoded);
    if (encoded.getSize() > MAX_DEFINITION_BYTES) {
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
    int stringBytes =
        index.columns().stream()
            .mapToInt(column -> getKeyStringBytes(index.getColumn(table, column)))
            .sum();
    if (stringBytes > MAX_KEY_STRING_BYTES) {
      throw SqlError.KEY_TOO_LONG.toException(
          "Key '%s' is too long; the maximum is %d bytes"
              .formatted(index.name(), MAX_KEY_STRING_BYTES));
    }
    if (index.unique() && !index.columns().contains(table.shardKeyColumn())) {
      throw SqlError.UNIQUE_KEY_WITHOUT_SHARD_COLUMN.toException(
          "Unique key '%s' must include the shard key '%s', because each shard checks only its own rows"
              .formatted(index.name(), table.columns().get(table.shardKeyColumn()).name()));
    }
  }

  private static int getKeyStringBytes(ColumnDefinition column) {
    return switch (column.type().kind()) {
      case TEXT, BLOB, JSON ->
          throw SqlError.KEY_WITHOUT_LENGTH.toException(
              "BLOB, TEXT or JSON column '" + column.name() + "' cannot be part of a key");
      case CHAR, VARCHAR -> MAX_BYTES_PER_CHARACTER * column.type().length();
      case BINARY, VARBINARY -> column.type().length();
      default -> 0;
    };
  }

  /** Unlike InnoDB's, the column need not come first in its key: the shard key often does. */
  static void checkAutoIncrement(TableDefinition table) {
    List<Integer> columns =
        IntStream.range(0, table.columns().size())
            .filter(column -> table.columns().get(column).autoIncrement())
            .boxed()
            .toList();
    if (columns.size() > 1
        || table.indexes().stream().noneMatch(index -> index.columns().containsAll(columns))) {
      throw SqlError.INVALID_AUTO_INCREMENT.toException(
          "There can be only one AUTO_INCREMENT column, and it must be part of a key");
    }
  }
}
