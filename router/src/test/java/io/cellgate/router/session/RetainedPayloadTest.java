package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a connection keeps of its client's payloads is charged or short. */
class RetainedPayloadTest extends SessionFixture {
  @Test
  void accountWithoutRightsCannotKeepLongDatabaseName() throws SQLException {
    execute(connection, "CREATE USER ann IDENTIFIED BY 'secret'");
    assertFails(
        () -> server.connect("mysql", server.getFirstPort(), "d".repeat(10_000), "ann", "secret"),
        1059);
  }

  @Test
  void smallPayloadIsChargedWhileItsCommandRuns() throws SQLException {
    Connection client = server.connectWithOptions("mysql", "allowMultiQueries=true");
    String kill = "KILL QUERY " + queryRow(client, "SELECT CONNECTION_ID()");
    CompletableFuture<Integer> errorCode =
        startBlockedStatement(client, INCREMENT + "; SELECT '" + "x".repeat(16_000) + "'");
    assertThat(server.getFirstState().queryResources.getUsedBytes()).isGreaterThan(16_000);

    execute(connection, kill);
    assertThat(errorCode.join()).isEqualTo(1317);
    TestServer.waitUntil(() -> server.getFirstState().queryResources.getUsedBytes() == 0);
  }
}
