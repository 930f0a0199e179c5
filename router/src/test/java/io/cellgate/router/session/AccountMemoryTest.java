package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.mysql.cj.jdbc.JdbcConnection;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One account cannot take the memory that another one needs. */
class AccountMemoryTest extends SessionFixture {
  private static final String HOLD_MEMORY = "SET @a = REPEAT('x', 1000000)";

  @Test
  void accountGetsSmallShareOfExhaustedBudget() throws SQLException {
    execute(connection, "CREATE USER app IDENTIFIED BY 'secret'", "GRANT SELECT ON *.* TO app");
    int port = startRouter(2_001_000);
    execute(connectAs("app", port), HOLD_MEMORY);
    execute(connectAs("app", port), HOLD_MEMORY);
    assertFails(connectAs("app", port), "SET @a = REPEAT('x', 20000)", 9002);
    assertThat(queryRow(server.connect(port), "SELECT LENGTH('" + "x".repeat(20_000) + "')"))
        .isEqualTo("20000");
  }

  @Test
  void accountsWithoutRightsShareOneSmallShare() throws SQLException {
    execute(
        connection,
        "CREATE USER guest1 IDENTIFIED BY 'secret'",
        "CREATE USER guest2 IDENTIFIED BY 'secret'");
    int port = startRouter(6_400_000);
    assertFails(connectAs("guest1", port), HOLD_MEMORY, 1226);
    execute(connectAs("guest1", port), "SET @a = REPEAT('x', 60000)");
    assertFails(connectAs("guest2", port), "SET @a = REPEAT('x', 60000)", 9002);
    execute(server.connect(port), HOLD_MEMORY);
  }

  @Test
  void accountsWithoutRightsGetFewConnections() throws SQLException {
    execute(connection, "CREATE USER guest IDENTIFIED BY 'secret'");
    int port = startRouter(1 << 20);
    connectAs("guest", port);
    connectAs("guest", port);
    Connection last = connectAs("guest", port);
    assertFails(() -> connectAs("guest", port), 1226);
    execute(server.connect(port), TOTAL);
    last.close();
    TestServer.waitUntil(() -> catchThrowable(() -> connectAs("guest", port)) == null);
  }

  @Test
  void accountLeavesConnectionsForOtherAccountsAndAdministrators() throws SQLException {
    List<String> smallUsers = List.of("small1", "small2", "small3");
    createReaders(smallUsers);
    createReaders(List.of("app", "late"));
    int port = startRouter(1 << 20);
    for (int count = 0; count < 180; count++) {
      connectAs("app", port);
    }
    assertFails(() -> connectAs("app", port), 1040);
    for (String user : smallUsers) {
      for (int count = 0; count < 3; count++) {
        connectAs(user, port);
      }
      assertFails(() -> connectAs(user, port), 1040);
    }
    assertFails(() -> connectAs("late", port), 1040);
    execute(server.connect(port), TOTAL);
  }

  @Test
  void connectionShareFollowsChangeOfUserAndClose() throws SQLException {
    createReaders(List.of("app", "other"));
    int port = startRouter(1 << 20);
    for (int count = 0; count < 179; count++) {
      connectAs("app", port);
    }
    JdbcConnection changing = connectAs("app", port).unwrap(JdbcConnection.class);
    Connection other = connectAs("other", port);
    changing.changeUser("app", "secret");
    changing.changeUser("other", "secret");
    assertFails(() -> changing.changeUser("app", "secret"), 1040);
    assertThat(changing.isValid(20)).isFalse();

    other.close();
    TestServer.waitUntil(() -> catchThrowable(() -> connectAs("app", port)) == null);
    assertFails(() -> connectAs("app", port), 1040);
  }

  @Test
  void accountGetsLongSnapshotWhileAnotherHoldsAll() throws SQLException {
    execute(connection, "CREATE USER app IDENTIFIED BY 'secret'", "GRANT SELECT ON *.* TO app");
    int port = startRouter(1 << 20);
    String beginSnapshot = "START TRANSACTION WITH CONSISTENT SNAPSHOT";
    execute(connectAs("app", port), beginSnapshot);
    assertFails(connectAs("app", port), beginSnapshot, 9002);
    execute(server.connect(port), beginSnapshot);
  }

  @Test
  void connectionKeepsNoLongNameOrMessage() throws SQLException {
    String longName = "x".repeat(100_000);
    execute(connection, "BEGIN");
    assertFails(connection, "SAVEPOINT " + longName, 1059);
    assertFails(connection, "ROLLBACK TO SAVEPOINT " + longName, 1305);
    assertThat(queryRow(connection, "SHOW WARNINGS")).hasSizeLessThan(600);
  }

  private void createReaders(List<String> users) throws SQLException {
    for (String user : users) {
      execute(
          connection,
          "CREATE USER " + user + " IDENTIFIED BY 'secret'",
          "GRANT SELECT ON *.* TO " + user);
    }
  }

  private int startRouter(long sharedMemoryBytes) {
    Duration timeout = Duration.ofMinutes(1);
    return server.startRouter(
        new SessionLimits(192, 1 << 20, 9, 9, 1, timeout, timeout, sharedMemoryBytes), null);
  }

  private Connection connectAs(String user, int port) throws SQLException {
    return server.connect("mysql", port, "", user, "secret");
  }
}
