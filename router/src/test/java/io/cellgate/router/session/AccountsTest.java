package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.mysql.cj.jdbc.JdbcConnection;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AccountsTest extends SessionFixture {
  @Test
  void wrongCredentialsAndUnknownDatabaseAreRefused() {
    assertFails(() -> server.connectAs("root", "wrong"), 1045);
    assertFails(() -> server.connectAs("root", ""), 1045);
    assertFails(() -> server.connectAs("nobody", TestServer.PASSWORD), 1045);
    int port = server.startRouter(SessionLimits.DEFAULT, null);
    assertFails(() -> server.connect("mysql", port, "missing", "root", TestServer.PASSWORD), 1049);
  }

  @Test
  void newAccountCanLogInOnAnotherRouterAtOnce() throws SQLException {
    int port = server.startRouter(SessionLimits.DEFAULT, null);
    execute(
        connection,
        "CREATE USER ann IDENTIFIED BY 'pässword'",
        "CREATE USER guest IDENTIFIED BY ''");
    for (String driver : List.of("mysql", "mariadb")) {
      assertThat(server.connect(driver, port, "", "ann", "pässword").isValid(10)).isTrue();
      assertThat(server.connect(driver, port, "", "guest", "").isValid(10)).isTrue();
    }
  }

  @Test
  void firstGrantAppliesToLoginOnAnotherRouterAtOnce() throws SQLException {
    int port = server.startRouter(SessionLimits.DEFAULT, null);
    execute(connection, "CREATE USER ann IDENTIFIED BY 'secret'");
    server.connect("mysql", port, "", "ann", "secret").close();
    execute(connection, "GRANT SELECT ON *.* TO ann");
    assertThat(queryRow(server.connect("mysql", port, "app", "ann", "secret"), TOTAL))
        .isEqualTo("60");
  }

  @Test
  void tokenCoversChangeOfRightsOnAnOpenConnectionToAnotherRouter() throws SQLException {
    int port = server.startRouter(SessionLimits.DEFAULT, null);
    execute(connection, "CREATE USER ann IDENTIFIED BY 'secret'");
    Connection other = server.connect("mysql", port, "", "ann", "secret");
    execute(connection, "GRANT SELECT, INSERT, UPDATE, DELETE ON *.* TO ann");
    copyToken(connection, other);
    execute(other, "SELECT * FROM app.stock", "USE app", INCREMENT);

    execute(connection, "REVOKE INSERT, UPDATE, DELETE ON *.* FROM ann");
    copyToken(connection, other);
    assertFails(other, INCREMENT, 1142);
  }

  private static void copyToken(Connection source, Connection target) throws SQLException {
    execute(target, "SET position_token = '" + queryRow(source, "SELECT @@position_token") + "'");
  }

  @Test
  void concurrentFailedLoginsShareCatalogReads() {
    int loginCount = 40;
    try (ExecutorService executor = Executors.newFixedThreadPool(loginCount)) {
      IntStream.range(0, loginCount)
          .mapToObj(_ ->
              CompletableFuture.runAsync(
                  () -> assertFails(() -> server.connectAs("nobody", "wrong"), 1045), executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
    assertThat(cluster.takeOpenedKinds())
        .filteredOn(ObservedCluster.Kind.TRANSACTION::equals)
        .hasSizeLessThan(loginCount);
  }

  @Test
  void readOnlyAccountRunsEveryTransactionOnReplicas() throws SQLException {
    Connection reader = createAccount("SELECT");
    reader.setAutoCommit(false);
    execute(reader, TOTAL, "BEGIN", TOTAL, "START TRANSACTION READ WRITE", TOTAL);
    assertThat(cluster.takeOpenedKinds()).hasSize(3).containsOnly(ObservedCluster.Kind.CUT);
    assertFails(reader, INCREMENT, 1142);
    assertFails(reader, TOTAL + " FOR UPDATE", 1142);
    assertFails(reader, "SET read_mode = 'primary'", 1142);
  }

  @Test
  void readWriteAccountCannotAdminister() throws SQLException {
    Connection writer = createAccount("SELECT, INSERT, UPDATE, DELETE");
    execute(writer, INCREMENT, "ALTER USER ann IDENTIFIED BY 'new'");
    assertFails(writer, "DROP TABLE stock", 1142);
    assertFails(writer, "DROP DATABASE app", 1044);
    assertFails(writer, "GRANT ALL ON *.* TO ann", 1227);
    assertFails(writer, "KILL " + queryRow(connection, "SELECT CONNECTION_ID()"), 1095);
    assertThat(queryRows(writer, "SHOW PROCESSLIST")).hasSize(1);
    assertFails(() -> server.connectAs("ann", "secret"), 1045);
  }

  @Test
  void droppedAccountLosesItsRightsOnOpenConnectionsOfAnotherRouter() throws SQLException {
    Connection reader = createAccount("SELECT");
    execute(server.connect(server.startRouter(SessionLimits.DEFAULT, null)), "DROP USER ann");
    assertFails(reader, TOTAL, 1142);
    assertFails(reader, "SHOW TABLES", 1142);
  }

  @Test
  void connectionOfDroppedAccountGainsNothingFromItsSuccessor() throws SQLException {
    Connection old = createAccount("SELECT");
    execute(connection, "DROP USER ann");
    Connection successor = createAccount("ALL");
    old.unwrap(JdbcConnection.class).resetServerState();
    assertFails(old, "DROP TABLE stock", 1142);
    assertFails(old, INCREMENT, 1142);
    assertFails(old, "SET PASSWORD = 'taken'", 1227);
    assertFails(old, "SHOW GRANTS", 1227);
    assertFails(old, "KILL " + queryRow(successor, "SELECT CONNECTION_ID()"), 1095);
    assertThat(queryRows(old, "SHOW PROCESSLIST")).hasSize(1);
    execute(successor, "ALTER USER ann IDENTIFIED BY 'new'", "DROP TABLE stock");
  }

  @Test
  void adminDroppedOnAnotherRouterCannotRestoreItself() throws SQLException {
    Connection other = server.connect(server.startRouter(SessionLimits.DEFAULT, null));
    Connection admin = createAccount("ALL");
    execute(other, "DROP USER ann");
    assertFails(admin, "CREATE USER ann IDENTIFIED BY 'again'", 1227);
  }

  @Test
  void changeUserStartsFreshSession() throws SQLException {
    createAccount("SELECT");
    execute(connection, "SET @a = 1", "BEGIN", INCREMENT);
    connection.unwrap(JdbcConnection.class).changeUser("ann", "secret");
    assertThat(queryRow(connection, "SELECT USER(), @a")).isEqualTo("ann@%|null");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("60");
    assertFails(connection, INCREMENT, 1142);
  }

  private Connection createAccount(String privileges) throws SQLException {
    execute(
        connection,
        "CREATE USER ann IDENTIFIED BY 'secret'",
        "GRANT " + privileges + " ON *.* TO ann");
    return server.connectAs("ann", "secret");
  }
}
