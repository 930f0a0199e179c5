package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import com.mysql.cj.jdbc.JdbcConnection;
import com.mysql.cj.protocol.ServerSessionStateController.SessionStateChangesListener;
import io.cellgate.core.position.PositionToken;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SessionTokenTest extends SessionFixture {
  private static final String TOKEN = "SELECT @@position_token";

  /** Connector/J references its listeners weakly, and fails once one has been collected. */
  private final List<SessionStateChangesListener> listeners = new ArrayList<>();

  @Test
  void connectionReadsAtOrAboveItsOwnWrites() throws SQLException {
    long before = getPosition(connection);
    execute(connection, "BEGIN", INCREMENT, "COMMIT");
    long written = getPosition(connection);
    execute(connection, TOTAL);
    assertThat(written).isGreaterThan(before);
    assertThat(cluster.openings.getLast().minPosition()).isEqualTo(written);
  }

  @Test
  void readRaisesToken() throws SQLException {
    Connection reader = server.connect();
    execute(reader, TOTAL);
    assertThat(getPosition(reader)).isEqualTo(getPosition(connection));
  }

  @Test
  void setAndHintPassTokenToCluster() throws SQLException {
    execute(connection, "SET position_token = '" + encodeToken(1000) + "'", TOTAL);
    for (long position = 2000; position < 2003; position++) {
      execute(
          connection,
          "SELECT /*+ POSITION_TOKEN('" + encodeToken(position) + "') */ id FROM stock");
    }
    assertThat(cluster.openings.stream().map(ObservedCluster.Opening::minPosition))
        .containsExactly(1000L, 2000L, 2001L, 2002L);
  }

  @Test
  void preparedStatementTakesTokenAsParameter() throws SQLException {
    String query = "SELECT /*+ POSITION_TOKEN(?) */ quantity FROM stock WHERE id = ?";
    try (PreparedStatement statement =
        server.connectWithOptions("mysql", "useServerPrepStmts=true").prepareStatement(query)) {
      for (int id = 1; id <= 3; id++) {
        statement.setString(1, id == 2 ? null : encodeToken(1000L * id));
        statement.setInt(2, id);
        try (ResultSet rows = statement.executeQuery()) {
          assertThat(rows.next()).isTrue();
          assertThat(rows.getInt(1)).isEqualTo(10 * id);
        }
      }
      assertThat(cluster.openings.stream().map(ObservedCluster.Opening::minPosition))
          .containsExactly(1000L, 1000L, 3000L);

      statement.setInt(1, 5);
      assertThatThrownBy(statement::executeQuery).hasMessageContaining("token");
    }
    assertThatThrownBy(() -> execute(connection, "SELECT /*+ POSITION_TOKEN(?) */ 1"))
        .hasMessageContaining("token");
  }

  @Test
  void olderTokenAndResetNeverLowerToken() throws SQLException {
    long position = getPosition(connection);
    execute(connection, "SET position_token = '" + encodeToken(1) + "'");
    connection.unwrap(JdbcConnection.class).resetServerState();
    assertThat(getPosition(connection)).isEqualTo(position);
  }

  @Test
  void resetDropsTokenThatNoReadHasReached() throws SQLException {
    long position = getPosition(connection);
    execute(connection, "SET position_token = '" + encodeToken(1000) + "'");
    execute(connection, "SELECT /*+ POSITION_TOKEN('" + encodeToken(2000) + "') */ 1");
    connection.unwrap(JdbcConnection.class).resetServerState();
    assertThat(getPosition(connection)).isEqualTo(position);
  }

  @Test
  void noTokenIsGivenForUncommittedWrites() throws SQLException {
    Connection tracking = server.connectWithOptions("mysql", "trackSessionState=true");
    List<List<String>> changes = trackChanges(tracking);
    execute(tracking, "BEGIN", INCREMENT, TOTAL);
    assertThat(changes).isEmpty();
    assertFails(tracking, TOKEN, 1568);
    assertThat(queryRow(tracking, "SHOW VARIABLES LIKE 'position_token'"))
        .isEqualTo("position_token|");
    execute(tracking, "COMMIT");
    assertThat(List.copyOf(changes))
        .containsExactly(List.of("position_token", queryRow(tracking, TOKEN)));
  }

  @Test
  void invalidTokensAreRefused() {
    for (String token : List.of("", "garbage", PositionToken.encode(7, 1), encodeToken(1) + "A")) {
      assertFails(connection, "SET position_token = '" + token + "'", 9005);
      assertFails(connection, "SELECT /*+ POSITION_TOKEN('" + token + "') */ id FROM stock", 9005);
    }
  }

  @Test
  void tokenNewerThanOpenTransactionIsRefused() throws SQLException {
    Connection writer = server.connect();
    execute(connection, "START TRANSACTION READ ONLY", TOTAL);
    execute(writer, INCREMENT);
    execute(connection, "SET position_token = '" + queryRow(writer, TOKEN) + "'");
    assertFails(connection, TOTAL, 9001);
    execute(connection, "START TRANSACTION READ ONLY");
    assertThat(queryRow(connection, TOTAL)).isEqualTo("61");
  }

  @Test
  void tokenIsSentAsSessionState() throws SQLException {
    Connection tracking = server.connectWithOptions("mysql", "trackSessionState=true");
    List<List<String>> changes = trackChanges(tracking);
    for (String statement : List.of(TOTAL, INCREMENT)) {
      changes.clear();
      execute(tracking, statement);
      assertThat(List.copyOf(changes))
          .containsExactly(List.of("position_token", queryRow(tracking, TOKEN)));
    }
  }

  @Test
  void unchangedTokenIsSentAfterCommitAndAutocommitWrite() throws SQLException {
    Connection tracking = server.connectWithOptions("mysql", "trackSessionState=true");
    List<List<String>> changes = trackChanges(tracking);
    execute(tracking, INCREMENT, "START TRANSACTION READ ONLY", TOTAL);
    for (String statement : List.of("COMMIT", "DELETE FROM stock WHERE id = 9")) {
      changes.clear();
      execute(tracking, statement);
      assertThat(List.copyOf(changes))
          .containsExactly(List.of("position_token", queryRow(tracking, TOKEN)));
    }
  }

  @Test
  void showCutReportsCutOfOpenTransaction() throws SQLException {
    execute(connection, "START TRANSACTION READ ONLY", TOTAL);
    long position = getPosition(connection);
    execute(server.connect(), INCREMENT);
    assertThat(queryRows(connection, "SHOW CUT"))
        .hasSize(3)
        .endsWith("2|%d|%d|%s".formatted(position, position, encodeToken(position)));
  }

  @Test
  void showCutOfLongSnapshotOutlivesReplicaHistory() throws SQLException {
    execute(connection, "START TRANSACTION WITH CONSISTENT SNAPSHOT");
    cluster.historyStartPosition = getPosition(connection) + 1;
    assertThat(queryRows(connection, "SHOW CUT")).hasSize(3);
  }

  @Test
  void readLogRecordsPositionAndReplica(@TempDir Path directory) throws SQLException {
    Path file = directory.resolve("reads.log");
    Connection logged = server.connect(server.startRouter(SessionLimits.DEFAULT, file));
    execute(logged, "SELECT quantity FROM stock WHERE id = 1");
    String expected =
        "\t%s\t%d\t\\d\tcopy\n"
            .formatted(queryRow(logged, "SELECT CONNECTION_ID()"), getPosition(logged));
    TestServer.waitUntil(() -> contentOf(file.toFile(), UTF_8).matches("(?s)#.*" + expected));

    execute(logged, INCREMENT, "SET read_mode = 'primary'", TOTAL);
    TestServer.waitUntil(() -> contentOf(file.toFile(), UTF_8).lines().count() >= 5);
    assertThat(contentOf(file.toFile(), UTF_8)).hasLineCount(5);
  }

  private List<List<String>> trackChanges(Connection connection) throws SQLException {
    List<List<String>> changes = new ArrayList<>();
    SessionStateChangesListener listener =
        state -> state.getSessionStateChangesList().forEach(c -> changes.add(c.getValues()));
    listeners.add(listener);
    connection
        .unwrap(JdbcConnection.class)
        .getServerSessionStateController()
        .addSessionStateChangesListener(listener);
    return changes;
  }

  private static long getPosition(Connection connection) throws SQLException {
    return PositionToken.decode(TestServer.CLUSTER_ID, queryRow(connection, TOKEN));
  }

  private static String encodeToken(long position) {
    return PositionToken.encode(TestServer.CLUSTER_ID, position);
  }

  @Test
  void forgedTokenIsRefusedAndNotKept() throws SQLException {
    String token = Sql.queryRow(connection, "SELECT @@position_token");
    String forged = PositionToken.encode(TestServer.CLUSTER_ID, Duration.ofHours(1).toNanos());

    Sql.assertFails(connection, "SET position_token = '" + forged + "'", 9001);
    Sql.assertFails(
        connection, "SELECT /*+ POSITION_TOKEN('" + forged + "') */ * FROM stock", 9001);

    assertThat(Sql.queryRow(connection, "SELECT @@position_token")).isEqualTo(token);
  }
}
