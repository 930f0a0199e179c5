package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.TestServer.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mysql.cj.jdbc.JdbcConnection;
import com.mysql.cj.jdbc.exceptions.CommunicationsException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClientGateTest {
  private TestServer server;
  private Connection administrator;
  private Connection application;

  @BeforeEach
  void startServer() throws SQLException {
    server = new TestServer();
    administrator = server.connect();
    execute(administrator, "CREATE TABLE t (id INT PRIMARY KEY)");
    execute(administrator, "CREATE USER app IDENTIFIED BY 'secret'");
    execute(administrator, "GRANT SELECT, INSERT, UPDATE, DELETE ON *.* TO app");
    application = connectApplication();
  }

  @AfterEach
  void stopServer() throws Exception {
    server.close();
  }

  @Test
  void unavailableRouterKeepsOnlyAdministratorsAndLongSnapshots() throws SQLException {
    AtomicReference<String> problem = new AtomicReference<>("");
    server.getGate().watchCluster(problem::get);
    Connection snapshot = connectApplication();
    execute(snapshot, "START TRANSACTION WITH CONSISTENT SNAPSHOT");

    problem.set("it is cut off");
    waitUntil(() -> server.getCounter("sql_redirected_clients_total") == 1);
    assertThat(application.isValid(0)).isFalse();
    assertThatThrownBy(this::connectApplication).hasMessageContaining("because it is cut off");
    assertThat(administrator.isValid(0)).isTrue();
    assertThat(server.connect().isValid(0)).isTrue();
    execute(snapshot, "SELECT * FROM t");
    execute(snapshot, "COMMIT");
    assertThat(snapshot.isValid(0)).isFalse();

    problem.set("");
    waitUntil(this::canLogIn);
  }

  @Test
  void drainedRouterServesStatementsButFailsPingsOutsideTransactions() throws SQLException {
    server.getGate().setDraining(true);
    waitUntil(() -> !canLogIn());

    execute(application, "BEGIN");
    execute(application, "INSERT INTO t VALUES (1)");
    assertThat(application.isValid(0)).isTrue();
    execute(application, "COMMIT");
    assertThat(application.isValid(0)).isFalse();
    assertThat(administrator.isValid(0)).isTrue();

    server.getGate().setDraining(false);
    assertThat(connectApplication().isValid(0)).isTrue();
  }

  @Test
  void stoppingRouterWaitsForAnOpenTransaction() throws Exception {
    execute(application, "BEGIN");
    execute(application, "INSERT INTO t VALUES (1)");
    CompletableFuture<Void> stop = CompletableFuture.runAsync(server.getGate()::waitForClients);
    waitUntil(() -> !canLogIn());
    assertThatThrownBy(server::connect).hasMessageContaining("because it is stopping");
    Thread.sleep(2500);

    assertThat(stop).isNotDone();
    execute(application, "COMMIT");
    stop.join();
  }

  @Test
  void drainedRouterKeepsTheHolderOfANamedLock() throws SQLException {
    execute(application, "DO GET_LOCK('job', 0)");
    server.getGate().setDraining(true);
    waitUntil(() -> !canLogIn());

    assertThat(application.isValid(0)).isTrue();
    execute(application, "DO RELEASE_LOCK('job')");
    assertThat(application.isValid(0)).isFalse();
  }

  @Test
  void overdueStopRefusesOnlyCommandsThatStartWork() throws SQLException {
    execute(application, "DO GET_LOCK('job', 0)", "SET autocommit = 0", "INSERT INTO t VALUES (1)");
    server.getGate().beginStop(System.nanoTime() - ClientGate.STOP_TIMEOUT.toNanos());

    execute(application, "COMMIT", "SET autocommit = 1", "SELECT RELEASE_LOCK('job')");

    Sql.assertFails(application, "INSERT INTO t VALUES (2)", 1053);
  }

  /** SQLAlchemy raises the error packet of a ping, and replaces only a closed connection. */
  @Test
  void refusedPingGetsNoErrorPacket() {
    server.getGate().setDraining(true);
    waitUntil(() -> !canLogIn());

    assertThatThrownBy(() -> application.unwrap(JdbcConnection.class).ping())
        .isInstanceOf(CommunicationsException.class);
  }

  private Connection connectApplication() throws SQLException {
    return server.connectAs("app", "secret");
  }

  private boolean canLogIn() {
    try (Connection connection = connectApplication()) {
      execute(connection, "SELECT 1");
      return true;
    } catch (SQLException e) {
      assertThat(e.getSQLState()).startsWith("08");
      return false;
    }
  }
}
