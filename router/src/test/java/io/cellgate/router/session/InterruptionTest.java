package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.assertRolledBack;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class InterruptionTest extends SessionFixture {
  @Test
  void killQueryInterruptsStatementAndKeepsConnection() throws SQLException {
    Connection blocked = server.connect();
    String id = queryRow(blocked, "SELECT CONNECTION_ID()");
    CompletableFuture<Integer> errorCode = startBlockedStatement(blocked, INCREMENT);
    assertThat(queryRows(connection, "SHOW PROCESSLIST"))
        .anyMatch(row -> row.startsWith(id + "|root|") && row.endsWith(INCREMENT));
    execute(connection, "KILL QUERY " + id);
    assertThat(errorCode.join()).isEqualTo(1317);
    execute(connection, "KILL QUERY " + id);
    assertThat(queryRow(blocked, TOTAL)).isEqualTo("60");
  }

  @Test
  void killClosesConnectionAndItsSession() throws SQLException {
    Connection blocked = server.connect();
    String id = queryRow(blocked, "SELECT CONNECTION_ID()");
    CompletableFuture<Integer> errorCode = startBlockedStatement(blocked, TOTAL);
    execute(connection, "KILL " + id);
    errorCode.join();
    assertThat(blocked.isValid(10)).isFalse();
    TestServer.waitUntil(() -> cluster.openSessionCount.get() == 0);
    assertFails(connection, "KILL " + id, 1094);
  }

  @Test
  void timeoutsInterruptWaitingStatements() throws SQLException {
    cluster.blocksBatches = true;
    assertFails(connection, "SELECT /*+ MAX_EXECUTION_TIME(5) */ id FROM stock", 3024);
    execute(connection, "SET max_execution_time = 5");
    assertFails(connection, TOTAL, 3024);
    execute(connection, "SET max_statement_time = 0.005");
    assertFails(connection, INCREMENT, 3024);
  }

  @Test
  void timeoutUndoesOnlyItsStatement() throws SQLException {
    execute(connection, "BEGIN", INCREMENT, "SET max_statement_time = 0.005");
    cluster.blocksBatches = true;
    assertFails(connection, INCREMENT, 3024);
    cluster.blocksBatches = false;
    execute(connection, "SET max_statement_time = 0", INCREMENT);
    assertThat(queryRow(connection, TOTAL)).isEqualTo("62");
    execute(connection, "ROLLBACK");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
  }

  @Test
  void killQueryUndoesOnlyItsStatement() throws SQLException {
    Connection blocked = server.connect();
    String id = queryRow(blocked, "SELECT CONNECTION_ID()");
    execute(blocked, "BEGIN", INCREMENT);
    CompletableFuture<Integer> errorCode = startBlockedStatement(blocked, INCREMENT);
    execute(connection, "KILL QUERY " + id);
    assertThat(errorCode.join()).isEqualTo(1317);
    execute(blocked, "COMMIT");
    assertThat(queryRow(blocked, TOTAL)).isEqualTo("61");
  }

  @Test
  void routerLimitsAreRefusedUntilResourcesAreReleased() throws SQLException {
    Duration timeout = Duration.ofMinutes(1);
    int port =
        server.startRouter(new SessionLimits(2, 1 << 20, 1, 1, 1, timeout, timeout, 1 << 20), null);
    Connection first = server.connect(port);
    Connection second = server.connect(port);
    assertFails(() -> server.connect(port), 1040);
    execute(first, "BEGIN", TOTAL);
    execute(second, "BEGIN");
    assertRolledBack(second, TOTAL, 9002);
    execute(second, "START TRANSACTION READ ONLY", TOTAL);
    execute(first, "COMMIT");
    execute(second, "BEGIN", TOTAL, "ROLLBACK");

    String beginSnapshot = "START TRANSACTION WITH CONSISTENT SNAPSHOT";
    execute(first, beginSnapshot);
    assertFails(second, beginSnapshot, 9002);
    execute(second, "START TRANSACTION READ ONLY");
    execute(first, "COMMIT");
    execute(second, beginSnapshot, "ROLLBACK");
  }
}
