package io.cellgate.router.session;

import static io.cellgate.core.shard.IsolationLevel.READ_COMMITTED;
import static io.cellgate.core.shard.IsolationLevel.REPEATABLE_READ;
import static io.cellgate.core.shard.IsolationLevel.SERIALIZABLE;
import static io.cellgate.router.session.ObservedCluster.Kind.CUT;
import static io.cellgate.router.session.ObservedCluster.Kind.LONG_SNAPSHOT;
import static io.cellgate.router.session.ObservedCluster.Kind.TRANSACTION;
import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionTest extends SessionFixture {
  @Test
  void autocommitReadsFollowReadMode() throws SQLException {
    execute(connection, TOTAL, TOTAL, "SET read_mode = 'primary'", TOTAL);
    execute(connection, "SET read_mode = DEFAULT", TOTAL + " FOR UPDATE", TOTAL);
    assertThat(cluster.takeOpenedKinds()).containsExactly(CUT, CUT, TRANSACTION, TRANSACTION, CUT);
  }

  @Test
  void replicaTransactionKeepsOneCutAndRefusesWrites() throws SQLException {
    execute(connection, "START TRANSACTION READ ONLY", TOTAL);
    execute(server.connect(), INCREMENT);
    assertFails(connection, INCREMENT, 1792);
    assertFails(connection, TOTAL + " FOR UPDATE", 1792);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
    execute(connection, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
    assertThat(cluster.takeOpenedKinds()).containsExactly(CUT, TRANSACTION, CUT);
  }

  @Test
  void failedStatementDoesNotMoveReplicaTransactionToAnotherCut() throws SQLException {
    execute(connection, "START TRANSACTION READ ONLY", TOTAL);
    execute(server.connect(), INCREMENT);
    cluster.failures.add(ClusterError.INTERNAL);
    assertFails(connection, TOTAL, 1105);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
  }

  @Test
  void jdbcReadOnlyFlagSelectsReplicas() throws SQLException {
    connection.setAutoCommit(false);
    for (boolean isReadOnly : List.of(true, false)) {
      connection.setReadOnly(isReadOnly);
      execute(connection, TOTAL, TOTAL);
      connection.commit();
    }
    assertThat(cluster.takeOpenedKinds()).containsExactly(CUT, TRANSACTION);
  }

  @Test
  void explainNamesReplicasOfCurrentTransaction() throws SQLException {
    assertThat(queryRow(connection, "EXPLAIN " + TOTAL)).contains("shard-0-replica");
    execute(connection, "BEGIN");
    assertThat(queryRow(connection, "EXPLAIN " + TOTAL)).contains("shard-0-primary");
  }

  @Test
  void setTransactionAppliesToNextTransactionOnly() throws SQLException {
    execute(connection, "SET TRANSACTION READ ONLY", "BEGIN", TOTAL);
    assertFails(connection, "SET TRANSACTION READ WRITE", 1568);
    // As in MySQL, the implicit commit of BEGIN passes the access mode on.
    execute(connection, "BEGIN", TOTAL, "COMMIT", "BEGIN", TOTAL);
    assertThat(cluster.takeOpenedKinds()).containsExactly(CUT, CUT, TRANSACTION);
  }

  @Test
  void readOnlyTransactionThatStartsWithSharedLockRunsOnPrimaries() throws SQLException {
    cluster.takeOpenedKinds();
    execute(connection, "START TRANSACTION READ ONLY", TOTAL + " FOR SHARE", TOTAL);
    assertFails(connection, TOTAL + " FOR UPDATE", 1792);
    assertFails(connection, INCREMENT, 1792);
    assertThat(cluster.takeOpenedKinds()).containsExactly(TRANSACTION);
    execute(connection, "START TRANSACTION READ ONLY", TOTAL);
    assertFails(connection, TOTAL + " FOR SHARE", 1235);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
  }

  @Test
  void variableWithoutScopeAppliesToNextTransactionOnly() throws SQLException {
    execute(connection, "SET @@transaction_read_only = 1", "BEGIN");
    assertFails(connection, INCREMENT, 1792);
    execute(connection, "COMMIT", INCREMENT);
  }

  @Test
  void statementThatFailsBeforeItReadsKeepsTheAccessMode() throws SQLException {
    execute(connection, "SET TRANSACTION READ ONLY");
    assertFails(connection, "SELECT * FROM missing", 1146);
    assertFails(connection, "DELETE FROM stock", 1792);
    assertFails(connection, "DELETE FROM stock", 1792);
    execute(connection, TOTAL, INCREMENT);
  }

  @Test
  void isolationLevelReachesCluster() throws SQLException {
    cluster.isolationLevels.clear();
    execute(connection, "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "BEGIN");
    execute(connection, "SET SESSION TRANSACTION ISOLATION LEVEL READ UNCOMMITTED", INCREMENT);
    execute(connection, "COMMIT", INCREMENT, "SET @@transaction_isolation = 'REPEATABLE-READ'");
    execute(connection, INCREMENT, INCREMENT);
    assertThat(cluster.isolationLevels)
        .containsExactly(SERIALIZABLE, READ_COMMITTED, REPEATABLE_READ, READ_COMMITTED);
  }

  @Test
  void longSnapshotIsTakenAtItsStart() throws SQLException {
    execute(connection, "START TRANSACTION /*!40100 WITH CONSISTENT SNAPSHOT */");
    execute(server.connect(), INCREMENT);
    execute(connection, "UNLOCK TABLES", "SAVEPOINT sp", TOTAL, "ROLLBACK TO SAVEPOINT sp");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
    assertFails(connection, INCREMENT, 1792);
    assertThat(cluster.takeOpenedKinds()).containsExactly(TRANSACTION, LONG_SNAPSHOT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX added ON stock (quantity, id)",
        "DROP INDEX by_quantity ON stock",
        "ALTER TABLE stock ADD note INT",
        "RENAME TABLE stock TO renamed",
        "TRUNCATE stock",
        "DROP TABLE stock"
      })
  void longSnapshotKeepsTheDefinitionsAndRowsOfItsCut(String change) throws SQLException {
    execute(connection, "CREATE INDEX by_quantity ON stock (quantity)");
    String definition = queryRow(connection, "SHOW CREATE TABLE stock");
    String query = "SELECT * FROM stock FORCE INDEX (by_quantity) WHERE quantity > 0 ORDER BY id";
    List<String> expected = queryRows(connection, query);
    execute(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
    execute(server.connect(), INCREMENT, change, "CREATE TABLE later (id INT PRIMARY KEY)");

    assertThat(queryRow(connection, "SHOW CREATE TABLE stock")).isEqualTo(definition);
    assertThat(queryRows(connection, query)).isEqualTo(expected);
    assertFails(connection, "SELECT * FROM later", 1146);
    execute(connection, "COMMIT", "SELECT * FROM later");
  }

  @Test
  void writesAreVisibleToOthersOnlyAfterCommit() throws SQLException {
    Connection other = server.connect();
    execute(connection, "BEGIN", INCREMENT, "ROLLBACK", "BEGIN", INCREMENT);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
    assertThat(queryRow(other, TOTAL)).isEqualTo("60");
    execute(connection, "COMMIT");
    assertThat(queryRow(other, TOTAL)).isEqualTo("61");
  }

  @Test
  void beginDdlAndAutocommitCommitImplicitly() throws SQLException {
    execute(connection, "BEGIN", INCREMENT, "BEGIN", "ROLLBACK");
    execute(connection, "BEGIN", INCREMENT, "CREATE TABLE t (id INT PRIMARY KEY)", "ROLLBACK");
    execute(connection, "SET autocommit = 0", INCREMENT, "SET autocommit = 1", "ROLLBACK");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("63");
  }

  @ParameterizedTest
  @CsvSource({
    "SET autocommit = 0, 'SET autocommit = 1, autocommit = 0', 61",
    "BEGIN, 'SET autocommit = 0, autocommit = 1', 61",
    "BEGIN, 'SET autocommit = 1, autocommit = 0', 60",
    "SET autocommit = 0, 'SET autocommit = 0, autocommit = 0', 60"
  })
  void eachAssignmentThatEnablesAutocommitCommits(String begin, String set, String expectedTotal)
      throws SQLException {
    execute(connection, begin, INCREMENT, set, "ROLLBACK");
    assertThat(queryRow(connection, TOTAL)).isEqualTo(expectedTotal);
  }

  @Test
  void failedStatementUndoesOnlyItself() throws SQLException {
    String insert = "INSERT INTO stock VALUES (4, 100), (5, 100), (6, 100), (7, 100), (1, 100)";
    assertFails(connection, insert, 1062);
    execute(connection, "BEGIN");
    assertFails(connection, insert, 1062);
    execute(connection, INCREMENT);
    assertFails(connection, insert, 1062);
    execute(connection, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void savepointsUndoLaterWrites() throws SQLException {
    execute(connection, "BEGIN", "SAVEPOINT start", INCREMENT, "SAVEPOINT a", INCREMENT);
    execute(connection, "SAVEPOINT b", INCREMENT, "ROLLBACK TO A");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
    assertFails(connection, "ROLLBACK TO b", 1305);
    execute(connection, "RELEASE SAVEPOINT a", "ROLLBACK TO start", "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
    assertFails(connection, "ROLLBACK TO start", 1305);
  }

  @Test
  void conflictIsRetriedOnlyWhileTheClientHasSeenNothing() throws SQLException {
    cluster.failures.add(ClusterError.CONFLICT);
    execute(connection, INCREMENT, "BEGIN");
    cluster.failures.add(ClusterError.CONFLICT);
    execute(connection, INCREMENT);
    cluster.failures.add(ClusterError.CONFLICT);
    assertFails(connection, INCREMENT, 1213);
    assertFails(connection, "COMMIT", 1213);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void retriesAreBoundedAndNeverFollowUnknownOutcome() {
    cluster.failures.add(ClusterError.OUTCOME_UNKNOWN);
    assertFails(connection, INCREMENT, 9004);
    cluster.failures.addAll(Collections.nCopies(100, ClusterError.CONFLICT));
    assertFails(connection, INCREMENT, 1213);
  }

  @Test
  void transactionLostToAnotherErrorCannotBeContinued() throws SQLException {
    for (String next : List.of(INCREMENT, "COMMIT", "BEGIN", "SAVEPOINT a")) {
      execute(connection, "BEGIN", INCREMENT);
      cluster.failures.add(ClusterError.TRANSACTION_TOO_LARGE);
      assertFails(connection, INCREMENT, 1197);
      if (next.startsWith("SAVEPOINT")) {
        execute(connection, next);
      } else {
        assertFails(connection, next, 1213);
      }
      if (!next.equals("COMMIT")) {
        assertFails(connection, TOTAL, 1213);
        assertFails(connection, "COMMIT", 1213);
      }
      assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
    }
  }

  @Test
  void disconnectRollsBack() throws SQLException {
    execute(connection, "BEGIN", INCREMENT);
    connection.abort(Runnable::run);
    TestServer.waitUntil(() -> cluster.openSessionCount.get() == 0);
    assertThat(queryRow(server.connect(), TOTAL)).isEqualTo("60");
  }

  @Test
  void lockTablesIsAcceptedOnlyFromDumpFiles() throws SQLException {
    assertFails(connection, "LOCK TABLES stock WRITE", 1235);
    execute(connection, "SET unique_checks = 0, foreign_key_checks = 0");
    assertFails(connection, "LOCK TABLES stock WRITE", 1235);
    execute(
        connection,
        "SET @OLD_UNIQUE_CHECKS = @@UNIQUE_CHECKS, @OLD_FOREIGN_KEY_CHECKS = @@FOREIGN_KEY_CHECKS",
        "LOCK TABLES stock WRITE");
    execute(connection, "INSERT INTO stock VALUES (4, 40)");
    execute(connection, "UNLOCK TABLES", INCREMENT);
    assertFails(connection, "LOCK TABLES stock READ", 1235);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO notes (text) VALUES ('generated')",
        "REPLACE INTO notes (text) VALUES ('generated')",
        "INSERT IGNORE INTO notes (text) VALUES ('generated')",
        "INSERT INTO notes (text) VALUES ('generated') ON DUPLICATE KEY UPDATE text = 'updated'"
      })
  void generatedIdSkipsExplicitIdsOfAnotherRouter(String insert) throws SQLException {
    execute(
        connection,
        "CREATE TABLE notes (id INT AUTO_INCREMENT PRIMARY KEY, text TEXT)",
        "INSERT INTO notes (text) VALUES ('first')");
    Connection other = server.connect(server.startRouter(SessionLimits.DEFAULT, null));
    for (int id = 2; id <= 20; id++) {
      execute(other, "INSERT INTO notes VALUES (" + id + ", 'explicit')");
    }
    execute(connection, "BEGIN", INCREMENT, insert, "COMMIT");
    assertThat(queryRows(connection, "SELECT text, COUNT(*) FROM notes GROUP BY 1 ORDER BY 1"))
        .containsExactly("explicit|19", "first|1", "generated|1");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }
}
