package io.cellgate.router.session;

import static io.cellgate.router.session.Sql.assertFails;
import static io.cellgate.router.session.Sql.execute;
import static io.cellgate.router.session.Sql.queryRow;
import static io.cellgate.router.session.Sql.queryRows;
import static io.cellgate.router.session.Sql.readRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatementTest extends SessionFixture {
  private static final String CREATED_PLANS = "sql_created_plans_total";

  @ParameterizedTest
  @CsvSource({"mysql, false", "mysql, true", "mariadb, false", "mariadb, true"})
  void valuesOfEveryTypeRoundTrip(String driver, boolean isBinary) throws SQLException {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("INT PRIMARY KEY", Integer.MIN_VALUE);
    values.put("TINYINT", (byte) -128);
    values.put("SMALLINT UNSIGNED", 65535);
    values.put("MEDIUMINT", -8388608);
    values.put("BIGINT", Long.MIN_VALUE);
    values.put("BIGINT UNSIGNED", new BigDecimal("18446744073709551615"));
    values.put("BOOLEAN", true);
    values.put("BIT", true);
    values.put("DECIMAL(20, 4)", new BigDecimal("-1234567890.1200"));
    values.put("FLOAT", 1.25f);
    values.put("DOUBLE", -1.0e-300);
    values.put("VARCHAR(20)", "it's \\ é 😀");
    values.put("TEXT", "x".repeat(300));
    values.put("BLOB", new byte[] {0, -1, '\'', '\\', -61});
    values.put("JSON", "[1, 2]");
    values.put("ENUM('a', 'b')", "b");
    values.put("DATE", LocalDate.of(2024, 2, 29));
    values.put("TIME(3)", LocalTime.of(23, 4, 5, 120_000_000));
    values.put("DATETIME(6)", LocalDateTime.of(2024, 2, 29, 1, 2, 3, 4000));
    List<String> types = List.copyOf(values.keySet());
    List<Object> expected = List.copyOf(values.values());
    Connection client = server.connectWithOptions(driver, "useServerPrepStmts=" + isBinary);
    execute(
        client,
        IntStream.range(0, types.size())
            .mapToObj(index -> "c" + index + " " + types.get(index))
            .collect(Collectors.joining(", ", "CREATE TABLE t (", ")")),
        "INSERT INTO t (c0) VALUES (0)");
    PreparedStatement insert =
        client.prepareStatement("INSERT INTO t VALUES (?" + ", ?".repeat(types.size() - 1) + ")");
    for (int index = 0; index < expected.size(); index++) {
      insert.setObject(index + 1, expected.get(index));
    }
    insert.execute();
    ResultSet rows = client.prepareStatement("SELECT * FROM t ORDER BY c0").executeQuery();
    assertThat(rows.next()).isTrue();
    for (int index = 0; index < expected.size(); index++) {
      Object actual = rows.getObject(index + 1, expected.get(index).getClass());
      assertThat(actual).as(types.get(index)).isEqualTo(expected.get(index));
    }
    assertThat(readRows(rows)).containsExactly("0" + "|null".repeat(types.size() - 1));
  }

  @ParameterizedTest
  @CsvSource({"mysql", "mariadb"})
  void rowLargerThanOnePacketRoundTripsAsLongData(String driver) throws SQLException {
    byte[] content = new byte[9 << 20];
    new SplittableRandom(1).nextBytes(content);
    Connection client =
        server.connectWithOptions(driver, "useServerPrepStmts=true&maxAllowedPacket=67108864");
    PreparedStatement select = client.prepareStatement("SELECT ?, ?");
    select.setBinaryStream(1, new ByteArrayInputStream(content));
    select.setBytes(2, content);
    ResultSet row = select.executeQuery();
    assertThat(row.next()).isTrue();
    assertThat(Arrays.equals(row.getBytes(1), content)).isTrue();
    assertThat(Arrays.equals(row.getBytes(2), content)).isTrue();
  }

  @Test
  void statementsOfOneShapeArePlannedOnce() throws SQLException {
    long planCount = server.getCounter(CREATED_PLANS);
    for (int id = 1; id <= 3; id++) {
      assertThat(queryRow(connection, "SELECT quantity FROM stock WHERE id = " + id))
          .isEqualTo(id + "0");
    }
    assertThat(server.getCounter(CREATED_PLANS)).isEqualTo(planCount + 1);
  }

  @Test
  void cachedPlansAreSeparateForEachDatabase() throws SQLException {
    Connection client = server.connectWithOptions("mysql", "useServerPrepStmts=true");
    PreparedStatement prepared = client.prepareStatement(TOTAL);
    execute(client, TOTAL, "CREATE DATABASE other", "USE other");
    execute(client, "CREATE TABLE stock (quantity INT PRIMARY KEY)", "INSERT stock VALUES (7)");
    assertThat(queryRow(client, TOTAL)).isEqualTo("7");
    assertThat(readRows(prepared.executeQuery())).containsExactly("60");
    execute(client, "DROP DATABASE other");
    assertFails(client, TOTAL, 1046);
  }

  @Test
  void ddlOnAnotherRouterInvalidatesCachedPlans() throws SQLException {
    String select = "SELECT * FROM stock WHERE id = 1";
    // Connector/J cannot read a prepared statement's result once it has more columns than before.
    Connection client = server.connectWithOptions("mariadb", "useServerPrepStmts=true");
    PreparedStatement prepared = client.prepareStatement(select);
    Connection other = server.connect(server.startRouter(SessionLimits.DEFAULT, null));
    prepared.execute();
    execute(other, "ALTER TABLE stock ADD COLUMN note CHAR(1) DEFAULT 'n'");
    assertThat(readRows(prepared.executeQuery())).containsExactly("1|10|n");
    execute(other, "CREATE TABLE added (id INT PRIMARY KEY)");
    assertThat(queryRows(client, "SELECT * FROM added")).isEmpty();
    execute(other, "DROP TABLE stock");
    assertFails(prepared::execute, 1146);
  }

  @Test
  void multiStatementsRunInOrderAndStopAtFirstError() throws SQLException {
    assertFails(connection, INCREMENT + "; " + INCREMENT, 1064);
    assertFails(connection, "CREATE PROCEDURE p() BEGIN SELECT 1; END", 1235);
    Connection client = server.connectWithOptions("mysql", "allowMultiQueries=true");
    Statement statement = client.createStatement();
    statement.execute(TOTAL + ";" + "SET @a = 1;".repeat(5000) + INCREMENT + ";" + TOTAL + ";");
    assertThat(readRows(statement.getResultSet())).containsExactly("60");
    assertFails(client, INCREMENT + "; SELECT nothing; " + INCREMENT, 1054);
    assertThat(queryRow(client, TOTAL)).isEqualTo("62");
  }

  @Test
  void rowCountsFollowFoundRowsFlag() throws SQLException {
    String update = "UPDATE stock SET quantity = 10 WHERE id < 3";
    Connection affected = server.connectWithOptions("mysql", "useAffectedRows=true");
    assertThat(affected.createStatement().executeUpdate(update)).isEqualTo(1);
    assertThat(connection.createStatement().executeUpdate(update)).isEqualTo(2);
  }

  @Test
  void generatedKeyIsReturnedAndRemembered() throws SQLException {
    execute(connection, "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, v INT)");
    Statement statement = connection.createStatement();
    statement.executeUpdate("INSERT INTO t (v) VALUES (1), (2)", Statement.RETURN_GENERATED_KEYS);
    List<String> keys = readRows(statement.getGeneratedKeys());
    assertThat(queryRows(connection, "SELECT id FROM t ORDER BY v")).isEqualTo(keys);
    assertThat(queryRow(connection, "SELECT LAST_INSERT_ID()")).isEqualTo(keys.getFirst());
  }

  @Test
  void malformedPacketClosesOnlyItsConnection() throws Exception {
    int port = server.startRouter(SessionLimits.DEFAULT, null);
    Connection bystander = server.connect(port);
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("sequence id");
    }
    assertThat(queryRow(bystander, TOTAL)).isEqualTo("60");
  }

  @Test
  void unreadResultPausesItsScanButNotOtherConnections() throws SQLException {
    int rowCount = 640;
    execute(connection, "CREATE TABLE t (id INT PRIMARY KEY, body MEDIUMTEXT)");
    for (int id = 0; id < rowCount; id++) {
      execute(connection, "INSERT INTO t VALUES (" + id + ", REPEAT('x', 100000))");
    }
    Statement streaming = server.connect().createStatement();
    streaming.setFetchSize(Integer.MIN_VALUE);
    ResultSet rows = streaming.executeQuery("SELECT * FROM t");
    // Each round trip lets the scan's queued batches run, so an unbounded scan would finish.
    for (int index = 0; index < rowCount; index++) {
      execute(connection, TOTAL);
    }
    assertThat(queryRows(connection, "SHOW PROCESSLIST"))
        .anyMatch(row -> row.endsWith("SELECT * FROM t"));
    assertThat(readRows(rows)).hasSize(rowCount);

    streaming.executeQuery("SELECT * FROM t");
    streaming.getConnection().abort(Runnable::run);
    TestServer.waitUntil(() -> cluster.openSessionCount.get() == 0);
  }
}
