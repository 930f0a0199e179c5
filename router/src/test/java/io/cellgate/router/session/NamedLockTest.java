package io.cellgate.router.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.catalog.NamedLockStore;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** GET_LOCK between connections. */
class NamedLockTest extends SessionFixture {
  @Test
  void excludesOtherConnectionUntilHolderCloses() throws SQLException {
    try (Connection holder = server.connect()) {
      assertThat(Sql.queryRow(holder, "SELECT GET_LOCK('job', 0)")).isEqualTo("1");
      Sql.execute(holder, "BEGIN", "ROLLBACK");

      assertThat(Sql.queryRow(connection, "SELECT GET_LOCK('job', 1)")).isEqualTo("0");
      assertThat(Sql.queryRow(connection, "SELECT RELEASE_LOCK('job')")).isEqualTo("0");
      assertThat(Sql.queryRow(connection, "SELECT IS_USED_LOCK('job')"))
          .isEqualTo(Sql.queryRow(holder, "SELECT CONNECTION_ID()"));
    }
    assertThat(Sql.queryRow(connection, "SELECT GET_LOCK('job', 20)")).isEqualTo("1");
  }

  @Test
  void preparedCallTakesLockOnlyWhenExecuted() throws SQLException {
    Connection preparing =
        server.connectWithOptions(
            "mysql", "useServerPrepStmts=true&emulateUnsupportedPstmts=false");
    try (PreparedStatement statement =
        preparing.prepareStatement("SELECT GET_LOCK(?, ?), JSON_ARRAY(?, ?)")) {
      statement.setString(1, "job");
      statement.setInt(2, 0);
      statement.setInt(3, 5);
      statement.setString(4, "5");
      assertThat(Sql.readRows(statement.executeQuery())).containsExactly("1|[5, \"5\"]");
    }

    assertThat(Sql.queryRow(preparing, "SELECT RELEASE_ALL_LOCKS()")).isEqualTo("1");
  }

  @Test
  void closesHolderWhoseLeaseHasExpired() throws SQLException {
    try (Connection holder = server.connect()) {
      assertThat(Sql.queryRow(holder, "SELECT GET_LOCK('job', 0)")).isEqualTo("1");
      cluster.advancePosition(NamedLockStore.LEASE.toNanos() + 1);

      assertThat(Sql.queryRow(connection, "SELECT GET_LOCK('job', 0)")).isEqualTo("1");
      TestServer.waitUntil(() -> !isValid(holder));
    }
  }

  @Test
  void refusesCallThatWouldRunForEachRow() {
    Sql.assertFails(connection, "SELECT GET_LOCK('job', 0) FROM stock", 1235);
  }

  @Test
  void refusesCallWhoseRowTheLimitOmits() {
    Sql.assertFails(connection, "SELECT GET_LOCK('job', 0) LIMIT 0", 1235);
  }

  private static boolean isValid(Connection checked) {
    try {
      return checked.isValid(1);
    } catch (SQLException _) {
      return false;
    }
  }
}
