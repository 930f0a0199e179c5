package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.ClusterError;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Drivers and pools log in and select a database inside other calls of the application. */
class RefusedConnectionSetupTest extends SessionFixture {
  /** A code of a rollback would make the application repeat a commit whose outcome is unknown. */
  @Test
  void commitThatFailsOverDoesNotReportRollback() throws SQLException {
    execute(connection, "CREATE USER ann IDENTIFIED BY 'secret'", "GRANT ALL ON *.* TO ann");
    String url =
        "jdbc:mysql://localhost:%1$d,127.0.0.1:%1$d/app?failOverReadOnly=false&retriesAllDown=1"
            .formatted(server.getFirstPort());
    try (Connection client = DriverManager.getConnection(url, "ann", "secret")) {
      client.setAutoCommit(false);
      execute(client, INCREMENT);
      execute(connection, "KILL " + queryRow(client, "SELECT CONNECTION_ID()"));
      execute(connection, "ALTER USER ann IDENTIFIED BY 'other'");
      // The cached account now refuses the driver's next login, which therefore needs a primary.
      cluster.catalogFailure = ClusterError.NO_PRIMARY;
      assertFails(client::commit, 1053);
    }
  }

  @Test
  void loginThatCannotCheckDatabaseDoesNotReportRollback() {
    cluster.catalogFailure = ClusterError.NO_PRIMARY;
    assertFails(
        () ->
            server.connect("mysql", server.getFirstPort(), "missing", "root", TestServer.PASSWORD),
        1053);
  }

  /** HikariCP discards this error, and would lend the connection with the other database. */
  @Test
  void useOfCachedDatabaseSucceedsWithoutReplicas() throws SQLException {
    execute(connection, "CREATE DATABASE other", "USE other");
    execute(connection, "UPDATE app.stock SET quantity = 0");
    cluster.catalogFailure = ClusterError.NOT_FRESH;
    connection.setCatalog("app");
    assertThat(queryRow(connection, "SELECT DATABASE()")).isEqualTo("app");
    assertFails(connection, "USE missing", 9001);
  }

  @Test
  void useOfDroppedDatabaseFailsWithoutReplicas() throws SQLException {
    execute(connection, "CREATE DATABASE other");
    ObservedCluster view = cluster.createView();
    Connection client = server.connect(server.startRouter(SessionLimits.DEFAULT, null, view));
    execute(client, "USE other", "USE app");
    view.catalogFailure = ClusterError.NOT_FRESH;
    execute(connection, "DROP DATABASE other");
    execute(
        client, "SET position_token = '" + queryRow(connection, "SELECT @@position_token") + "'");

    assertFails(client, "USE other", 1053);
    assertThat(client.isValid(1)).isFalse();
  }

  /** DDL in doubt blocks the read of the whole catalog, but not that of another key. */
  @Test
  void useChecksItsDatabaseAloneWhileTheCatalogCannotBeRead() throws SQLException {
    execute(connection, "CREATE DATABASE dropped", "CREATE DATABASE kept");
    ObservedCluster view = cluster.createView();
    Connection client = server.connect(server.startRouter(SessionLimits.DEFAULT, null, view));
    execute(client, "USE dropped", "USE kept", "USE app");
    view.hasDdlInDoubt = true;
    execute(connection, "DROP DATABASE dropped");
    view.missedNanos.addAndGet(SECONDS.toNanos(6));

    assertFails(client, "USE dropped", 1049);
    execute(client, "USE kept");
    assertThat(queryRow(client, "SELECT DATABASE()")).isEqualTo("kept");
  }
}
