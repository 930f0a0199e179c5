package io.cellgate.sql.catalog;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.ColumnDefinition;
import io.cellgate.sql.schema.DefaultKind;
import io.cellgate.sql.schema.ForeignKey;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.SqlType;
import io.cellgate.sql.type.TypeFamily;
import io.cellgate.sql.type.TypeKind;

/** The conditions that MySQL puts on the columns and indexes of one foreign key. */
final class ForeignKeyRules {
  private ForeignKeyRules() {}

  static void checkChild(ForeignKey key, TableDefinition child) {
    Names.checkLength(key.name());
    for (String name : key.columns()) {
      ColumnDefinition column = child.columns().get(child.findColumn(name));
      if (!column.nullable()
          && (key.onDelete() == ForeignKey.Action.SET_NULL
              || key.onUpdate() == ForeignKey.Action.SET_NULL)) {
        throw SqlError.FOREIGN_KEY_COLUMN_NOT_NULL.toException(
            "Column '%s' cannot be NOT NULL: needed in a foreign key constraint '%s' SET NULL"
                .formatted(name, key.name()));
      }
      if (column.defaultKind() == DefaultKind.VIRTUAL) {
        throw createVirtualColumnError(key, name);
      }
      if (column.isGenerated() && key.assignsColumns()) {
        throw SqlError.FOREIGN_KEY_ASSIGNS_GENERATED.toException(
            "Cannot define foreign key with %s clause on a generated column."
                .formatted(
                    key.onUpdate().changesChildren()
                        ? "ON UPDATE " + key.onUpdate().toSql()
                        : "ON DELETE SET NULL"));
      }
      // No index would find such a row again for the DELETE whose action has moved it.
      if (key.assignsColumns()
          && child.getDeclaredPrimaryKey().isHidden()
          && child.findColumn(name) == child.shardKeyColumn()) {
        throw SqlError.unsupported(
            "a referential action that assigns the shard key '%s' of a table without a primary key; add a primary key"
                .formatted(name));
      }
      if (column.autoIncrement() && key.assignsColumns()) {
        throw SqlError.unsupported(
            "ON UPDATE CASCADE for the AUTO_INCREMENT column '" + name + "'");
      }
    }
  }

  static void checkParentColumns(ForeignKey key, TableDefinition child, TableDefinition parent) {
    for (int part = 0; part < key.columns().size(); part++) {
      int parentIndex = parent.findColumn(key.parentColumns().get(part));
      if (parentIndex < RowIdColumn.getFirstVisibleColumn(parent)) {
        throw SqlError.UNKNOWN_REFERENCED_COLUMN.toException(
            "Failed to add the foreign key constraint. Missing column '%s' for constraint '%s' in the referenced table '%s'"
                .formatted(key.parentColumns().get(part), key.name(), parent.name()));
      }
      ColumnDefinition referenced = parent.columns().get(parentIndex);
      if (referenced.defaultKind() == DefaultKind.VIRTUAL) {
        throw createVirtualColumnError(key, referenced.name());
      }
      checkTypes(key, child.columns().get(child.findColumn(key.columns().get(part))), referenced);
    }
  }

  /** Equal values of both columns must have equal keys and shard hashes. */
  private static void checkTypes(
      ForeignKey key, ColumnDefinition column, ColumnDefinition referenced) {
    SqlType type = column.type();
    SqlType other = referenced.type();
    boolean isString = type.getFamily().isStringOrBytes() && type.kind() != TypeKind.ENUM;
    boolean isCompatible =
        isString
            ? type.getFamily() == other.getFamily()
                && other.kind() != TypeKind.ENUM
                && type.collation() == other.collation()
            : type.kind() == other.kind()
                && (type.getFamily() != TypeFamily.INTEGER || type.unsigned() == other.unsigned());
    if (!isCompatible) {
      throw SqlError.FOREIGN_KEY_TYPE_MISMATCH.toException(
          "Referencing column '%s' and referenced column '%s' in foreign key constraint '%s' are incompatible."
              .formatted(column.name(), referenced.name(), key.name()));
    }
    if (!isString && type.getFamily() != TypeFamily.INTEGER && !type.equals(other)) {
      throw SqlError.unsupported(
          "foreign key '%s' from %s to %s; give both columns one type"
              .formatted(key.name(), type.toSql(), other.toSql()));
    }
  }

  private static DatabaseException createVirtualColumnError(ForeignKey key, String columnName) {
    return SqlError.FOREIGN_KEY_ON_VIRTUAL_COLUMN.toException(
        "Foreign key '%s' uses virtual column '%s' which is not supported."
            .formatted(key.name(), columnName));
  }
}
