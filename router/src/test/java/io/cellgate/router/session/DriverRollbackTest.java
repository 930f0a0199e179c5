package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.assertRolledBack;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.cellgate.core.error.ClusterError;
import io.cellgate.router.session.ObservedCluster.Kind;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A driver that discards an error, or continues after one, must not split a transaction. */
class DriverRollbackTest extends SessionFixture {
  @ParameterizedTest
  @ValueSource(strings = {"useServerPrepStmts=true", "useCursorFetch=true"})
  void discardedPrepareErrorKeepsWrites(String options) throws SQLException {
    Connection client = server.connectWithOptions("mysql", options);
    client.setAutoCommit(false);
    execute(client, INCREMENT);

    prepareDuringFault(client, INCREMENT).execute();
    client.commit();

    assertThat(queryRow(connection, TOTAL)).isEqualTo("62");
  }

  @Test
  void discardedPrepareErrorKeepsCutOfReadOnlyTransaction() throws SQLException {
    Connection client = server.connectWithOptions("mysql", "useServerPrepStmts=true");
    client.setReadOnly(true);
    client.setAutoCommit(false);
    assertThat(queryRow(client, TOTAL)).isEqualTo("60");
    execute(connection, INCREMENT);

    assertThat(Sql.readRows(prepareDuringFault(client, TOTAL).executeQuery()))
        .containsExactly("60");
    assertThat(cluster.takeOpenedKinds()).containsExactly(Kind.CUT, Kind.TRANSACTION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SHOW TABLES", "SHOW COLUMNS FROM stock", "USE missing"})
  void refusedMetadataStatementKeepsTransaction(String statement) throws SQLException {
    execute(connection, "BEGIN", INCREMENT);
    cluster.catalogFailure = ClusterError.NO_PRIMARY;
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(() -> execute(connection, statement))
        .returns(9003, SQLException::getErrorCode)
        .returns("HY000", SQLException::getSQLState);
    cluster.catalogFailure = null;
    execute(connection, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_FRESH", "OVERLOADED", "NO_PRIMARY"})
  void batchEndsAtRefusalOfItsFirstStatement(ClusterError refusal) throws SQLException {
    connection.setAutoCommit(false);
    cluster.failures.add(refusal);
    assertBatchIsRolledBack(connection, 4, 5, 6);

    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
    assertThat(server.getCounter("sql_errors_total{code=\"" + refusal.getCode() + "\"}")).isOne();
  }

  /** Connector/J throws the last error of a batch that it has continued. */
  @Test
  void duplicateKeyLaterInBatchDoesNotHideRollback() throws SQLException {
    connection.setAutoCommit(false);
    execute(connection, INCREMENT);
    cluster.failures.add(ClusterError.NO_PRIMARY);
    assertBatchIsRolledBack(connection, 4, 5, 1);
  }

  @ParameterizedTest
  @CsvSource({
    "mysql, '', NO_PRIMARY",
    "mysql, useServerPrepStmts=true, OVERLOADED",
    "mariadb, '', NO_PRIMARY",
    "mariadb, '', CONFLICT",
    "mariadb, useServerPrepStmts=true, NOT_FRESH"
  })
  void restOfBatchDoesNotRunUnderAutocommit(String driver, String options, ClusterError error)
      throws SQLException {
    Connection client = server.connectWithOptions(driver, options);
    execute(client, "START TRANSACTION", INCREMENT);
    cluster.failures.add(error);
    assertBatchIsRolledBack(client, 4, 5, 6);
    execute(client, "ROLLBACK");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");

    executeBatch(client, 4, 5, 6);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("63");
  }

  @Test
  void pipelinedBatchDoesNotContinueAfterLostTransaction() throws SQLException {
    Connection client = server.connectWithOptions("mariadb", "");
    execute(client, "START TRANSACTION", INCREMENT);
    cluster.failures.add(ClusterError.INTERNAL);
    assertFails(() -> executeBatch(client, 4, 5, 6), 1105);
    execute(client, "START TRANSACTION", INCREMENT, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void refusedCommitEndsTransaction(String driver) throws SQLException {
    Connection client = server.connectWithOptions(driver, "");
    execute(client, "BEGIN", INCREMENT);
    cluster.commitFailures.add(ClusterError.NO_PRIMARY);
    assertRolledBack(client, "COMMIT", 9003);
    execute(client, INCREMENT);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void refusalBeforeImplicitBeginIsConflict() throws SQLException {
    connection.setAutoCommit(false);
    cluster.catalogFailure = ClusterError.NO_PRIMARY;
    assertRolledBack(connection, "INSERT INTO missing VALUES (1)", 9003);
  }

  @Test
  void refusalOutsideReadWriteTransactionKeepsItsCode() throws SQLException {
    cluster.failures.add(ClusterError.NO_PRIMARY);
    assertFails(connection, INCREMENT, 9003);
    execute(connection, "START TRANSACTION READ ONLY");
    cluster.failures.add(ClusterError.NOT_FRESH);
    assertFails(connection, TOTAL, 9001);
  }

  /** Returns the client-side statement to which Connector/J falls back without an exception. */
  private PreparedStatement prepareDuringFault(Connection client, String text) throws SQLException {
    cluster.catalogFailure = ClusterError.NOT_FRESH;
    PreparedStatement statement = client.prepareStatement(text);
    cluster.catalogFailure = null;
    assertThat(statement.getClass().getSimpleName()).isEqualTo("ClientPreparedStatement");
    return statement;
  }

  private static void assertBatchIsRolledBack(Connection client, int... ids) {
    assertThatExceptionOfType(BatchUpdateException.class)
        .isThrownBy(() -> executeBatch(client, ids))
        .returns("40001", SQLException::getSQLState);
  }

  private static void executeBatch(Connection client, int... ids) throws SQLException {
    try (PreparedStatement insert = client.prepareStatement("INSERT INTO stock VALUES (?, 1)")) {
      for (int id : ids) {
        insert.setInt(1, id);
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }
}
