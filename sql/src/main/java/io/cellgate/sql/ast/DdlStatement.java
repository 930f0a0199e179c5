package io.cellgate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that changes the catalog. CREATE INDEX and DROP INDEX arrive as ALTER TABLE. */
public sealed interface DdlStatement extends Statement {
  record CreateDatabase(String name, boolean ifNotExists, Options options)
      implements DdlStatement {}

  /** {@code name} is null for the current database. */
  record AlterDatabase(@Nullable String name, Options options) implements DdlStatement {}

  record DropDatabase(String name, boolean ifExists) implements DdlStatement {}

  /** {@code keys} includes those declared on a column. {@code shardColumn} is PARTITION BY's. */
  record CreateTable(
      TableName table,
      boolean ifNotExists,
      List<ColumnSpec> columns,
      List<KeySpec> keys,
      Options options,
      @Nullable String shardColumn)
      implements DdlStatement {}

  record CreateTableLike(TableName table, boolean ifNotExists, TableName source)
      implements DdlStatement {}

  record DropTables(List<TableName> tables, boolean ifExists) implements DdlStatement {}

  record TruncateTable(TableName table) implements DdlStatement {}

  /** The renames apply in order, and atomically. */
  record RenameTables(List<Rename> renames) implements DdlStatement {}

  /** {@code alterations} omits clauses without effect, such as DISABLE KEYS. */
  record AlterTable(TableName table, boolean ifExists, List<Alteration> alterations)
      implements DdlStatement {}

  record CreateUser(String user, boolean ifNotExists, byte[] password) implements DdlStatement {}

  /** {@code user} is null for the connection's own account. */
  record AlterUser(@Nullable String user, boolean ifExists, byte[] password)
      implements DdlStatement {}

  record DropUsers(List<String> users, boolean ifExists) implements DdlStatement {}

  /** Raises the account to at least {@code level}. */
  record Grant(String user, AccessLevel level) implements DdlStatement {}

  /** Lowers the account to at most {@code remainingLevel}. */
  record Revoke(String user, AccessLevel remainingLevel) implements DdlStatement {}

  /** FLUSH PRIVILEGES, which only reloads the catalog. */
  record FlushPrivileges() implements DdlStatement {}

  record Rename(TableName source, TableName target) {}

  /** {@code nullable} is null if the definition says neither NULL nor NOT NULL. */
  record ColumnSpec(
      String name,
      TypeName type,
      @Nullable Boolean nullable,
      @Nullable Expression defaultValue,
      @Nullable List<Expression> onUpdateArguments,
      boolean autoIncrement,
      String comment) {}

  record KeySpec(KeyKind kind, @Nullable String name, List<String> columns) {}

  enum KeyKind {
    PRIMARY,
    UNIQUE,
    NON_UNIQUE
  }

  /** The database and table options that have an effect. Each is null if it is not given. */
  record Options(
      @Nullable String characterSet,
      @Nullable String collation,
      @Nullable Long autoIncrement,
      @Nullable String comment) {}

  /** One clause of ALTER TABLE. */
  sealed interface Alteration {}

  /** {@code afterColumn} is the column named by AFTER. */
  record AddColumn(ColumnSpec column, boolean ifNotExists, @Nullable String afterColumn)
      implements Alteration {}

  /** MODIFY or CHANGE COLUMN. */
  record ChangeColumn(String name, ColumnSpec column) implements Alteration {}

  record RenameColumn(String name, String newName) implements Alteration {}

  /** SET DEFAULT, or DROP DEFAULT if {@code defaultValue} is null. */
  record SetColumnDefault(String name, @Nullable Expression defaultValue) implements Alteration {}

  record AddKey(KeySpec key, boolean ifNotExists) implements Alteration {}

  /** {@code isConstraint} is for DROP CONSTRAINT, which names only a unique key. */
  record DropKey(String name, boolean ifExists, boolean isConstraint) implements Alteration {}

  record RenameTo(TableName target) implements Alteration {}

  record SetOptions(Options options) implements Alteration {}
}
