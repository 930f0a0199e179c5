package io.cellgate.sql.ast;

import io.cellgate.sql.catalog.TableStatistics;
import io.cellgate.sql.schema.ForeignKey;
import io.cellgate.sql.schema.IndexOptions;
import io.cellgate.sql.type.Collation;
import java.time.Duration;
import java.util.List;
import java.util.Set;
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
      List<Alteration> constraints,
      Options options,
      @Nullable String shardColumn)
      implements TableCreation {}

  record CreateTableLike(TableName table, boolean ifNotExists, TableName source)
      implements TableCreation {}

  /** CREATE TABLE ... SELECT. {@code definition} lacks the columns that only {@code query} has. */
  record CreateTableSelect(CreateTable definition, Statement.Insert.Mode mode, Select query)
      implements TableCreation {
    @Override
    public TableName table() {
      return definition.table();
    }

    @Override
    public boolean ifNotExists() {
      return definition.ifNotExists();
    }
  }

  /** Any form of CREATE TABLE. */
  sealed interface TableCreation extends DdlStatement {
    TableName table();

    boolean ifNotExists();
  }

  /** A {@link TableCreation} or {@link DropTables} with TEMPORARY. */
  record Temporary(DdlStatement statement) implements DdlStatement {}

  /** Creates a table, and moves it to {@code privateDatabase}. Only a router issues this. */
  record CreatePrivateTable(TableCreation creation, String privateDatabase)
      implements DdlStatement {}

  record DropTables(List<TableName> tables, boolean ifExists) implements DdlStatement {}

  /**
   * CREATE [OR REPLACE] VIEW, or ALTER VIEW if {@code mustExist}.
   *
   * @param columnNames empty if the statement lists none
   * @param definer null for the connection's own account
   * @param collation that of the connection, for the literals in the query
   */
  record CreateView(
      TableName view,
      boolean replaces,
      boolean mustExist,
      List<String> columnNames,
      Select query,
      String queryText,
      @Nullable String definer,
      boolean asksForDefinerRights,
      Collation collation)
      implements DdlStatement {
    public CreateView withCollation(Collation newCollation) {
      return new CreateView(
          view,
          replaces,
          mustExist,
          columnNames,
          query,
          queryText,
          definer,
          asksForDefinerRights,
          newCollation);
    }
  }

  record DropViews(List<TableName> views, boolean ifExists) implements DdlStatement {}

  record TruncateTable(TableName table) implements DdlStatement {}

  /** The renames apply in order, and atomically. */
  record RenameTables(List<Rename> renames) implements DdlStatement {}

  /**
   * ALTER TABLE, CREATE INDEX or DROP INDEX.
   *
   * @param alterations omits ALGORITHM and LOCK
   * @param requiresInstant for ALGORITHM = INSTANT, which refuses a change that reads every row
   * @param text what another router parses to complete the statement's schema job
   */
  record AlterTable(
      TableName table,
      boolean ifExists,
      List<Alteration> alterations,
      boolean requiresInstant,
      String text)
      implements DdlStatement {
    public <T extends Alteration> List<T> getClauses(Class<T> kind) {
      return alterations.stream().filter(kind::isInstance).map(kind::cast).toList();
    }
  }

  /** ALTER TABLE ... CANCEL JOB, which ends a schema job of any router. */
  record CancelJob(TableName table, int jobId) implements DdlStatement {}

  record CreateUser(String user, boolean ifNotExists, byte[] password) implements DdlStatement {}

  /** {@code user} is null for the connection's own account. */
  record AlterUser(@Nullable String user, boolean ifExists, byte[] password)
      implements DdlStatement {}

  /** {@code user} is as in {@link AlterUser}. A null {@code value} removes the default. */
  record SetUserDefault(
      @Nullable String user, boolean ifExists, String variable, @Nullable String value)
      implements DdlStatement {}

  record DropUsers(List<String> users, boolean ifExists) implements DdlStatement {}

  /** Raises the account to at least {@code level}, and adds {@code privileges}. */
  record Grant(
      String user, GrantScope scope, AccessLevel level, Set<ReplicationPrivilege> privileges)
      implements DdlStatement {}

  /**
   * Lowers the account to at most {@code remainingLevel}, and removes {@code privileges}. A null
   * {@code scope} means all.
   */
  record Revoke(
      String user,
      @Nullable GrantScope scope,
      AccessLevel remainingLevel,
      Set<ReplicationPrivilege> privileges)
      implements DdlStatement {}

  /** Enables the binlog, or disables it if {@code retention} is null. No SQL text gives this. */
  record SetBinlog(@Nullable Duration retention) implements DdlStatement {}

  /** SET GLOBAL super_read_only, which applies to the whole cluster. */
  record SetReadOnly(boolean isReadOnly) implements DdlStatement {}

  /** FLUSH PRIVILEGES, which only reloads the catalog. */
  record FlushPrivileges() implements DdlStatement {}

  /** Has no effect, except that it commits the open transaction. */
  record UpdateHistogram() implements DdlStatement {}

  /** Changes the locks on {@code tables}, or releases the owner's locks if it is empty. */
  record ChangeTableLocks(long ownerId, List<TableName> tables, Action action)
      implements DdlStatement {
    /** All but the first need the locks, and renew them. */
    public enum Action {
      ACQUIRE,
      RENEW,
      /** The tables are empty, and a release of their locks now empties them again. */
      BEGIN_LOAD,
      COMMIT_LOAD
    }
  }

  /** ANALYZE TABLE. The parser gives no {@code statistics}; the router measures them first. */
  record AnalyzeTables(List<TableName> tables, List<TableStatistics> statistics)
      implements DdlStatement {}

  record Rename(TableName source, TableName target) {}

  /** {@code nullable} is null if the definition says neither NULL nor NOT NULL. */
  record ColumnSpec(
      String name,
      TypeName type,
      @Nullable Boolean nullable,
      @Nullable ColumnDefault defaultValue,
      @Nullable List<Expression> onUpdateArguments,
      boolean autoIncrement,
      String comment,
      @Nullable Generation generation) {}

  /** The AS clause of a generated column. */
  record Generation(String text, boolean stored) {}

  /** {@code expressionText} is null unless {@code value} is in parentheses. */
  record ColumnDefault(Expression value, @Nullable String expressionText) {}

  /**
   * One part of a key.
   *
   * @param text a column name, or an expression
   * @param prefixLength 0 unless only a prefix of the column is indexed
   */
  record KeyPart(String text, int prefixLength, boolean isExpression) {
    public static KeyPart ofColumn(String name) {
      return new KeyPart(name, 0, false);
    }

    public boolean namesColumn(String name) {
      return !isExpression && text.equalsIgnoreCase(name);
    }
  }

  /** {@code requestsHash} is for USING HASH, which InnoDB answers with a note. */
  record KeySpec(
      KeyKind kind,
      @Nullable String name,
      List<KeyPart> parts,
      IndexOptions options,
      boolean requestsHash) {
    public static KeySpec ofColumn(KeyKind kind, String column) {
      return new KeySpec(kind, null, List.of(KeyPart.ofColumn(column)), IndexOptions.NONE, false);
    }

    /** Returns the columns before the first prefix or expression. */
    public List<String> getLeadingColumns() {
      return parts.stream()
          .takeWhile(part -> part.prefixLength == 0 && !part.isExpression)
          .map(KeyPart::text)
          .toList();
    }
  }

  enum KeyKind {
    PRIMARY,
    UNIQUE,
    NON_UNIQUE,
    /** The index of a foreign key, which is created unless another one serves. */
    IMPLICIT
  }

  /** The database and table options that have an effect. Each is null if it is not given. */
  record Options(
      @Nullable String characterSet,
      @Nullable String collation,
      @Nullable Long autoIncrement,
      @Nullable String comment) {}

  /** One clause of ALTER TABLE. */
  sealed interface Alteration {}

  /** AFTER {@code afterColumn}, or FIRST if that is null. */
  record ColumnPosition(@Nullable String afterColumn) {}

  record AddColumn(ColumnSpec column, boolean ifNotExists, @Nullable ColumnPosition position)
      implements Alteration {}

  /** MODIFY or CHANGE COLUMN. */
  record ChangeColumn(String name, ColumnSpec column, @Nullable ColumnPosition position)
      implements Alteration {}

  record DropColumn(String name) implements Alteration {}

  record RenameColumn(String name, String newName) implements Alteration {}

  /** SET DEFAULT, or DROP DEFAULT if {@code defaultValue} is null. */
  record SetColumnDefault(String name, @Nullable ColumnDefault defaultValue)
      implements Alteration {}

  record AddKey(KeySpec key, boolean ifNotExists) implements Alteration {}

  /** {@code column} is the column whose definition has the constraint, if any. */
  record AddCheck(@Nullable String name, String text, boolean enforced, @Nullable String column)
      implements Alteration {}

  record DropCheck(String name) implements Alteration {}

  record SetCheckEnforced(String name, boolean enforced) implements Alteration {}

  record AddForeignKey(
      @Nullable String name,
      List<String> columns,
      TableName parent,
      List<String> parentColumns,
      ForeignKey.Action onDelete,
      ForeignKey.Action onUpdate)
      implements Alteration {}

  record DropForeignKey(String name) implements Alteration {}

  /**
   * {@code isConstraint} is for DROP CONSTRAINT, which names a unique key, a check or a foreign
   * key.
   */
  record DropKey(String name, boolean ifExists, boolean isConstraint) implements Alteration {}

  record RenameKey(String name, String newName) implements Alteration {}

  /** CONVERT TO CHARACTER SET, whose arguments are in a {@link SetOptions} clause. */
  record ConvertColumns() implements Alteration {}

  /** FORCE, which writes every row in the table's present format. */
  record RewriteRows() implements Alteration {}

  /** PARTITION BY, or REMOVE PARTITIONING. {@code column} is null for the default shard key. */
  record SetShardKey(@Nullable String column) implements Alteration {}

  record RenameTo(TableName target) implements Alteration {}

  /** DISABLE KEYS or ENABLE KEYS, which InnoDB answers with a note. */
  record ToggleKeys() implements Alteration {}

  record SetOptions(Options options) implements Alteration {}
}
