package io.cellgate.router.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.mysql.ColumnDefinition;
import io.cellgate.mysql.FieldType;
import io.cellgate.mysql.ResponseWriter;
import io.cellgate.mysql.ResultColumns;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.ast.Select;
import io.cellgate.sql.ast.ShowStatement;
import io.cellgate.sql.ast.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a dump program exit with an error once it has missed a result or lost its snapshot. Both
 * programs ignore some errors, so every later statement of the connection fails too.
 */
final class DumpErrors {
  private static final byte[] PLACEHOLDER_NAME = "SHOW TABLES failed".getBytes(UTF_8);
  private static final ResultColumns TABLE_COLUMNS =
      new ResultColumns(
          List.of(
              new ColumnDefinition(
                  "",
                  "",
                  "",
                  "Tables",
                  "",
                  ColumnDefinition.TEXT_COLLATION_ID,
                  PLACEHOLDER_NAME.length,
                  FieldType.VAR_STRING,
                  0,
                  0)));

  private @Nullable DatabaseException firstFailure;

  /** Returns whether a dump program takes an error of {@code statement} for an empty database. */
  static boolean listsTables(@Nullable Statement statement) {
    return statement instanceof ShowStatement show
        && show.subject() == ShowStatement.Subject.TABLES
        && !show.full();
  }

  /**
   * Ends a failed SHOW TABLES with a table that does not exist. After an error packet the program
   * may send no further statement, but it asks about this table, and reports that error.
   */
  static void writePlaceholderTable(ResponseWriter responses, boolean hasBegunResultSet) {
    if (!hasBegunResultSet) {
      responses.beginResultSet(TABLE_COLUMNS);
    }
    byte[] row =
        new ByteWriter()
            .writeByte(PLACEHOLDER_NAME.length)
            .writeRaw(PLACEHOLDER_NAME)
            .toByteArray();
    responses.writeUnbudgetedRow(row);
    responses.endResultSet();
  }

  /** Ignores the errors with which the programs probe for features, such as an unknown table. */
  void recordFailure(DatabaseException error, @Nullable Statement statement) {
    boolean isProbe =
        CatalogChecks.isStatementError(error)
            && (!error.hasCode(SqlError.COMMAND_DENIED) || readsOnlyPerformanceSchema(statement))
            && !TransactionErrors.isTransient(error)
            && !listsTables(statement);
    if (firstFailure == null && !isProbe) {
      firstFailure = error;
    }
  }

  /** No dump has its rows, and mysqldump 9 probes it for masking policies. */
  private static boolean readsOnlyPerformanceSchema(@Nullable Statement statement) {
    return statement instanceof Select select
        && select.listTableNames().stream()
            .allMatch(name -> "performance_schema".equalsIgnoreCase(name.database()));
  }

  void checkNoFailure() {
    if (firstFailure != null) {
      throw ClusterError.SNAPSHOT_UNAVAILABLE.toException(
          "The dump is incomplete after an earlier error (%d: %s); start it again"
              .formatted(firstFailure.getCode(), firstFailure.getMessage()));
    }
  }
}
