package io.cellgate.sql.metadata;

import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.KeyPartColumns;
import io.cellgate.sql.catalog.RowIdColumn;
import io.cellgate.sql.catalog.TableSize;
import io.cellgate.sql.expression.SessionTimeZone;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.DefaultKind;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeKind;
import io.cellgate.sql.type.TypeNames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The information_schema tables that describe user tables, with MySQL 8.0's columns. */
final class SchemaTables {
  static final String CATALOG_NAME = "def";
  static final String ENGINE = "InnoDB";

  private SchemaTables() {}

  static MetadataTable describeTables(Catalog catalog, List<TableDefinition> tables) {
    MetadataTable result =
        new MetadataTable(
            """
            TABLE_CATALOG TABLE_SCHEMA TABLE_NAME TABLE_TYPE ENGINE #VERSION ROW_FORMAT #TABLE_ROWS
            #AVG_ROW_LENGTH #DATA_LENGTH #MAX_DATA_LENGTH #INDEX_LENGTH #DATA_FREE #AUTO_INCREMENT
            CREATE_TIME UPDATE_TIME CHECK_TIME TABLE_COLLATION #CHECKSUM CREATE_OPTIONS TABLE_COMMENT
            """);
    for (TableDefinition table : tables) {
      if (catalog.findView(table.database(), table.name()) != null) {
        result.addRow(ViewTables.createTableRow(table));
        continue;
      }
      TableSize size = catalog.getSize(table.id());
      result.addRow(
          CATALOG_NAME,
          table.database(),
          table.name(),
          "BASE TABLE",
          ENGINE,
          10,
          "Dynamic",
          size.rowCount(),
          size.rowBytes() / Math.max(1, size.rowCount()),
          size.rowBytes(),
          0,
          size.indexBytes(),
          0,
          table.findAutoIncrementColumn() < RowIdColumn.getFirstVisibleColumn(table)
              ? null
              : catalog.getAutoIncrementStart(table),
          null,
          null,
          null,
          table.collation().getName(),
          null,
          "",
          table.comment());
    }
    return result;
  }

  static MetadataTable describeColumns(List<TableDefinition> tables) {
    MetadataTable result =
        new MetadataTable(
            """
            TABLE_CATALOG TABLE_SCHEMA TABLE_NAME COLUMN_NAME #ORDINAL_POSITION COLUMN_DEFAULT
            IS_NULLABLE DATA_TYPE #CHARACTER_MAXIMUM_LENGTH #CHARACTER_OCTET_LENGTH #NUMERIC_PRECISION
            #NUMERIC_SCALE #DATETIME_PRECISION CHARACTER_SET_NAME COLLATION_NAME COLUMN_TYPE COLUMN_KEY
            EXTRA PRIVILEGES COLUMN_COMMENT GENERATION_EXPRESSION #SRS_ID
            """);
    for (TableDefinition table : tables) {
      int firstColumn = RowIdColumn.getFirstVisibleColumn(table);
      for (int ordinal : RowIdColumn.getVisibleColumns(table)) {
        ColumnDefinition column = table.columns().get(ordinal);
        SqlType type = column.type();
        boolean hasLength = type.getFamily().isStringOrBytes() && type.kind() != TypeKind.JSON;
        boolean collated = CreateStatements.isCollated(type);
        long bytesPerCharacter =
            collated && type.kind() != TypeKind.TEXT ? type.collation().getMaxCharacterBytes() : 1;
        result.addRow(
            CATALOG_NAME,
            table.database(),
            table.name(),
            column.name(),
            ordinal - firstColumn + 1,
            // As in MySQL, only SHOW CREATE TABLE uses the session's zone.
            CreateStatements.formatDefault(column, SessionTimeZone.UTC),
            column.nullable() ? "YES" : "NO",
            TypeNames.getName(type),
            hasLength ? type.length() : null,
            hasLength ? bytesPerCharacter * type.length() : null,
            getPrecision(type),
            type.hasFixedScale()
                    || (type.getFamily().isExactNumber() && type.kind() != TypeKind.BIT)
                ? type.scale()
                : null,
            type.getFamily().isTemporal() && type.kind() != TypeKind.DATE ? type.scale() : null,
            collated ? type.collation().getCharacterSet() : null,
            collated ? type.collation().getName() : null,
            type.toSql(),
            getColumnKey(table, ordinal),
            getExtra(column),
            "select,insert,update,references",
            column.comment(),
            column.isGenerated() ? CreateStatements.formatExpression(column.getGeneration()) : "",
            null);
      }
    }
    return result;
  }

  /** An index that is not backfilled yet is listed as invisible. */
  static MetadataTable describeIndexes(List<TableDefinition> tables) {
    MetadataTable result =
        new MetadataTable(
            """
            TABLE_CATALOG TABLE_SCHEMA TABLE_NAME #NON_UNIQUE INDEX_SCHEMA INDEX_NAME #SEQ_IN_INDEX
            COLUMN_NAME COLLATION #CARDINALITY #SUB_PART PACKED NULLABLE INDEX_TYPE COMMENT
            INDEX_COMMENT IS_VISIBLE EXPRESSION
            """);
    for (TableDefinition table : tables) {
      for (IndexDefinition index : RowIdColumn.getVisibleIndexes(table)) {
        for (int part = 0; part < index.columns().size(); part++) {
          ColumnDefinition column = index.getColumn(table, index.columns().get(part));
          DdlStatement.KeyPart declared = KeyPartColumns.describePart(column);
          result.addRow(
              CATALOG_NAME,
              table.database(),
              table.name(),
              index.unique() ? 0 : 1,
              table.database(),
              index.name(),
              part + 1,
              declared.isExpression() ? null : declared.text(),
              index.options().isDescending(part) ? "D" : "A",
              0,
              declared.prefixLength() == 0 ? null : declared.prefixLength(),
              null,
              column.nullable() ? "YES" : "",
              "BTREE",
              index.readable() ? (index.isGlobal(table) ? "global" : "") : "unfinished",
              index.options().comment(),
              index.readable() ? "YES" : "NO",
              declared.isExpression()
                  ? CreateStatements.formatExpression(column.getGeneration())
                  : null);
        }
      }
    }
    return result;
  }

  /** One row per table, which names its shard key. Shards cannot be addressed as partitions. */
  static MetadataTable describePartitions(List<TableDefinition> tables) {
    MetadataTable result =
        new MetadataTable(
            """
            TABLE_CATALOG TABLE_SCHEMA TABLE_NAME PARTITION_NAME SUBPARTITION_NAME PARTITION_METHOD
            PARTITION_EXPRESSION TABLESPACE_NAME
            """);
    for (TableDefinition table : tables) {
      result.addRow(
          CATALOG_NAME,
          table.database(),
          table.name(),
          null,
          null,
          "KEY",
          CreateStatements.quoteColumn(table, table.shardKeyColumn()),
          null);
    }
    return result;
  }

  static List<IndexDefinition> getUniqueKeys(TableDefinition table) {
    return RowIdColumn.getVisibleIndexes(table).stream()
        .filter(index -> index.unique() && index.isEstablished())
        .toList();
  }

  private static @Nullable Integer getPrecision(SqlType type) {
    return switch (type.kind()) {
      case BIT, DECIMAL -> type.length();
      case TINYINT -> 3;
      case SMALLINT -> 5;
      case MEDIUMINT -> 7;
      case INT -> 10;
      case BIGINT -> type.unsigned() ? 20 : 19;
      case FLOAT -> type.hasFixedScale() ? type.length() : 12;
      case DOUBLE -> type.hasFixedScale() ? type.length() : 22;
      default -> null;
    };
  }

  private static String getColumnKey(TableDefinition table, int column) {
    // Without a primary key, MySQL shows the first unique key that has no nullable column as one.
    if (getUniqueKeys(table).stream()
        .filter(index ->
            index.isDeclaredPrimary() || index.columns().equals(getDeclaredColumns(table, index)))
        .limit(1)
        .anyMatch(index ->
            index.getRank(table) == 0 && getDeclaredColumns(table, index).contains(column))) {
      return "PRI";
    }
    if (getUniqueKeys(table).stream()
        .anyMatch(index -> getDeclaredColumns(table, index).equals(List.of(column)))) {
      return "UNI";
    }
    return table.indexes().stream()
            .anyMatch(index ->
                index.isEstablished() && getDeclaredColumns(table, index).getFirst() == column)
        ? "MUL"
        : "";
  }

  /** Returns the columns of an established {@code index}, with the whole column for each prefix. */
  static List<Integer> getDeclaredColumns(TableDefinition table, IndexDefinition index) {
    return index.columns().stream()
        .map(column -> KeyPartColumns.getDeclaredColumn(table, column))
        .toList();
  }

  private static String getExtra(ColumnDefinition column) {
    List<String> attributes = new ArrayList<>();
    if (column.autoIncrement()) {
      attributes.add("auto_increment");
    }
    if (column.defaultKind() == DefaultKind.CURRENT_TIMESTAMP
        || column.defaultKind() == DefaultKind.EXPRESSION) {
      attributes.add("DEFAULT_GENERATED");
    }
    if (column.isGenerated()) {
      attributes.add(column.defaultKind() + " GENERATED");
    }
    if (column.onUpdateCurrentTimestamp()) {
      attributes.add("on update " + CreateStatements.formatCurrentTimestamp(column.type()));
    }
    return String.join(" ", attributes);
  }
}
