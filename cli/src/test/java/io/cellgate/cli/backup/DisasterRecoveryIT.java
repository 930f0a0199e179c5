package io.cellgate.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.DataLoss;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/disaster-recovery.md in order, on local clusters. */
class DisasterRecoveryIT {
  private static final Path GUIDE = Path.of("../docs/disaster-recovery.md");
  private static final int READ_ONLY_SERVER = 1290;
  private static final int NO_REFERENCED_ROW = 1452;
  private static final int DUPLICATE_KEY = 1062;

  /** The guide's margin between the restored time and the wrong statement. */
  private static final Duration TIME_MARGIN = Duration.ofSeconds(1);

  /** Each finds its rows only if they and their index entries are on the right shards. */
  private static final List<String> QUERIES =
      Stream.of(
              "SELECT * FROM buyers WHERE id IN (%s)",
              "SELECT * FROM buyers WHERE number IN (%s)",
              "SELECT * FROM sellers WHERE id IN (%s)",
              "SELECT * FROM orders WHERE id IN (%s)",
              "SELECT * FROM orders WHERE buyer_id IN (%s)",
              "SELECT * FROM orders WHERE seller_id IN (%s)")
          .flatMap(query ->
              IntStream.rangeClosed(1, 20).mapToObj(id -> query.formatted(id) + " ORDER BY id"))
          .toList();

  @TempDir private Path directory;
  private final Deque<String> commands = new ArrayDeque<>();
  private final Map<String, String> replacements = new HashMap<>(Map.of("--config", "--data-dir"));

  @Test
  void recoversFromAWrongDeleteAndFromDataLoss() throws Exception {
    Files.readAllLines(GUIDE).stream()
        .filter(line -> line.startsWith("cellgate "))
        .forEach(commands::add);
    replacements.put("/backups/shop", directory.resolve("archive").toString());
    List<String> expectedRows;
    try (TestCluster main = startCluster("main.json", 2);
        RunningCommand backup = startNextCommand()) {
      createBuyers(main);
      backup.waitForOutput("is complete");
      assertThat(runNextCommand()).contains("is complete").doesNotContain("No running");
      Waiting.waitUntil(
          "a node reports the lag",
          () -> readNodeMetrics(main).contains("\ncellgate_node_backup_lag_seconds"));
      assertThat(runNextCommand()).contains("checksums match");
      assertThat(runNextCommand()).doesNotContain("Deleted");
      try (TestCluster standby = startCluster("standby.json", 3);
          RunningCommand restore = startNextCommand()) {
        restore.waitForOutput("Following at");
        createOrders(main);
        undoWrongDelete(main, standby);

        DataLoss loss =
            DataLoss.stopSurvivors(main, main.getConfig().getReplicas(0).getLast().id());
        executeStatements(main, "UPDATE orders SET seller_id = 1 + id % 3");
        List<String> rowsBeforeLoss = readRows(main);
        Waiting.waitUntil(
            "the standby has all rows", () -> readRows(standby).equals(rowsBeforeLoss));
        loss.discardLaterWrites();
        backup.waitForOutput("Backup 000003");
        assertThat(backup.getOutput()).contains("has forked");
        assertThat(restore.waitForExit().requireFailure()).contains("restore --end");
        assertReadOnly(standby);
        runNextCommand();
        assertThat(readRows(standby)).isEqualTo(rowsBeforeLoss);
        assertWritable(standby);
      }
      Waiting.waitUntil("the global indexes are rebuilt", () -> hasOnlyVisibleIndexes(main));
      executeStatements(main, "UPDATE orders SET seller_id = 20 WHERE id = 1");
      expectedRows = readRows(main);
      backup.terminateProcess().requireSuccess();
    }
    try (TestCluster replacement = startCluster("new.json", 2)) {
      assertThat(runNextCommand()).contains("Restoring backup 000003");
      assertThat(readRows(replacement)).isEqualTo(expectedRows);
    }
    assertThat(commands).isEmpty();
  }

  private void undoWrongDelete(TestCluster main, TestCluster standby) throws Exception {
    List<String> expectedRows = readRows(main);
    assertThat(expectedRows).hasSize(QUERIES.size());
    Thread.sleep(TIME_MARGIN);
    replacements.put("2027-01-09T18:30:00Z", OffsetDateTime.now(ZoneOffset.ofHours(2)).toString());
    Thread.sleep(TIME_MARGIN);
    executeStatements(main, "DELETE FROM buyers WHERE id > 5");
    Waiting.waitUntil("the archive has the DELETE", () -> readRows(standby).equals(readRows(main)));
    assertReadOnly(standby);
    assertThat(runNextCommand()).contains("000001-", "000002-");
    try (TestCluster scratch = startCluster("scratch.json", 4)) {
      runNextCommand();
      assertThat(readRows(scratch)).isEqualTo(expectedRows);
      assertWritable(scratch);
    }
  }

  private static void createBuyers(TestCluster cluster) throws SQLException {
    executeStatements(
        cluster,
        "CREATE TABLE buyers (id INT PRIMARY KEY, number INT UNIQUE)",
        IntStream.rangeClosed(1, 20)
            .mapToObj(id -> "(%d, %d)".formatted(id, 21 - id))
            .collect(Collectors.joining(",", "INSERT INTO buyers VALUES ", "")));
  }

  private static void createOrders(TestCluster cluster) throws SQLException {
    executeStatements(
        cluster,
        "CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, buyer_id INT NOT NULL, seller_id INT)",
        "INSERT INTO orders SELECT id, 1 + id % 7, number FROM buyers",
        "CREATE TABLE sellers (PRIMARY KEY (id)) SELECT seller_id AS id FROM orders",
        "CREATE INDEX by_seller ON orders (seller_id) GLOBAL",
        "ALTER TABLE orders ADD FOREIGN KEY (buyer_id) REFERENCES buyers (id) ON DELETE CASCADE",
        "ALTER TABLE orders PARTITION BY KEY (buyer_id)",
        "UPDATE orders SET buyer_id = buyer_id + 9 WHERE id > 12");
  }

  private static void assertReadOnly(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect("a")) {
      for (String sql :
          List.of(
              "INSERT INTO buyers VALUES (99, 99)", "DELETE FROM orders", "DROP TABLE orders")) {
        assertThat(Queries.executeForCode(connection, sql)).as(sql).isEqualTo(READ_ONLY_SERVER);
      }
    }
  }

  private static void assertWritable(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(connection, "INSERT INTO orders VALUES (NULL, 1, 1)");
      assertThat(Queries.queryRows(connection, "SELECT LAST_INSERT_ID() > 20"))
          .containsExactly("1");
      assertThat(Queries.executeForCode(connection, "INSERT INTO orders VALUES (NULL, 99, 1)"))
          .isEqualTo(NO_REFERENCED_ROW);
      assertThat(Queries.executeForCode(connection, "INSERT INTO buyers VALUES (99, 20)"))
          .isEqualTo(DUPLICATE_KEY);
    }
  }

  private static List<String> readRows(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(connection, "SET read_mode = 'strong'");
      List<String> rows = new ArrayList<>();
      for (String query : QUERIES) {
        rows.addAll(Queries.queryRows(connection, query));
      }
      return rows;
    }
  }

  private static boolean hasOnlyVisibleIndexes(TestCluster cluster) throws SQLException {
    try (Connection connection = cluster.connect("a")) {
      return Queries.queryRows(
              connection, "SELECT 1 FROM information_schema.statistics WHERE is_visible = 'NO'")
          .isEmpty();
    }
  }

  static String readNodeMetrics(TestCluster cluster) throws IOException {
    int port = cluster.getConfig().getProcess("node-a-0").httpPort();
    try (InputStream page =
        URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
      return new String(page.readAllBytes(), UTF_8);
    }
  }

  private static void executeStatements(TestCluster cluster, String... statements)
      throws SQLException {
    try (Connection connection = cluster.connect("a")) {
      Queries.execute(connection, statements);
    }
  }

  private TestCluster startCluster(String topologyFile, int shardCount) {
    TestCluster cluster =
        TestCluster.start(
            LocalCluster.Options.DEFAULT
                .withShardCount(shardCount)
                .withLinkRoundTrip(Duration.ofMillis(2)));
    replacements.put(topologyFile, cluster.getDataDirectory().toString());
    return cluster;
  }

  private RunningCommand startNextCommand() throws IOException {
    return new RunningCommand(directory, takeArguments());
  }

  private String runNextCommand() {
    return CommandResult.runCellgate(takeArguments()).requireSuccess();
  }

  private String[] takeArguments() {
    return Stream.of(commands.remove().split(" +"))
        .skip(1)
        .map(word -> replacements.getOrDefault(word, word))
        .toArray(String[]::new);
  }
}
