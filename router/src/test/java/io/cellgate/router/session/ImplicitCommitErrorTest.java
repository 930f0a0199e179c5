package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** No error after an implicit commit may make an application run the transaction again. */
class ImplicitCommitErrorTest extends SessionFixture {
  private static final String CREATE_TABLE = "CREATE TABLE other (id INT PRIMARY KEY)";

  @ParameterizedTest
  @EnumSource(names = {"LOCK_WAIT_TIMEOUT", "SCHEMA_CHANGED", "INTERRUPTED", "NO_PRIMARY"})
  void transientErrorReportsTheCommit(ClusterError error) throws SQLException {
    execute(connection, "BEGIN", INCREMENT);
    cluster.catalogFailure = error;
    assertFails(connection, CREATE_TABLE, 9007);
    assertFails(connection, CREATE_TABLE, error.getCode());
    cluster.catalogFailure = null;
    execute(connection, "ROLLBACK");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void failedAnalysisReportsTheCommit() throws SQLException {
    execute(connection, "BEGIN", INCREMENT);
    cluster.catalogFailure = ClusterError.NO_PRIMARY;
    assertFails(connection, "ANALYZE TABLE stock", 9007);
  }

  @Test
  void rollbackAfterAnalysisIsNotReportedAsCommit() throws SQLException {
    execute(connection, "SET autocommit = 0", INCREMENT, "ANALYZE TABLE stock");
    cluster.failures.add(ClusterError.NO_PRIMARY);
    assertFails(connection, INCREMENT, 1213);
  }

  @Test
  void permanentErrorAndUnknownOutcomeKeepTheirCodes() throws SQLException {
    execute(connection, "BEGIN", INCREMENT);
    assertFails(connection, "CREATE TABLE stock (id INT PRIMARY KEY)", 1050);
    execute(connection, "BEGIN", INCREMENT);
    cluster.catalogFailure = ClusterError.OUTCOME_UNKNOWN;
    assertFails(connection, CREATE_TABLE, 9004);
  }

  @ParameterizedTest
  @CsvSource({
    "BEGIN, LOCK_WAIT_TIMEOUT",
    "BEGIN, NO_PRIMARY",
    "SET autocommit = 0, LOCK_WAIT_TIMEOUT",
    "SET autocommit = 0, NO_PRIMARY"
  })
  void failedCopyOfRowsReportsTheCommit(String begin, ClusterError error) throws SQLException {
    execute(connection, begin, INCREMENT);
    cluster.declaredStatementFailure = error;

    assertFails(connection, "CREATE TABLE other (id INT PRIMARY KEY) SELECT id FROM stock", 9007);

    cluster.declaredStatementFailure = null;
    execute(connection, INCREMENT, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("62");
  }

  @Test
  void failedCopyOfRowsLeavesNoTransactionOpen() throws SQLException {
    execute(connection, "SET autocommit = 0");

    assertFails(
        connection, "CREATE TABLE other (id INT PRIMARY KEY) SELECT 1 AS id FROM stock", 1062);

    assertThat(cluster.openSessionCount).hasValue(0);
  }
}
