package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.cellgate.core.error.ClusterError;
import io.cellgate.sql.catalog.TableLock;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The transaction in which a dump without autocommit loads a table is stored in atomic parts. */
class TableLoadTest extends SessionFixture {
  private static final String COUNT = "SELECT COUNT(*) FROM notes";

  private Connection other;

  @BeforeEach
  void loadThreeParts() throws SQLException {
    other = server.connect(server.startRouter(SessionLimits.DEFAULT, null));
    execute(other, "CREATE TABLE notes (id INT AUTO_INCREMENT PRIMARY KEY, code INT UNIQUE)");
    execute(connection, TableLockTest.DUMP_HEADER, "LOCK TABLES notes WRITE", "SET autocommit = 0");
    for (int id = 1; id <= 3; id++) {
      execute(connection, "INSERT INTO notes VALUES (%1$d, %1$d)".formatted(id));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"COMMIT", "ALTER TABLE notes ENABLE KEYS", "UNLOCK TABLES", "SET autocommit = 1"})
  void commitKeepsAllParts(String commit) throws SQLException {
    assertFails(connection, "INSERT INTO notes VALUES (1, 9)", 1062);
    assertThat(queryRow(connection, COUNT)).isEqualTo("3");
    assertFails(other, COUNT, 1027);

    execute(connection, commit, "ROLLBACK");
    connection.close();

    assertThat(waitForRowCount()).isEqualTo("3");
  }

  @Test
  void rollbackDiscardsAllPartsAndKeepsTheCounter() throws SQLException {
    execute(connection, "ROLLBACK");
    assertFails(connection, "INSERT INTO notes VALUES (4, 4)", 1100);
    execute(connection, "COMMIT", "UNLOCK TABLES");

    assertThat(waitForRowCount()).isEqualTo("0");
    execute(other, "INSERT INTO notes (code) VALUES (1)");
    assertThat(queryRow(other, "SELECT id > 3 FROM notes")).isEqualTo("1");
  }

  @Test
  void disconnectDiscardsAllParts() throws SQLException {
    connection.close();

    assertThat(waitForRowCount()).isEqualTo("0");
  }

  @Test
  void expiryDiscardsAllParts() throws SQLException {
    cluster.advancePosition(TableLock.LEASE.toNanos() + 1000);

    assertThat(waitForRowCount()).isEqualTo("0");
    assertThat(assertThrows(SQLException.class, () -> execute(connection, "COMMIT")).getErrorCode())
        .isIn(1213, 1412, 9004);
    assertThat(queryRow(other, COUNT)).isEqualTo("0");
  }

  @Test
  void failedCommitOfTheLockHasAnUnknownOutcome() throws SQLException {
    cluster.catalogFailure = ClusterError.NO_PRIMARY;
    assertFails(connection, "COMMIT", 9004);
    cluster.catalogFailure = null;

    execute(connection, "ROLLBACK", "UNLOCK TABLES");
    assertThat(waitForRowCount()).isEqualTo("0");
  }

  @Test
  void savepointUndoesLaterStatements() throws SQLException {
    execute(connection, "SAVEPOINT third", "INSERT INTO notes VALUES (4, 4)");
    execute(connection, "INSERT INTO notes VALUES (5, 5)", "ROLLBACK TO third", "UNLOCK TABLES");

    assertThat(waitForRowCount()).isEqualTo("3");
  }

  @Test
  void rollbackKeepsTheRowsOfEarlierTransactions() throws SQLException {
    execute(connection, "COMMIT", "INSERT INTO notes VALUES (4, 4)");
    execute(connection, "INSERT INTO notes VALUES (5, 5)", "ROLLBACK", "UNLOCK TABLES");

    assertThat(waitForRowCount()).isEqualTo("3");
  }

  @Test
  void cascadeIsRefusedAfterAPart() throws SQLException {
    execute(connection, "ROLLBACK", "UNLOCK TABLES");
    createOrphan();
    execute(connection, "INSERT INTO notes VALUES (1, 1)", "INSERT INTO notes VALUES (2, 2)");
    execute(connection, "SET foreign_key_checks = 1");

    assertFails(connection, "DELETE FROM notes WHERE id = 1", 1235);
    execute(connection, "SET foreign_key_checks = 0", "INSERT INTO notes VALUES (3, 3)");
    execute(connection, "UNLOCK TABLES");

    assertThat(waitForRowCount()).isEqualTo("3");
    assertThat(queryRow(other, "SELECT COUNT(*) FROM tags")).isEqualTo("1");
  }

  @Test
  void rollbackUndoesACascadeThatPrecedesFurtherInserts() throws SQLException {
    execute(connection, "ROLLBACK", "UNLOCK TABLES");
    createOrphan();
    execute(connection, "INSERT INTO notes VALUES (1, 1)", "SET foreign_key_checks = 1");
    execute(connection, "DELETE FROM notes WHERE id = 1", "SET foreign_key_checks = 0");
    execute(connection, "INSERT INTO notes VALUES (2, 2)", "INSERT INTO notes VALUES (3, 3)");

    execute(connection, "ROLLBACK", "UNLOCK TABLES");

    assertThat(waitForRowCount()).isEqualTo("0");
    assertThat(queryRow(other, "SELECT COUNT(*) FROM tags")).isEqualTo("1");
  }

  /** Loads a child row of note 1, as a dump does before the parent table, and locks that table. */
  private void createOrphan() throws SQLException {
    assertThat(waitForRowCount()).isEqualTo("0");
    execute(
        connection,
        "CREATE TABLE tags (id INT PRIMARY KEY, note_id INT, FOREIGN KEY (note_id) REFERENCES notes (id) ON DELETE CASCADE)",
        "INSERT INTO tags VALUES (1, 1)",
        "COMMIT",
        "LOCK TABLES notes WRITE");
  }

  private String waitForRowCount() throws SQLException {
    TestServer.waitUntil(() -> {
      try {
        return !queryRow(other, COUNT).isEmpty();
      } catch (SQLException e) {
        assertThat(e.getErrorCode()).isEqualTo(1027);
        return false;
      }
    });
    return queryRow(other, COUNT);
  }
}
