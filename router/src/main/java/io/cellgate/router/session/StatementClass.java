package io.cellgate.router.session;

import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.SessionStatement;
import io.cellgate.sql.ast.Statement;
import io.cellgate.sql.expression.SessionValue;
import io.cellgate.sql.metadata.MetadataQueries;
import org.jspecify.annotations.Nullable;

/** The kinds of commands whose errors affect a transaction differently. */
enum StatementClass {
  BEGIN,
  COMMIT_AND_CHAIN,
  /** It commits, so no write of the transaction follows it, and no driver discards its error. */
  COMMIT,
  ROWS,
  /** ROLLBACK TO or RELEASE SAVEPOINT, whose errors frameworks discard. */
  SAVEPOINT_CLEANUP,
  /** Drivers and shells run it on their own, and discard its error. It changes no row. */
  AUXILIARY,
  /** It failed before it was parsed, or in its cursor, so it can be of any class. */
  UNKNOWN,
  OTHER;

  /** {@code statement} is null outside a statement, and in a command such as PREPARE. */
  static StatementClass classifyStatement(
      @Nullable Statement statement, boolean hasRequestedCommit, SessionState state) {
    return switch (statement) {
      case null -> state.connection.isStatementCommand() ? UNKNOWN : AUXILIARY;
      case SessionStatement.Begin _ -> BEGIN;
      case SessionStatement.Commit commit -> commit.chain() ? COMMIT_AND_CHAIN : COMMIT;
      case SessionStatement.SetVariables _ -> hasRequestedCommit ? COMMIT : OTHER;
      case DdlStatement.Temporary _ -> ROWS;
      case SessionStatement.LockTables _,
          SessionStatement.UnlockTables _,
          SessionStatement.FlushTables _,
          DdlStatement _ ->
          COMMIT;
      case SessionStatement.RollbackToSavepoint _, SessionStatement.ReleaseSavepoint _ ->
          SAVEPOINT_CLEANUP;
      case SessionStatement.ShowWarnings _,
          SessionStatement.ShowVariables _,
          SessionStatement.ShowStatus _,
          SessionStatement.ShowProcessList _,
          SessionStatement.ShowDigests _,
          SessionStatement.ShowCut _,
          SessionStatement.ShowBinlog _,
          SessionStatement.Use _ ->
          AUXILIARY;
      case SessionStatement _ -> OTHER;
      case Select select when !LockCalls.findExpressions(select).isEmpty() -> OTHER;
      default ->
          MetadataQueries.isMetadataQuery(
                      statement, (String) state.getSessionValue(SessionValue.DATABASE))
                  || !CatalogChecks.dependsOnCatalog(statement)
              ? AUXILIARY
              : ROWS;
    };
  }

  boolean opensTransaction() {
    return this == BEGIN || this == COMMIT_AND_CHAIN;
  }
}
