package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.ClusterError;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A driver can discard the error that reports a rollback. The remainder must not commit. */
class DiscardedRollbackTest extends SessionFixture {
  @ParameterizedTest
  @EnumSource(names = {"CONFLICT", "NO_PRIMARY"})
  void commitFailsAfterErrorInClosedStream(ClusterError error) throws SQLException {
    createOffers();
    connection = connectWithoutStoredResults();
    connection.setAutoCommit(false);
    execute(connection, INCREMENT);
    readFirstOffer(error);
    assertFails(connection::commit, 1213);

    execute(connection, INCREMENT);
    connection.commit();
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void readOnlyTransactionGetsNoSecondCutAfterErrorInClosedStream() throws SQLException {
    createOffers();
    execute(connection, "START TRANSACTION READ ONLY");
    readFirstOffer(ClusterError.NOT_FRESH);
    assertFails(connection, TOTAL, 1213);
  }

  @Test
  void rollbackAcknowledgesErrorInStream() throws SQLException {
    createOffers();
    connection = connectWithoutStoredResults();
    execute(connection, "BEGIN", INCREMENT);
    readFirstOffer(ClusterError.CONFLICT);
    execute(connection, "ROLLBACK", "BEGIN", INCREMENT, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  /** Connector/J replaces the error by its own timeout exception. */
  @ParameterizedTest
  @EnumSource(names = {"CONFLICT", "NO_PRIMARY"})
  void statementFailsAfterRollbackDuringQueryTimeout(ClusterError error) throws SQLException {
    connection.setAutoCommit(false);
    execute(connection, INCREMENT);
    cluster.cancellationError = error;
    cluster.blocksBatches = true;
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(1);
      assertThatThrownBy(() -> statement.execute(INCREMENT))
          .isInstanceOf(SQLTimeoutException.class);
    }
    cluster.blocksBatches = false;
    assertFails(connection, INCREMENT, 1213);
  }

  /** The driver also does so if its KILL QUERY arrives just after the error was sent. */
  @Test
  void commitFailsAfterKillQueryThatFollowsRollback() throws SQLException {
    String kill = "KILL QUERY " + queryRow(connection, "SELECT CONNECTION_ID()");
    execute(connection, "BEGIN", INCREMENT);
    cluster.failures.add(ClusterError.CONFLICT);
    assertFails(connection, INCREMENT, 1213);
    execute(server.connect(), kill);
    assertFails(connection, "COMMIT", 1213);

    execute(connection, "SELECT 1");
    execute(server.connect(), kill);
    execute(connection, "BEGIN", INCREMENT, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"COMMIT", "COMMIT AND CHAIN", "SET autocommit = 1", "BEGIN", "DROP TABLE stock"})
  void remainderCannotCommitBeforeAcknowledgement(String commit) throws SQLException {
    execute(connection, "SET autocommit = 0", INCREMENT);
    cluster.failures.add(ClusterError.CONFLICT);
    assertFails(connection, INCREMENT, 1213);
    execute(connection, INCREMENT);
    assertFails(connection, commit, 1213);
    assertThat(queryRow(server.connect(), TOTAL)).isEqualTo("60");

    execute(connection, "BEGIN", INCREMENT, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void retryWithoutRollbackSucceedsAtItsSecondCommit() throws SQLException {
    connection.setAutoCommit(false);
    cluster.failures.add(ClusterError.NO_PRIMARY);
    assertFails(connection, INCREMENT, 1213);
    execute(connection, INCREMENT);
    assertFails(connection::commit, 1213);
    execute(connection, INCREMENT);
    connection.commit();
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  /** MariaDB Connector/J throws only the first error, which the application skips. */
  @ParameterizedTest
  @ValueSource(strings = {"SET autocommit = 0", "START TRANSACTION"})
  void commitFailsAfterRollbackBehindEarlierErrorOfBatch(String begin) throws SQLException {
    Connection client = server.connectWithOptions("mariadb", "");
    execute(client, begin, INCREMENT);
    cluster.failures.add(ClusterError.NO_PRIMARY);
    try (Statement batch = client.createStatement()) {
      batch.addBatch("INSERT INTO missing VALUES (1)");
      batch.addBatch(INCREMENT);
      batch.addBatch(INCREMENT);
      assertFails(batch::executeBatch, 1146);
    }
    if (begin.equals("START TRANSACTION")) {
      assertFails(client, TOTAL, 1213);
      execute(client, "SELECT 1");
    } else {
      execute(client, TOTAL);
    }
    assertFails(client::commit, 1213);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
  }

  /** DatabaseMetaData discards some errors of such queries. */
  @Test
  void refusedMetadataQueryKeepsTransaction() throws SQLException {
    execute(connection, "BEGIN", INCREMENT);
    cluster.catalogFailure = ClusterError.NO_PRIMARY;
    assertFails(connection, "SELECT column_name FROM information_schema.columns", 9003);
    cluster.catalogFailure = null;
    execute(connection, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  /** The router cannot identify this driver, so it streams results even after a write. */
  private Connection connectWithoutStoredResults() throws SQLException {
    return server.connectWithOptions("mysql", "connectionAttributes=none");
  }

  /** Every shard gets several pages of rows. */
  private void createOffers() throws SQLException {
    execute(
        connection,
        "CREATE TABLE offers (id INT PRIMARY KEY, description TEXT)",
        IntStream.range(0, 300)
            .mapToObj(id -> "(" + id + ", REPEAT('x', 30000))")
            .collect(joining(", ", "INSERT INTO offers VALUES ", "")));
  }

  /** Closing the statement reads the remaining packets, and discards {@code error}. */
  private void readFirstOffer(ClusterError error) throws SQLException {
    cluster.laterPageFailure = error;
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(Integer.MIN_VALUE);
      assertThat(statement.executeQuery("SELECT * FROM offers").next()).isTrue();
    }
    assertThat(cluster.laterPageFailure).isNull();
  }
}
