package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** KILL QUERY ends a command that is no query while it waits for the catalog or for a cut. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CatalogWaitKillTest extends SessionFixture {
  @ParameterizedTest
  @ValueSource(strings = {"USE missing", "SHOW CUT"})
  void killQueryEndsStatement(String statement) throws SQLException {
    execute(connection, "BEGIN");
    checkInterruption(connection, () -> execute(connection, statement));
    execute(connection, INCREMENT, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void killQueryEndsPrepareAndKeepsTransaction() throws SQLException {
    Connection client =
        server.connectWithOptions(
            "mysql", "useServerPrepStmts=true&emulateUnsupportedPstmts=false");
    execute(client, "BEGIN", INCREMENT);
    checkInterruption(client, () -> client.prepareStatement(TOTAL));
    execute(client, "COMMIT");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  /** Resumes the abandoned read at the end, so that a second response would be seen. */
  private void checkInterruption(Connection client, ThrowingCallable command) throws SQLException {
    String kill = "KILL QUERY " + queryRow(client, "SELECT CONNECTION_ID()");
    Connection other = server.connect();
    cluster.delaysCatalogReads = true;
    CompletableFuture<Void> failure =
        CompletableFuture.runAsync(() -> assertFails(command, 1317), Thread.ofPlatform()::start);
    TestServer.waitUntil(() -> !cluster.delayedCatalogReads.isEmpty());
    execute(other, kill);
    failure.join();
    cluster.delaysCatalogReads = false;
    cluster.delayedCatalogReads.forEach(Runnable::run);
  }
}
