package io.cellgate.router.session;

import static io.cellgate.core.KnownBugException.runCheck;
import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import io.cellgate.core.error.ClusterError;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A pool passes on a connection that has sent no ROLLBACK after 1213. */
class PooledRollbackTest extends SessionFixture {
  /** An asynchronous driver can queue a ping between two writes of the failed transaction. */
  @Test
  void pingKeepsRefusal() throws SQLException {
    Connection client = connectAndCauseConflict();
    assertThat(client.isValid(0)).isTrue();
    assertFails(client, INCREMENT, 1213);
    execute(client, "ROLLBACK", INCREMENT);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  @ExpectedToFail(
      value = "F38: a later write looks like a queued write of the failed transaction",
      withExceptions = KnownBugException.class)
  void autocommitWriteSucceedsWithoutPing() throws SQLException {
    Connection client = connectAndCauseConflict();
    runCheck("SQLTransactionRollbackException", () -> execute(client, INCREMENT));
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void pingDoesNotApplyToLaterRollback() throws SQLException {
    Connection client = connectAndCauseConflict();
    assertThat(client.isValid(0)).isTrue();
    causeConflict(client);
    assertFails(client, INCREMENT, 1213);
  }

  @Test
  void pingKeepsRefusalIfEarlierErrorOfBatchHidesRollback() throws SQLException {
    Connection client = server.connectWithOptions("mariadb", "");
    execute(client, "START TRANSACTION", INCREMENT);
    cluster.failures.add(ClusterError.CONFLICT);
    try (Statement batch = client.createStatement()) {
      batch.addBatch("INSERT INTO missing VALUES (1)");
      batch.addBatch(INCREMENT);
      assertFails(batch::executeBatch, 1146);
    }
    assertThat(client.isValid(0)).isTrue();
    assertFails(client, INCREMENT, 1213);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
  }

  private Connection connectAndCauseConflict() throws SQLException {
    Connection client = server.connectWithOptions("mariadb", "");
    causeConflict(client);
    return client;
  }

  private void causeConflict(Connection client) throws SQLException {
    execute(client, "START TRANSACTION", INCREMENT);
    cluster.failures.add(ClusterError.CONFLICT);
    assertFails(client, INCREMENT, 1213);
  }
}
