package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.TestServer.waitUntil;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.router.session.LoopBalancer.Plan;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SessionMovesTest {
  private static final String MOVED_COUNTER = "router_moved_sessions_total";

  private TestServer server;
  private int port;

  @BeforeEach
  void startServer() throws SQLException {
    server = new TestServer();
    port = server.startRouterWithTwoLoops(null);
  }

  @AfterEach
  void stopServer() throws SQLException {
    server.close();
  }

  @Test
  void planDividesTheSessionsThatRunCommands() throws SQLException {
    List<Connection> connections = openConnections(8, "");
    setPlan(new double[] {0.75, 0.25}, new double[] {0, 1});

    for (int round = 0; round < 3; round++) {
      for (Connection connection : connections) {
        execute(connection, "SELECT 1");
      }
    }

    assertThat(countSessionsByLoop()).containsExactly(6, 2);
  }

  @Test
  void inactiveLoopGivesUpItsSessions() throws SQLException {
    Connection connection = openConnections(1, "").getFirst();
    swapLoops();
    execute(connection, "SELECT 1");
    waitUntil(() -> server.getCounter(MOVED_COUNTER) == 1);

    server.getLastState().moves.setPlan(new Plan(1, new double[][] {{1}, {1}}));
    execute(connection, "SELECT 1");

    waitUntil(() -> server.getCounter(MOVED_COUNTER) == 2);
    assertThat(countSessionsByLoop()).containsExactly(1, 0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          START TRANSACTION READ ONLY | COMMIT
          SELECT GET_LOCK('job', 0)   | SELECT RELEASE_LOCK('job')
          """)
  void sessionStaysWhileItHoldsStateOfItsLoop(String begin, String end) throws SQLException {
    Connection connection = openConnections(1, "").getFirst();
    execute(connection, begin);
    swapLoops();
    execute(connection, "SELECT 1", "SELECT 1");
    assertThat(countSessionsByLoop()).containsExactly(1, 0);

    execute(connection, end);

    waitUntil(() -> server.getCounter(MOVED_COUNTER) == 1);
    assertThat(countSessionsByLoop()).containsExactly(0, 1);
  }

  @Test
  void sessionStaysWhileItHasAnOpenCursor() throws SQLException {
    Connection connection = openConnections(1, "useCursorFetch=true").getFirst();
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT 1 UNION SELECT 2 UNION SELECT 3")) {
      statement.setFetchSize(1);
      ResultSet rows = statement.executeQuery();
      swapLoops();
      assertThat(List.of(rows.next(), rows.next())).containsOnly(true);
      assertThat(countSessionsByLoop()).containsExactly(1, 0);
    }
    execute(connection, "SELECT 1");

    waitUntil(() -> server.getCounter(MOVED_COUNTER) == 1);
  }

  @Test
  void movedSessionKeepsItsIdleTimeout() throws SQLException {
    Connection connection = openConnections(1, "").getFirst();
    swapLoops();
    execute(connection, "SET wait_timeout = 1");

    waitUntil(() -> server.getCounter(MOVED_COUNTER) == 1);
    waitUntil(() -> countSessionsByLoop().equals(List.of(0, 0)));
  }

  /** Every command is followed by a move, beside other sessions' moves and visits of all loops. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sessionsKeepTheirStateAndAreFoundOnceWhileTheyMove(boolean usesTls) throws Exception {
    port = usesTls ? server.startRouterWithTwoLoops(createTlsContext()) : port;
    List<Connection> connections = openConnections(4, "useServerPrepStmts=true");
    AtomicBoolean isStopping = new AtomicBoolean();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<Boolean>> clients =
          connections.stream()
              .map(connection -> executor.submit(() -> countUntilStopped(connection, isStopping)))
              .toList();
      try {
        while (server.getCounter(MOVED_COUNTER) < 2000
            && clients.stream().noneMatch(Future::isDone)) {
          assertThat(
                  server
                      .getLastState()
                      .visitLoops(loop -> List.copyOf(loop.sessions.keySet()))
                      .get(60, SECONDS))
              .hasSize(connections.size())
              .doesNotHaveDuplicates();
          Thread.sleep(1);
        }
      } finally {
        isStopping.set(true);
      }
      for (Future<Boolean> client : clients) {
        assertThat(client.get()).isTrue();
      }
    }
  }

  @Test
  void sessionThatDisconnectsDuringItsMoveIsClosed() throws SQLException {
    for (int round = 0; round < 100; round++) {
      Connection connection = openConnections(1, "").getFirst();
      swapLoops();
      execute(connection, "SELECT 1");
      connection.abort(Runnable::run);
    }

    waitUntil(() -> server.getLastState().getConnectionCount() == 0);
    assertThat(countSessionsByLoop()).containsExactly(0, 0);
  }

  private boolean countUntilStopped(Connection connection, AtomicBoolean isStopping)
      throws SQLException {
    try (Statement update = connection.createStatement();
        PreparedStatement query = connection.prepareStatement("SELECT @count + ?")) {
      update.execute("SET @count = 0");
      for (long count = 1; !isStopping.get(); count++) {
        swapLoops();
        update.execute("SET @count = @count + 1");
        swapLoops();
        query.setLong(1, count);
        ResultSet rows = query.executeQuery();
        assertThat(rows.next()).isTrue();
        assertThat(rows.getLong(1)).isEqualTo(2 * count);
      }
    }
    return true;
  }

  // The replacement of SelfSignedCertificate is in another library.
  @SuppressWarnings("deprecation")
  private static SslContext createTlsContext() throws Exception {
    SelfSignedCertificate certificate = new SelfSignedCertificate();
    return SslContextBuilder.forServer(certificate.key(), certificate.cert()).build();
  }

  private List<Connection> openConnections(int count, String options) throws SQLException {
    List<Connection> connections = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      connections.add(server.connect("mysql", port, "?" + options, "root", TestServer.PASSWORD));
    }
    return connections;
  }

  private void swapLoops() {
    setPlan(new double[] {0, 1}, new double[] {1, 0});
  }

  private void setPlan(double[] firstLoopShares, double[] secondLoopShares) {
    server
        .getLastState()
        .moves
        .setPlan(new Plan(2, new double[][] {firstLoopShares, secondLoopShares}));
  }

  private List<Integer> countSessionsByLoop() {
    return server.getLastState().visitLoops(loop -> List.of(loop.sessions.size())).join();
  }
}
