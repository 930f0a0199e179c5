package io.cellgate.router.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A router that reaches no readable replica sends its clients to other routers. */
class CutOffRouterTest extends SessionFixture {
  @BeforeEach
  void createAccount() throws SQLException {
    Sql.execute(
        connection, "CREATE USER reader IDENTIFIED BY 'secret'", "GRANT SELECT ON *.* TO reader");
  }

  @Test
  void closesConnectionsExceptOfAdministratorsAndSnapshots() throws SQLException {
    Connection pooled = server.connectAs("reader", "secret");
    Connection snapshot = server.connectAs("reader", "secret");
    Sql.execute(snapshot, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
    cluster.isCutOff = true;
    TestServer.waitUntil(() -> !isValid(pooled));

    assertThat(isValid(snapshot)).isTrue();
    assertThat(isValid(connection)).isTrue();
  }

  @Test
  void refusesLoginsExceptOfAdministratorsUntilItIsConnectedAgain() throws SQLException {
    cluster.isCutOff = true;
    assertThatExceptionOfType(SQLException.class)
        .isThrownBy(() -> server.connectAs("reader", "secret"))
        .extracting(SQLException::getSQLState)
        .isEqualTo("08S01");
    assertThat(isValid(server.connect())).isTrue();

    cluster.isCutOff = false;
    assertThat(isValid(server.connectAs("reader", "secret"))).isTrue();
  }

  private static boolean isValid(Connection checked) {
    try {
      return checked.isValid(0);
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }
}
