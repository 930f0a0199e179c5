package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** What each connection holds in small amounts counts against the limits of the router. */
class ConnectionMemoryTest extends SessionFixture {
  private static final int MEMORY_BYTES = 100_000;
  private static final String HOLD_MEMORY = "SET @a = REPEAT('x', 99000)";
  private static final String RAISE_WARNINGS = "SELECT 0" + " + 'x'".repeat(100);

  @Test
  void savepointsAreChargedUntilRemoved() throws SQLException {
    int port = startRouter(10);
    Connection holder = server.connect(port);
    Connection other = server.connect(port);
    execute(holder, "BEGIN");
    for (int index = 0; index < 20; index++) {
      execute(holder, "SAVEPOINT " + "s".repeat(200) + index);
    }
    assertFails(other, HOLD_MEMORY, 9002);

    execute(holder, "ROLLBACK TO SAVEPOINT " + "s".repeat(200) + 0);
    for (int round = 0; round < 20; round++) {
      execute(holder, "SAVEPOINT repeated");
    }
    execute(other, HOLD_MEMORY);
    holder.close();
    TestServer.waitUntil(
        () -> catchThrowable(() -> execute(other, "SET @a = REPEAT('x', 99800)")) == null);
  }

  @Test
  void savepointWithoutMemoryKeepsItsTransaction() throws SQLException {
    int port = startRouter(10);
    Connection client = server.connect(port);
    execute(client, "BEGIN", INCREMENT);
    execute(server.connect(port), "SET @a = REPEAT('x', 99800)");

    assertFails(client, "SAVEPOINT " + "s".repeat(200), 9002);
    execute(client, INCREMENT, "COMMIT");

    assertThat(queryRow(client, TOTAL)).isEqualTo("62");
  }

  @Test
  void singleShortSavepointNeedsNoMemory() throws SQLException {
    int port = startRouter(10);
    Connection client = server.connect(port);
    execute(client, "BEGIN", INCREMENT);
    execute(server.connect(port), "SET @a = REPEAT('x', 99800)");
    String name = "s".repeat(32);

    execute(client, "SAVEPOINT " + name, INCREMENT, "SAVEPOINT " + name, INCREMENT);
    assertFails(client, "SAVEPOINT " + "t".repeat(32), 9002);
    execute(client, "ROLLBACK TO " + name, "COMMIT");

    assertThat(queryRow(client, TOTAL)).isEqualTo("62");
  }

  @Test
  void warningsAreChargedUntilReplaced() throws SQLException {
    int port = startRouter(10);
    Connection holder = server.connect(port);
    Connection other = server.connect(port);
    execute(holder, RAISE_WARNINGS);
    assertThat(queryRows(holder, "SHOW WARNINGS")).hasSize(100);
    assertFails(other, HOLD_MEMORY, 9002);

    execute(holder, "SELECT 1");
    execute(other, HOLD_MEMORY, "SET @a = NULL");
    execute(holder, RAISE_WARNINGS);
    holder.close();
    TestServer.waitUntil(() -> catchThrowable(() -> execute(other, HOLD_MEMORY)) == null);
  }

  @Test
  void warningsWithoutMemoryAreCountedAndTheirListEndsWithTheCause() throws SQLException {
    int port = startRouter(10);
    execute(server.connect(port), HOLD_MEMORY);
    Connection client = server.connect(port);

    execute(client, RAISE_WARNINGS);
    assertThat(queryRow(client, "SHOW COUNT(*) WARNINGS")).isEqualTo("100");
    List<String> warnings = queryRows(client, "SHOW WARNINGS");
    assertThat(warnings).hasSizeBetween(2, 99);
    assertThat(warnings.subList(0, warnings.size() - 1))
        .allMatch(warning -> warning.startsWith("Warning|1292|"));
    assertThat(warnings.getLast()).startsWith("Warning|9002|").contains("100 conditions");
    assertThat(queryRows(client, "SHOW WARNINGS")).isEqualTo(warnings);
    assertThat(queryRows(client, "SHOW ERRORS")).isEmpty();

    assertFails(client, RAISE_WARNINGS.replace("SELECT", "SET @b =") + " + 1e308 * 10", 1690);
    assertThat(queryRow(client, "SHOW ERRORS")).startsWith("Error|9002|");
  }

  @Test
  void driverReadsWarningsOfCommittedWriteWithoutMemory() throws SQLException {
    int port = startRouter(10);
    Connection client = server.connect(port);
    execute(client, "CREATE TABLE events (id INT PRIMARY KEY)");
    execute(server.connect(port), HOLD_MEMORY);

    try (Statement statement = client.createStatement()) {
      assertThat(
              statement.executeUpdate("INSERT IGNORE INTO events VALUES (1)" + ", (1)".repeat(100)))
          .isEqualTo(1);
      // The last code shows that the router had no memory for the list.
      assertThat(
              Stream.iterate(statement.getWarnings(), Objects::nonNull, SQLWarning::getNextWarning)
                  .map(SQLWarning::getErrorCode)
                  .distinct())
          .containsExactly(1062, 9002);
    }
    assertThat(queryRows(client, "SELECT id FROM events")).containsExactly("1");
  }

  @Test
  void incompletePayloadWithoutMemoryClosesItsConnection() throws IOException {
    try (Socket socket = openSocket(startRouter(10))) {
      byte[] packetStart = new byte[1900];
      packetStart[1] = 0x3E;
      packetStart[3] = 1;
      socket.getOutputStream().write(packetStart);

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void socketWithoutLoginYieldsToANewConnection() throws IOException, SQLException {
    int port = startRouter(2);
    Connection established = server.connect(port);
    try (Socket socket = openSocket(port)) {
      TestServer.waitUntil(() -> catchThrowable(() -> server.connect(port)) == null);

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
      assertFails(() -> server.connect(port), 1040);
      execute(established, TOTAL);
    }
  }

  /** Only Linux has a second loopback address by default. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void socketsOfOneAddressYieldToAnotherAddressAtOnce() throws IOException, SQLException {
    int maxConnections = 12;
    int port = startRouter(maxConnections);
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < maxConnections) {
        sockets.add(openSocket(port, InetAddress.ofLiteral("127.0.0.2")));
      }

      execute(server.connect(port), TOTAL);
      assertThat(sockets.getFirst().getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  private static Socket openSocket(int port) throws IOException {
    return openSocket(port, InetAddress.getLoopbackAddress());
  }

  /** Returns a connection that has read the greeting. */
  private static Socket openSocket(int port, InetAddress localAddress) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port, localAddress, 0);
    socket.setSoTimeout(20_000);
    socket.getInputStream().skipNBytes(socket.getInputStream().read() + 3);
    return socket;
  }

  private int startRouter(int maxConnections) {
    Duration timeout = Duration.ofMinutes(10);
    return server.startRouter(
        new SessionLimits(maxConnections, 1 << 20, 9, 9, 1, timeout, timeout, MEMORY_BYTES), null);
  }
}
