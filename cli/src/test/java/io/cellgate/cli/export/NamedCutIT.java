package io.cellgate.cli.export;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.cli.local.LocalCluster;
import io.cellgate.core.position.PositionToken;
import io.cellgate.export.Manifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Named cuts and incremental exports, as JDBC clients and DuckDB see them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class NamedCutIT {
  private static final int SHARD_COUNT = 8;
  private static final int ROW_COUNT = 4000;
  private static final String ALL_ROWS = "SELECT id, buyer, cents, note FROM orders";

  private TestCluster cluster;
  private String database;
  private Connection writer;
  private Path directory;

  @BeforeAll
  void startCluster() {
    cluster =
        TestCluster.start(
            LocalCluster.Options.DEFAULT
                .withShardCount(SHARD_COUNT)
                .withLinkRoundTrip(Duration.ofMillis(2)));
  }

  @BeforeEach
  void loadOrders(@TempDir Path newDirectory) throws SQLException {
    directory = newDirectory;
    database = cluster.createDatabase();
    writer = cluster.connect("c", database);
    Queries.execute(
        writer,
        "CREATE TABLE orders (id INT PRIMARY KEY, buyer INT, cents INT, note VARCHAR(1000),"
            + " KEY by_buyer (buyer) GLOBAL)",
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> "(%s, %s, 100, REPEAT('n', 1000))".formatted(id, id % 500))
            .collect(Collectors.joining(",", "INSERT INTO orders VALUES ", "")));
  }

  @AfterEach
  void closeWriter() throws SQLException {
    writer.close();
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void eightWorkersReadTheRowsOfTheExportByShardOrByKeyRange() throws Exception {
    createCut("workers");
    Queries.execute(writer, "DELETE FROM orders WHERE id % 3 = 0");
    List<String> expected = readExport("--cut workers", ALL_ROWS);
    assertThat(expected).hasSize(ROW_COUNT);

    int rangeSize = ROW_COUNT / SHARD_COUNT;
    assertThat(runWorkers(worker -> List.of("SET read_shards = '" + worker + "'", ALL_ROWS)))
        .containsExactlyInAnyOrderElementsOf(expected);
    assertThat(
            runWorkers(worker ->
                List.of(
                    ALL_ROWS
                        + " WHERE id >= %s AND id < %s"
                            .formatted(worker * rangeSize, (worker + 1) * rangeSize))))
        .containsExactlyInAnyOrderElementsOf(expected);
    Map<String, Integer> rowCounts = Map.of("id = 3", 1, "id IN (3, 6, 7)", 3, "buyer = 3", 8);
    for (Map.Entry<String, Integer> entry : rowCounts.entrySet()) {
      assertThat(
              runWorkers(worker ->
                  List.of(
                      "SET read_shards = '" + worker + "'", ALL_ROWS + " WHERE " + entry.getKey())))
          .as(entry.getKey())
          .hasSize(entry.getValue());
    }
  }

  @Test
  void cutKeepsItsCatalogAndUsesCurrentGrants() throws Exception {
    Queries.execute(
        writer,
        "CREATE VIEW totals AS SELECT SUM(cents) AS cents FROM orders",
        "CREATE USER fraud IDENTIFIED BY 'secret'");
    createCut("schema");
    Queries.execute(
        writer,
        "DROP VIEW totals",
        "DROP TABLE orders",
        "CREATE TABLE later (id INT PRIMARY KEY)",
        "GRANT SELECT ON *.* TO fraud",
        "ALTER USER fraud SET read_cut = 'schema'");

    try (Connection reader = connectAs("fraud");
        PreparedStatement count = reader.prepareStatement("SELECT COUNT(*) FROM orders")) {
      assertThat(Queries.readRows(count.executeQuery())).containsExactly("4000");
      assertThat(Queries.queryRows(reader, "SELECT * FROM totals")).containsExactly("400000");
      assertThat(Queries.queryRows(reader, "SHOW TABLES")).containsExactly("orders", "totals");
      assertThat(Queries.queryRows(reader, "SHOW CUT")).hasSize(SHARD_COUNT);
      assertError(reader, "SELECT * FROM later", 1146, "later");
      Queries.execute(writer, "REVOKE SELECT ON *.* FROM fraud");
      assertError(reader, "SELECT * FROM orders", 1142, "denied");
    }
    assertThat(readExport("--cut schema", "SELECT COUNT(*) FROM orders")).containsExactly("4000");
    assertThat(
            runExport(directory.resolve("view"), "--cut schema --tables totals").requireFailure())
        .contains("'totals' is a view");
  }

  @Test
  void cutKeepsItsColumns() throws Exception {
    createCut("columns");
    Queries.execute(
        writer,
        "ALTER TABLE orders DROP note, MODIFY cents DECIMAL(8, 2) NOT NULL FIRST",
        "UPDATE orders SET cents = 1.5, buyer = 9 WHERE id = 1");
    createCut("altered");
    assertThat(
            readExport("--cut columns", "SELECT id, cents, length(note) FROM orders WHERE id = 1"))
        .containsExactly("1 100 1000");
    assertThat(readExport("--cut altered", "SELECT * FROM orders WHERE id < 2 ORDER BY id"))
        .containsExactly("100.00 0 0", "1.50 1 9");
    assertThat(
            runExport(directory.resolve("refused"), "--cut altered --since columns --tables orders")
                .requireFailure())
        .contains("'cents' was added or changed");
    assertThat(
            readExport(
                "--cut altered --since columns --tables orders --columns id,buyer",
                "SELECT * FROM orders"))
        .containsExactly("1 9 update");
    Queries.execute(writer, "SET read_cut = 'columns'");
    assertThat(Queries.queryRows(writer, "SELECT * FROM orders WHERE id = 1"))
        .containsExactly("1 1 100 " + "n".repeat(1000));
    cluster.runCommand("cuts", "release", "columns").requireSuccess();
    cluster.runCommand("cuts", "release", "altered").requireSuccess();
  }

  @Test
  void errorsNameTheirCause() throws Exception {
    Queries.execute(writer, "DELETE FROM orders WHERE id = 0");
    String token = Queries.queryRows(writer, "SELECT @@position_token").getFirst();
    Queries.execute(writer, "DELETE FROM orders WHERE id = 1");
    cluster.runCommand("cuts", "create", "exact", "--at-token", token).requireSuccess();
    cluster.runCommand("cuts", "create", "brief", "--lease", "5s").requireSuccess();
    assertThat(cluster.runCommand("cuts", "create", "exact").requireFailure()).contains("exists");
    assertThat(cluster.runCommand("cuts", "list").requireSuccess()).contains("exact");
    assertError(writer, "SET read_cut = 'missing'", 9006, "Unknown cut 'missing'");
    assertError(writer, "SET read_shards = '3-1'", 1231, "ranges");
    assertError(writer, "SET read_shards = '0-8'", 1231, "expected 0 to 7");
    assertError(writer, "ALTER USER nobody SET read_mode = 'fast'", 1231, "one of");

    Queries.execute(writer, "SET read_cut = 'exact'");
    assertThat(Queries.queryRows(writer, "SELECT MIN(id) FROM orders")).containsExactly("1");
    assertError(writer, "DELETE FROM orders", 1792, "read_cut");
    assertError(writer, "SELECT * FROM orders FOR SHARE", 1792, "read_cut");
    assertError(writer, "DROP TABLE orders", 1792, "");
    Queries.execute(writer, "SET read_shards = '0-3'");
    assertError(writer, "SELECT 1 FROM orders a JOIN orders b USING (id)", 1235, "read_shards");
    cluster.runCommand("cuts", "release", "exact").requireSuccess();
    assertError(writer, "SELECT MIN(id) FROM orders", 9006, "it was released");
    Queries.execute(writer, "SET read_cut = ''", "DELETE FROM orders WHERE id = 2");

    createCut("exact");
    Queries.execute(
        writer,
        "DELETE FROM orders WHERE id = 3",
        "SET position_token = @@position_token",
        "SET read_cut = 'exact'");
    assertError(writer, "SELECT MIN(id) FROM orders", 9006, "too old");
    Waiting.waitUntil(
        "the lease expires",
        () ->
            runExport(Files.createTempDirectory(directory, "brief"), "--tables orders --cut brief")
                .output()
                .contains("its lease expired"));
    String oldToken = PositionToken.encode(cluster.getConfig().getTopology().getClusterId(), 1);
    assertThat(cluster.runCommand("cuts", "create", "old", "--at-token", oldToken).requireFailure())
        .contains("too old");
  }

  @Test
  void accountDefaultKeepsTheCutOfAReadOnlyReport() throws Exception {
    Queries.execute(
        writer,
        "CREATE USER report IDENTIFIED BY 'secret'",
        "GRANT SELECT, INSERT, UPDATE, DELETE ON *.* TO report",
        "ALTER USER report SET retain_snapshot = ON",
        "ALTER USER report SET max_execution_time = 60000",
        "ALTER USER report SET max_staleness = '500ms'");
    try (Connection retained = connectAs("report");
        Connection plain = connectAs("report")) {
      Queries.execute(plain, "SET retain_snapshot = OFF");
      for (Connection report : List.of(retained, plain)) {
        report.setAutoCommit(false);
        report.setReadOnly(true);
        assertThat(Queries.queryRows(report, "SELECT SUM(cents) FROM orders"))
            .containsExactly("400000");
      }
      Queries.execute(writer, "UPDATE orders SET cents = 0");
      Waiting.waitUntil(
          "the other transaction's cut is too old",
          () ->
              catchThrowable(() -> Queries.execute(plain, "SELECT SUM(cents) FROM orders"))
                      instanceof SQLException error
                  && error.getErrorCode() == 9001);
      assertThat(Queries.queryRows(retained, "SELECT SUM(cents) FROM orders"))
          .containsExactly("400000");
      retained.commit();
      assertThat(Queries.queryRows(retained, "SELECT SUM(cents) FROM orders")).containsExactly("0");
    }
    Queries.execute(writer, "ALTER USER report SET retain_snapshot = DEFAULT");
    try (Connection report = connectAs("report")) {
      assertThat(
              Queries.queryRows(
                  report, "SELECT @@retain_snapshot, @@max_staleness, @@max_execution_time"))
          .containsExactly("0 500ms 60000");
    }
  }

  @Test
  void filterOnAKeyOrIndexReadsOnlyItsRows() throws Exception {
    Map<String, Integer> rowCounts =
        Map.of("id<40", 40, "buyer=7", 8, "buyer>497&&cents>0", 16, "id=-1", 0);
    for (Map.Entry<String, Integer> entry : rowCounts.entrySet()) {
      Path output = Files.createTempDirectory(directory, "filter");
      String log = runExport(output, "--tables orders --where " + entry.getKey()).requireSuccess();
      assertThat(log).as(entry.getKey()).contains(entry.getValue() + " rows, 0.0 MB read");
    }
  }

  @Test
  void changesGiveTheLaterExportThroughARestartAndASiteLoss() throws Exception {
    Queries.execute(
        writer,
        "CREATE TABLE tags (name VARCHAR(9) PRIMARY KEY, uses INT)",
        "INSERT INTO tags VALUES ('a', 1), ('b', 1), ('c', 1), ('d', 9)");
    createCut("monday");
    long mondayNanoTime = System.nanoTime();
    Queries.execute(
        writer,
        "UPDATE orders SET cents = cents + 1 WHERE id % 200 = 0",
        "DELETE FROM orders WHERE id % 400 = 1",
        "UPDATE tags SET name = 'A' WHERE name = 'a'",
        "UPDATE tags SET uses = 10 - uses WHERE name IN ('b', 'd')");
    createCut("tuesday");
    try (Connection reader = cluster.connect("c", database)) {
      Queries.execute(reader, "SET read_cut = 'monday'");
      for (String site : List.of("a", "b")) {
        cluster.killSite(site);
        assertThat(Queries.queryRows(reader, "SELECT SUM(cents) FROM orders"))
            .containsExactly("400000");
        cluster.startStopped();
        cluster.waitUntilServing();
      }
    }
    Queries.execute(
        writer,
        "INSERT INTO orders VALUES (-1, 1, 1, NULL), (-2, 1, 1, NULL)",
        "DELETE FROM orders WHERE id = -2",
        "UPDATE orders SET cents = 100 WHERE id = 200",
        "ALTER TABLE orders ADD INDEX by_cents (cents)");
    // The keys that are still in a replica's history at a cut count as changed.
    Waiting.waitUntil(
        "the load has left the history",
        () -> System.nanoTime() - mondayNanoTime > SECONDS.toNanos(10));
    createCut("wednesday");
    cluster.killSite("c");
    try {
      String selection = "--tables orders,tags --where tags:uses<5 --rate unlimited --cut ";
      runExport(directory.resolve("old"), selection + "monday").requireSuccess();
      runExport(directory.resolve("new"), selection + "wednesday").requireSuccess();
      // Comparing all 4,000 rows would count 1.0 MB.
      assertThat(
              runExport(directory.resolve("changes"), selection + "wednesday --since monday")
                  .requireSuccess())
          .contains("34 rows, 0.1 MB read");
    } finally {
      cluster.startStopped();
      cluster.waitUntilServing();
    }

    try (ExportFiles changes = new ExportFiles(directory.resolve("changes"))) {
      assertThat(changes.queryRows("SELECT _change, COUNT(*) FROM orders GROUP BY 1 ORDER BY 1"))
          .containsExactly("delete 10", "insert 1", "update 19");
      assertThat(changes.queryRows("SELECT name, _change FROM tags"))
          .containsExactlyInAnyOrder("a delete", "A insert", "b delete", "d insert");
      for (Manifest.Table table : changes.getManifest().tables()) {
        String applied =
            """
            FROM 'DIR/old/TABLE/*.parquet' ANTI JOIN TABLE USING (KEY)
            UNION ALL SELECT * EXCLUDE (_change) FROM TABLE WHERE _change <> 'delete' ORDER BY ALL\
            """
                .replace("KEY", String.join(",", table.primaryKey()))
                .replace("TABLE", table.name())
                .replace("DIR", directory.toString());
        assertThat(changes.queryRows(applied))
            .isEqualTo(
                changes.queryRows(
                    "FROM '%s/new/%s/*.parquet' ORDER BY ALL".formatted(directory, table.name())));
      }
    }
  }

  @Test
  void changesAreRefusedWhereTheyCouldNotBeApplied() throws Exception {
    Queries.execute(writer, "CREATE TABLE emptied (id INT PRIMARY KEY)");
    createCut("before");
    Queries.execute(writer, "TRUNCATE emptied", "ALTER TABLE orders ADD COLUMN fee INT DEFAULT 3");
    createCut("after");
    Map.of(
            "--tables emptied", "truncated",
            "--tables orders", "'fee' was added",
            "--tables orders --columns cents", "must include its primary key")
        .forEach((options, cause) ->
            assertThat(
                    runExport(directory.resolve("refused"), options + " --cut after --since before")
                        .requireFailure())
                .contains(cause));
    assertThat(
            runExport(directory.resolve("refused"), "--tables orders --cut before --since after")
                .requireFailure())
        .contains("is later than");
  }

  /**
   * Each worker runs its statements on a connection of its own, and returns the last one's rows.
   */
  private List<String> runWorkers(IntFunction<List<String>> createStatements) throws Exception {
    List<Callable<List<String>>> workers = new ArrayList<>();
    for (int worker = 0; worker < SHARD_COUNT; worker++) {
      List<String> statements = createStatements.apply(worker);
      String url =
          cluster.getJdbcUrl(
                  TestCluster.Driver.MYSQL, List.of("a", "b", "c").get(worker % 3), database)
              + "?sessionVariables=read_cut='workers'";
      workers.add(() -> {
        try (Connection connection =
            DriverManager.getConnection(url, "root", cluster.getPassword())) {
          Queries.execute(
              connection, statements.subList(0, statements.size() - 1).toArray(String[]::new));
          return Queries.queryRows(connection, statements.getLast());
        }
      });
    }
    List<String> rows = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<List<String>> result : executor.invokeAll(workers)) {
        rows.addAll(result.get());
      }
    }
    return rows;
  }

  private void createCut(String name) {
    cluster.runCommand("cuts", "create", name).requireSuccess();
  }

  private Connection connectAs(String user) throws SQLException {
    return DriverManager.getConnection(
        cluster.getJdbcUrl(TestCluster.Driver.MYSQL, "b", database) + "?useServerPrepStmts=true",
        user,
        "secret");
  }

  private List<String> readExport(String options, String query) throws Exception {
    Path output = Files.createTempDirectory(directory, "export");
    runExport(output, "--tables orders " + options).requireSuccess();
    try (ExportFiles files = new ExportFiles(output)) {
      return files.queryRows(query);
    }
  }

  private CommandResult runExport(Path output, String options) {
    return cluster.runCommand(
        "export --database %s --output %s %s".formatted(database, output, options).split(" "));
  }

  private static void assertError(Connection connection, String sql, int code, String text) {
    assertThatThrownBy(() -> Queries.execute(connection, sql))
        .isInstanceOfSatisfying(
            SQLException.class,
            error -> assertThat(error.getErrorCode()).as(error.getMessage()).isEqualTo(code))
        .hasMessageContaining(text);
  }
}
