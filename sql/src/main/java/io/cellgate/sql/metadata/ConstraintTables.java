package io.cellgate.sql.metadata;

import static io.cellgate.sql.metadata.SchemaTables.CATALOG_NAME;

import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.schema.CheckConstraint;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.ForeignKey;
import io.cellgate.sql.schema.ForeignKeyLink;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.TableDefinition;
import java.util.List;

/** The information_schema tables that describe keys, foreign keys and CHECK constraints. */
final class ConstraintTables {
  private ConstraintTables() {}

  static MetadataTable describeConstraints(List<TableDefinition> tables) {
    MetadataTable result =
        new MetadataTable(
            "CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME TABLE_SCHEMA TABLE_NAME CONSTRAINT_TYPE ENFORCED");
    for (TableDefinition table : tables) {
      for (IndexDefinition index : SchemaTables.getUniqueKeys(table)) {
        addConstraint(
            result,
            table,
            index.name(),
            index.isDeclaredPrimary() ? "PRIMARY KEY" : "UNIQUE",
            true);
      }
      for (ForeignKey key : table.constraints().foreignKeys()) {
        addConstraint(result, table, key.name(), "FOREIGN KEY", true);
      }
      for (CheckConstraint check : table.constraints().checks()) {
        addConstraint(result, table, check.name(), "CHECK", check.enforced());
      }
    }
    return result;
  }

  static MetadataTable describeConstraintColumns(List<TableDefinition> tables) {
    MetadataTable result =
        new MetadataTable(
            """
            CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME TABLE_CATALOG TABLE_SCHEMA TABLE_NAME
            COLUMN_NAME #ORDINAL_POSITION #POSITION_IN_UNIQUE_CONSTRAINT REFERENCED_TABLE_SCHEMA
            REFERENCED_TABLE_NAME REFERENCED_COLUMN_NAME
            """);
    for (TableDefinition table : tables) {
      for (IndexDefinition index : SchemaTables.getUniqueKeys(table)) {
        List<Integer> columns = SchemaTables.getDeclaredColumns(table, index);
        for (int part = 0; part < columns.size(); part++) {
          ColumnDefinition column = table.columns().get(columns.get(part));
          if (column.isHidden()) {
            continue;
          }
          result.addRow(
              CATALOG_NAME,
              table.database(),
              index.name(),
              CATALOG_NAME,
              table.database(),
              table.name(),
              column.name(),
              part + 1,
              null,
              null,
              null,
              null);
        }
      }
      for (ForeignKey key : table.constraints().foreignKeys()) {
        for (int part = 0; part < key.columns().size(); part++) {
          result.addRow(
              CATALOG_NAME,
              table.database(),
              key.name(),
              CATALOG_NAME,
              table.database(),
              table.name(),
              key.columns().get(part),
              part + 1,
              part + 1,
              key.parentDatabase(),
              key.parentTable(),
              key.parentColumns().get(part));
        }
      }
    }
    return result;
  }

  static MetadataTable describeChecks(List<TableDefinition> tables) {
    MetadataTable result =
        new MetadataTable("CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME CHECK_CLAUSE");
    for (TableDefinition table : tables) {
      for (CheckConstraint check : table.constraints().checks()) {
        result.addRow(
            CATALOG_NAME,
            table.database(),
            check.name(),
            CreateStatements.formatExpression(check.condition()));
      }
    }
    return result;
  }

  static MetadataTable describeForeignKeys(Catalog catalog) {
    MetadataTable result =
        new MetadataTable(
            """
            CONSTRAINT_CATALOG CONSTRAINT_SCHEMA CONSTRAINT_NAME UNIQUE_CONSTRAINT_CATALOG
            UNIQUE_CONSTRAINT_SCHEMA UNIQUE_CONSTRAINT_NAME MATCH_OPTION UPDATE_RULE DELETE_RULE
            TABLE_NAME REFERENCED_TABLE_NAME
            """);
    for (TableDefinition table : InformationSchema.getAllTables(catalog)) {
      for (ForeignKey key : table.constraints().foreignKeys()) {
        TableDefinition parent =
            catalog.withoutTemporaryTables().findTable(key.parentDatabase(), key.parentTable());
        IndexDefinition index = parent == null ? null : ForeignKeyLink.findParentIndex(key, parent);
        result.addRow(
            CATALOG_NAME,
            table.database(),
            key.name(),
            CATALOG_NAME,
            key.parentDatabase(),
            index == null ? null : index.name(),
            "NONE",
            key.onUpdate().toSql(),
            key.onDelete().toSql(),
            table.name(),
            key.parentTable());
      }
    }
    return result;
  }

  private static void addConstraint(
      MetadataTable result, TableDefinition table, String name, String type, boolean isEnforced) {
    result.addRow(
        CATALOG_NAME,
        table.database(),
        name,
        table.database(),
        table.name(),
        type,
        isEnforced ? "YES" : "NO");
  }
}
