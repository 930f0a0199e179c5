package io.cellgate.sql.ast;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that reads or changes only the state of connections. */
public sealed interface SessionStatement extends Statement {
  /** BEGIN or START TRANSACTION. {@code readOnly} is null if no access mode is given. */
  record Begin(@Nullable Boolean readOnly, boolean consistentSnapshot)
      implements SessionStatement {}

  /** {@code chain} is true for AND CHAIN, as in {@link Rollback}. */
  record Commit(boolean chain) implements SessionStatement {}

  record Rollback(boolean chain) implements SessionStatement {}

  record Savepoint(String name) implements SessionStatement {}

  record RollbackToSavepoint(String name) implements SessionStatement {}

  record ReleaseSavepoint(String name) implements SessionStatement {}

  record Use(String database) implements SessionStatement {}

  /** KILL [CONNECTION], or KILL QUERY if {@code queryOnly}. */
  record Kill(Expression connectionId, boolean queryOnly) implements SessionStatement {}

  /** LOCK TABLES. {@code write} is true if any table is locked for writing. */
  record LockTables(List<TableName> tables, boolean write) implements SessionStatement {}

  record UnlockTables() implements SessionStatement {}

  /** SET of variables, character sets and transaction characteristics. */
  record SetVariables(List<Setting> settings) implements SessionStatement {}

  /** SHOW VARIABLES. A LIKE pattern arrives as a condition on the column Variable_name. */
  record ShowVariables(boolean global, @Nullable Expression where) implements SessionStatement {}

  /** SHOW STATUS, with {@code where} as in {@link ShowVariables}. */
  record ShowStatus(boolean global, @Nullable Expression where) implements SessionStatement {}

  /** SHOW WARNINGS, or SHOW ERRORS if {@code errorsOnly}; with COUNT(*) if {@code countOnly}. */
  record ShowWarnings(boolean errorsOnly, boolean countOnly, long offset, long limit)
      implements SessionStatement {}

  record ShowProcessList(boolean full) implements SessionStatement {}

  /** SHOW STATEMENT DIGESTS. */
  record ShowDigests(@Nullable Expression where) implements SessionStatement {}

  /** DO, which evaluates {@code expressions} and returns no row. */
  record Do(List<Expression> expressions) implements SessionStatement {}

  record ShowCut() implements SessionStatement {}

  /** SHOW BINARY LOG STATUS, or SHOW BINARY LOGS if {@code listsFiles}. */
  record ShowBinlog(boolean listsFiles) implements SessionStatement {}

  record FlushTables(boolean withReadLock) implements SessionStatement {}

  /** One element of SET. Names are in lower case. */
  sealed interface Setting {}

  /** A bare word as the value, such as ON, arrives as a string. It can be DEFAULT. */
  record SystemVariableSetting(String name, Scope scope, Expression value) implements Setting {}

  record UserVariableSetting(String name, Expression value) implements Setting {}

  /**
   * SET NAMES, or SET CHARACTER SET if {@code usesDatabaseCollation}. DEFAULT arrives as utf8mb4.
   */
  record NamesSetting(
      String characterSet, @Nullable String collation, boolean usesDatabaseCollation)
      implements Setting {}

  /** What the assignment of a system variable applies to. */
  enum Scope {
    /**
     * From {@code SET TRANSACTION} or {@code SET @@name}: the next transaction for one of its
     * characteristics, and the session for any other variable.
     */
    DEFAULT,
    SESSION,
    GLOBAL
  }
}
