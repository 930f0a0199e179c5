package io.cellgate.cli.sessions;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static io.cellgate.cli.harness.Waiting.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.local.LocalCluster;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.server.admin.ClusterStatus;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A router with a small heap and few descriptors refuses single requests, and keeps running. */
class RouterLimitsIT {
  private static final String ROUTER_ID = "router-a-0";
  private static final int DESCRIPTOR_LIMIT = 500;
  private static final int TIMEOUT_MILLIS = 120_000;
  private static final int OVERLOADED = 9002;

  private static TestCluster cluster;

  private final List<AutoCloseable> clients = new ArrayList<>();
  private Process router;
  private String database;
  private Connection connection;

  @BeforeAll
  static void startCluster() {
    cluster =
        TestCluster.start(
            LocalCluster.Options.DEFAULT.withShardCount(2).withLinkRoundTrip(Duration.ofMillis(2)));
    cluster.kill(ROUTER_ID);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void startRouter() throws IOException, SQLException {
    ProcessBuilder builder =
        ProcessLauncher.createCommand(
            "router", "--config", cluster.getConfig().getFile().toString(), "--id", ROUTER_ID);
    builder
        .command()
        .addAll(
            0, List.of("bash", "-c", "ulimit -n " + DESCRIPTOR_LIMIT + " && exec \"$@\"", "bash"));
    builder.environment().put("CELLGATE_JAVA_OPTIONS", "-Xms256m -Xmx256m -Xmn48m");
    router =
        builder
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
            .start();
    waitUntil("the router accepts connections", RouterLimitsIT::canConnect);
    cluster.waitUntilServing();
    database = cluster.createDatabase();
    connection = connect();
    execute(connection, "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, c INT, body LONGTEXT)");
  }

  @AfterEach
  void stopRouter() throws Exception {
    try {
      assertThat(router.isAlive()).as(Files.readString(getLogFile())).isTrue();
      assertThat(queryRows(connection, "SELECT 1")).containsExactly("1");
    } finally {
      router.destroyForcibly().waitFor();
      for (AutoCloseable client : clients) {
        client.close();
      }
    }
  }

  @Test
  void concurrentLargeInsertsCommitOrAreRefused() throws Exception {
    int rowCount = 40_000;
    List<Callable<Integer>> inserts = new ArrayList<>();
    for (int index = 0; index < 36; index++) {
      Connection writer = connect();
      String sql =
          IntStream.range(index * rowCount, (index + 1) * rowCount)
              .mapToObj(id -> "(" + id + ",1,2,3,4)")
              .collect(Collectors.joining(",", "INSERT INTO t VALUES ", ""));
      inserts.add(() -> findErrorCode(writer, sql));
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      assertThat(executor.invokeAll(inserts).stream().map(Future::resultNow))
          .containsOnly(0, OVERLOADED);
    }
  }

  @Test
  void concurrentLargeValuesAreComputedOrRefused() throws Exception {
    String sql =
        IntStream.range(0, 5)
            .mapToObj("@v%d = REPEAT('x', 15000000)"::formatted)
            .collect(Collectors.joining(", ", "SET ", ""));
    List<Callable<Integer>> statements = new ArrayList<>();
    for (int index = 0; index < 32; index++) {
      Connection client = connect();
      statements.add(() -> findErrorCode(client, sql));
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      // Error 1226 comes after all values have been computed.
      assertThat(executor.invokeAll(statements).stream().map(Future::resultNow))
          .isSubsetOf(1226, OVERLOADED);
    }
    assertThat(findErrorCode(connection, sql)).isEqualTo(1226);
    assertThat(findErrorCode(connection, sql + ", @last = REPEAT('x', 16000000)")).isEqualTo(3170);
  }

  @Test
  void smallHeapLowersTheConnectionLimit() throws SQLException {
    assertThat(queryRows(connection, "SELECT @@max_connections BETWEEN 2000 AND 2200"))
        .containsExactly("1");
  }

  /** Without a limit, 186 of these tables exhaust the heap. */
  @Test
  void catalogStopsGrowingBeforeItFillsTheHeap() throws SQLException {
    String members =
        IntStream.range(0, 20_000).mapToObj("'%x'"::formatted).collect(Collectors.joining(","));
    String column = "kind ENUM(" + members + ")";
    String definition = " (id INT PRIMARY KEY, " + column + ")";
    try {
      int tableCount = 0;
      while (tableCount < 100
          && findErrorCode(connection, "CREATE TABLE large" + tableCount + definition) == 0) {
        tableCount++;
      }

      assertThat(tableCount).isBetween(70, 99);
      assertThat(findErrorCode(connection, "ALTER TABLE t ADD " + column)).isEqualTo(1235);
      assertThat(findErrorCode(connection, "CREATE TEMPORARY TABLE extra" + definition))
          .isEqualTo(1235);
      execute(
          connection, "TRUNCATE large1", "DROP TABLE large0", "CREATE TABLE extra" + definition);
    } finally {
      execute(connection, "DROP DATABASE " + database);
    }
  }

  @Test
  void statementThatNeverFitsIsNotRetryable() {
    assertThat(findErrorCode(connection, "SELECT 1 IN (" + "0,".repeat(900_000) + "1)"))
        .isEqualTo(3170);
  }

  @Test
  void unreadRowsAreRefusedBeyondTheirBudget() throws Exception {
    execute(connection, "INSERT INTO t (id, body) VALUES (1, REPEAT('x', 12000000))");
    String query = "SELECT body FROM t WHERE id = 1";
    List<Connection> readers = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      Connection reader = connect();
      readers.add(reader);
      // This fetch size makes the driver read only the column definitions.
      Statement statement = reader.createStatement();
      statement.setFetchSize(Integer.MIN_VALUE);
      statement.execute(query);
    }
    assertThat(findErrorCode(connection, query)).isEqualTo(OVERLOADED);
    for (Connection reader : readers) {
      reader.abort(Runnable::run);
    }
    waitUntil(
        "the rows of closed connections are released", () -> findErrorCode(connection, query) == 0);
  }

  @Test
  void connectionsBeyondDescriptorLimitAreRefused() throws SQLException {
    // Only several administrators together can take the connections that root must leave.
    List<String> users = IntStream.range(0, 10).mapToObj(index -> "admin" + index).toList();
    for (String user : users) {
      execute(
          connection,
          "CREATE USER " + user + " IDENTIFIED BY 'secret'",
          "GRANT ALL ON *.* TO " + user + " WITH GRANT OPTION");
    }
    String url = cluster.getJdbcUrl(TestCluster.Driver.MYSQL, "a", database);
    connectUntilRefused();

    List<String> messages = new ArrayList<>();
    for (String user : users) {
      messages.add(
          connectUntilRefused(() -> clients.add(DriverManager.getConnection(url, user, "secret"))));
    }

    assertThat(messages).anyMatch(message -> message.contains("open files leaves"));
  }

  @Test
  void accountAtDescriptorLimitLeavesConnectionsForAnother() throws SQLException {
    execute(
        connection, "CREATE USER reader IDENTIFIED BY 'secret'", "GRANT SELECT ON *.* TO reader");
    String url = cluster.getJdbcUrl(TestCluster.Driver.MYSQL, "a", database);
    // A new router's capacity shrinks until it has counted its connections to the nodes.
    waitUntil(
        "another account logs in after root is refused",
        () -> {
          connectUntilRefused();
          try (Connection _ = DriverManager.getConnection(url, "reader", "secret")) {
            return true;
          } catch (SQLException e) {
            assertThat(e.getErrorCode()).isEqualTo(1040);
            for (AutoCloseable client : clients) {
              client.close();
            }
            clients.clear();
            return false;
          }
        });
  }

  /** These connections log in, because a socket that does not is closed for a new one after 1 s. */
  private void connectUntilRefused() {
    var _ = connectUntilRefused(this::connect);
  }

  /** Returns the message of the refusal. */
  private static String connectUntilRefused(Callable<?> openConnection) {
    return assertThatThrownBy(
            () -> {
              for (int index = 0; index < DESCRIPTOR_LIMIT; index++) {
                openConnection.call();
              }
            })
        .hasMessageContaining("Too many connections")
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getErrorCode()).isEqualTo(1040))
        .actual()
        .getMessage();
  }

  @Test
  void fullRouterRaisesADocumentedAlertAndStaysReady() throws IOException {
    connectUntilRefused();
    String rules = Files.readString(Path.of("../prometheus/alerts.yml"));

    ClusterStatus.Router status = cluster.getStatus().routers().getFirst();

    assertThat(status.problem()).isEmpty();
    assertThat(status.process().counters())
        .anySatisfy((name, count) -> {
          assertThat(count).isPositive();
          assertThat(rules.contains("expr: rate(cellgate_" + name + "[1m]) > 0\n")).isTrue();
        });
  }

  private Connection connect() throws SQLException {
    Connection result = cluster.connect("a", database);
    result.setNetworkTimeout(Runnable::run, TIMEOUT_MILLIS);
    clients.add(() -> result.abort(Runnable::run));
    return result;
  }

  private static boolean canConnect() {
    try (Connection _ = cluster.connect("a")) {
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  private static Path getLogFile() {
    return cluster.getDataDirectory().resolve("limited-router.log");
  }

  /** Returns 0 if {@code sql} succeeds. */
  private static int findErrorCode(Connection client, String sql) {
    try {
      execute(client, sql);
      return 0;
    } catch (SQLException e) {
      return e.getErrorCode() == 0 ? -1 : e.getErrorCode();
    }
  }
}
