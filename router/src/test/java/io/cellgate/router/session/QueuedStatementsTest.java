package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.mysql.cj.jdbc.JdbcConnection;
import io.cellgate.core.error.ClusterError;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Any client can have queued statements before it reads the error that ended their transaction. */
class QueuedStatementsTest extends SessionFixture {
  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void scriptLosesOnlyTheWholeFailedTransaction(String driver) throws SQLException {
    connection = server.connectWithOptions(driver, "");
    causeConflict();
    assertFails(connection, INCREMENT, 1213);
    assertFails(connection, "INSERT INTO stock VALUES (4, 40)", 1213);
    assertFails(connection, "DELETE FROM stock", 1213);
    assertFails(connection, "COMMIT", 1213);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");

    execute(connection, INCREMENT, "BEGIN", INCREMENT, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("62");
  }

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void retryFromBeginNeedsNoRollback(String driver) throws SQLException {
    connection = server.connectWithOptions(driver, "");
    causeConflict();
    assertFails(connection, INCREMENT, 1213);
    execute(connection, "BEGIN", INCREMENT, "COMMIT", INCREMENT);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("62");
  }

  @Test
  void prepareOfWriteIsRefusedUntilRollback() throws SQLException {
    connectWithServerPrepare();
    causeConflict();
    assertFails(() -> connection.prepareStatement(INCREMENT).close(), 1213);
    assertFails(() -> connection.prepareStatement(TOTAL).close(), 1213);
    connection.prepareStatement("SELECT 1").close();
    assertFails(connection, INCREMENT, 1213);
    execute(connection, "ROLLBACK");
    connection.prepareStatement(INCREMENT).close();
  }

  @Test
  void statementsThatEndNoTransactionKeepRefusal() throws SQLException {
    causeConflict();
    assertFails(connection, "RELEASE SAVEPOINT nested", 1305);
    execute(
        connection,
        "SAVEPOINT second",
        "SHOW WARNINGS",
        "SET autocommit = 1",
        "UNLOCK TABLES",
        "SELECT 1",
        "SELECT 1 FROM DUAL",
        "SELECT @@transaction_isolation",
        "SHOW VARIABLES",
        "SHOW TABLES",
        "SELECT table_name FROM information_schema.tables");
    assertFails(connection, TOTAL, 1213);
    assertFails(connection, TOTAL + " FOR UPDATE", 1213);
    assertFails(connection, INCREMENT, 1213);
    execute(connection, "ROLLBACK TO SAVEPOINT nested");
    assertFails(connection, INCREMENT, 1213);
    assertFails(connection, "COMMIT", 1213);
  }

  @Test
  void laterMultiStatementPacketIsRefused() throws SQLException {
    connection = server.connectWithOptions("mysql", "allowMultiQueries=true");
    causeConflict();
    assertFails(connection, INCREMENT + "; COMMIT", 1213);
    execute(connection, "BEGIN; " + INCREMENT + "; COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void failedSnapshotStartCommitsNoWrite() throws SQLException {
    var expected = queryRow(connection, TOTAL);
    tryExecute("START TRANSACTION WITH CONSISTENT SNAPSHOT, READ WRITE");
    tryExecute(INCREMENT);
    execute(connection, "ROLLBACK");
    assertThat(queryRow(connection, TOTAL)).isEqualTo(expected);
  }

  @Test
  void readThenWriteAroundRollbackCommitsNothing() throws SQLException {
    causeConflict();
    boolean hasRead = tryExecute(TOTAL);
    execute(connection, "ROLLBACK");
    if (hasRead) {
      tryExecute(INCREMENT);
    }
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
  }

  @Test
  void failedAccountCheckOfSnapshotRefusesQueuedStatements() throws SQLException {
    execute(connection, "CREATE USER ann IDENTIFIED BY 'secret'", "GRANT ALL ON *.* TO ann");
    connection = server.connectAs("ann", "secret");
    cluster.catalogFailure = ClusterError.NO_PRIMARY;
    cluster.missedNanos.addAndGet(Duration.ofMinutes(1).toNanos());
    assertFails(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT", 9003);
    cluster.catalogFailure = null;
    assertFails(connection, INCREMENT, 1213);
    assertFails(connection, TOTAL, 1213);
    execute(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
  }

  @Test
  void snapshotThatFailsAfterItsCommitReportsNoRollback() throws SQLException {
    execute(connection, "BEGIN", INCREMENT);
    cluster.longSnapshotFailure = ClusterError.OVERLOADED;
    assertFails(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT", 9007);
    assertFails(connection, TOTAL, 9007);
    assertFails(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT", 9007);
    assertFails(connection, INCREMENT, 9007);
    execute(connection, "SET autocommit = 0");
    assertFails(connection, INCREMENT, 9007);
    assertFails(connection, "COMMIT", 9007);
    execute(connection, "ROLLBACK");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void savepointThenWriteAroundRollbackCommitsNothing() throws SQLException {
    causeConflict();
    boolean hasSavepoint = tryExecute("SAVEPOINT typeorm_1");
    execute(connection, "ROLLBACK");
    if (hasSavepoint) {
      tryExecute(INCREMENT);
    }
    assertThat(queryRow(server.connect(), TOTAL)).isEqualTo("60");
  }

  /** The second list of statements is a transaction of a pool that never sends BEGIN. */
  @ParameterizedTest
  @ValueSource(strings = {"BEGIN;COMMIT", "SET autocommit = 0;ROLLBACK;SET autocommit = 1"})
  void pendingNestedTransactionIsRefusedUntilNextTransaction(String statements)
      throws SQLException {
    causeConflict();
    execute(connection, "SAVEPOINT typeorm_1", "ROLLBACK", "ROLLBACK");
    assertFails(connection, "COMMIT", 1213);
    assertFails(connection, INCREMENT, 1213);
    execute(connection, statements.split(";", -1));
    execute(connection, INCREMENT);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  /** Without the rollback, the write would have had error 1792. */
  @Test
  void writeOfRolledBackReadOnlyTransactionIsRefused() throws SQLException {
    failReadOnlyTransaction();
    assertFails(connection, INCREMENT, 1213);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
    execute(connection, "COMMIT", INCREMENT);
  }

  /** After KILL QUERY, the driver may have discarded the error, so one statement repeats it. */
  @Test
  void readSucceedsAfterRepeatedErrorOfReadOnlyTransaction() throws SQLException {
    String kill = "KILL QUERY " + queryRow(connection, "SELECT CONNECTION_ID()");
    failReadOnlyTransaction();
    execute(server.connect(), kill);
    assertFails(connection, TOTAL, 1213);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
    assertFails(connection, INCREMENT, 1213);
  }

  @Test
  void failedBeginAfterReadOnlyRollbackRefusesReadAndCommit() throws SQLException {
    failReadOnlyTransaction();
    assertFails(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ WRITE", 1235);
    assertFails(connection, TOTAL, 1213);
    assertFails(connection, "COMMIT", 1213);
  }

  @Test
  void unsupportedStartKeepsOpenTransaction() throws SQLException {
    execute(connection, "BEGIN", INCREMENT);
    assertFails(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT, READ WRITE", 1235);
    execute(connection, INCREMENT, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("62");
  }

  @Test
  void prepareIsRefusedInLostTransaction() throws SQLException {
    connectWithServerPrepare();
    String kill = "KILL QUERY " + queryRow(connection, "SELECT CONNECTION_ID()");
    causeConflict();
    execute(server.connect(), kill);
    assertFails(() -> connection.prepareStatement(INCREMENT).close(), 1213);
    assertFails(connection, "COMMIT", 1213);
  }

  private void connectWithServerPrepare() throws SQLException {
    connection =
        server.connectWithOptions(
            "mysql", "useServerPrepStmts=true&emulateUnsupportedPstmts=false");
  }

  private boolean tryExecute(String sql) {
    try {
      execute(connection, sql);
      return true;
    } catch (SQLException refusal) {
      return false;
    }
  }

  @Test
  void resetEndsRefusal() throws SQLException {
    causeConflict();
    connection.unwrap(JdbcConnection.class).resetServerState();
    execute(connection, INCREMENT);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void refusedChainedCommitKeepsRefusal() throws SQLException {
    causeConflict();
    assertFails(connection, "COMMIT AND CHAIN", 1213);
    assertFails(connection, INCREMENT, 1213);
    assertFails(connection, "COMMIT", 1213);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
  }

  @ParameterizedTest
  @CsvSource({
    "BEGIN, CONFLICT",
    "BEGIN, OUTCOME_UNKNOWN",
    "START TRANSACTION READ ONLY, OUTCOME_UNKNOWN",
    "START TRANSACTION WITH CONSISTENT SNAPSHOT, OUTCOME_UNKNOWN",
    "COMMIT AND CHAIN, CONFLICT",
    "COMMIT AND CHAIN, OUTCOME_UNKNOWN"
  })
  void transactionThatFailedToBeginDoesNotAutocommit(String begin, ClusterError error)
      throws SQLException {
    execute(connection, "BEGIN", INCREMENT);
    cluster.commitFailures.add(error);
    assertFails(connection, begin, error.getCode());
    assertFails(connection, "DELETE FROM stock", error.getCode());
    assertFails(connection, "COMMIT", error.getCode());
    assertThat(queryRow(server.connect(), "SELECT COUNT(*) FROM stock")).isEqualTo("3");
    execute(connection, "ROLLBACK", INCREMENT);
  }

  private void failReadOnlyTransaction() throws SQLException {
    execute(connection, "START TRANSACTION READ ONLY");
    cluster.failures.add(ClusterError.NOT_FRESH);
    assertFails(connection, TOTAL, 9001);
  }

  private void causeConflict() throws SQLException {
    execute(connection, "BEGIN", INCREMENT, "SAVEPOINT nested");
    cluster.failures.add(ClusterError.CONFLICT);
    assertFails(connection, INCREMENT, 1213);
  }
}
