package io.cellgate.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.StatisticsScan;
import io.cellgate.sql.catalog.TableStatistics;
import io.cellgate.sql.program.PageLimits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a plan tree sends to the shards, and at which versions it reads. */
class TreeExecutionTest {
  private static final String JOIN =
      "SELECT COUNT(*) FROM orders o JOIN users u ON u.id = o.user_id";

  private final TestDatabase database = new TestDatabase(4, PageLimits.ON_REPLICAS);

  @BeforeEach
  void loadRows() {
    database.run("CREATE TABLE users (id INT PRIMARY KEY, name VARCHAR(9))");
    database.run("CREATE TABLE orders (id INT PRIMARY KEY, user_id INT)");
    database.run("CREATE VIEW named AS SELECT id FROM users WHERE name IS NOT NULL");
    for (String table : List.of("users", "orders")) {
      database.run(
          IntStream.range(0, 1000)
              .mapToObj(id -> "(%d, %d)".formatted(id, id % 500))
              .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", "")));
    }
    database.cluster.startRecording();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM users NATURAL JOIN orders",
        "SELECT (SELECT COUNT(*) FROM orders WHERE user_id = name) AS total FROM users",
        "SELECT name FROM users JOIN orders ON users.id = user_id",
        "SELECT user_id % 2 AS name, COUNT(*) FROM orders GROUP BY name",
        "SELECT * FROM orders JOIN (SELECT id AS other FROM users) u ON other = id ORDER BY 3",
        "SELECT COUNT(*) FROM (SELECT DISTINCT * FROM orders) d",
        "SELECT COUNT(*) FROM (SELECT * FROM orders UNION SELECT * FROM orders) d"
      })
  void newColumnThatChangesTheMeaningOfAViewIsRefused(String query) {
    database.run("CREATE VIEW report AS " + query);

    assertThatThrownBy(() -> database.run("ALTER TABLE orders ADD COLUMN name INT"))
        .hasMessageContaining("changes the meaning of view 'report'");
  }

  @Test
  void newColumnLeavesQualifiedNamesAndStarsOfViewsUnchanged() {
    database.run(
        "CREATE VIEW qualified AS SELECT u.name FROM users u JOIN orders o ON u.id = o.id WHERE o.id = 501");
    database.run("CREATE VIEW everything AS SELECT * FROM orders WHERE id = 501");

    database.run("ALTER TABLE orders ADD COLUMN name INT");

    assertThat(database.run("SELECT * FROM qualified")).containsExactly("1");
    assertThat(database.run("SELECT * FROM everything")).isEqualTo(database.run("SELECT 501, 1"));
  }

  @Test
  void lookupAsksOnlyTheShardOfItsKey() {
    assertThat(database.run(JOIN + " WHERE o.id = 7")).containsExactly("1");
    // The first batch also checks the table versions.
    assertThat(database.cluster.getBatches()).map(List::size).containsExactly(2, 1);
  }

  @Test
  void correlatedSubqueryRunsInBatches() {
    assertThat(
            database.run(
                "SELECT SUM((SELECT LENGTH(name) FROM users WHERE id = user_id)) FROM orders"))
        .containsExactly("2780");
    assertThat(database.cluster.getBatches()).hasSizeLessThan(6);
  }

  @Test
  void laterScansReadTheCutOfTheFirst() {
    TestStatement statement = database.create(JOIN + " WHERE o.id = 7", null);
    statement.execution.resume();
    database.loop.runUntil(() -> database.cluster.getOperations().contains("get"));

    database.run("DELETE FROM users WHERE id = 7");

    assertThat(database.finish(statement)).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE users", "DROP VIEW named"})
  void tableThatNoScanReachesIsCheckedAtTheCut(String ddl) {
    TestStatement statement =
        database.create(
            "SELECT * FROM orders o JOIN named u ON u.id = o.user_id WHERE o.id = -1", null);
    database.run(ddl);

    statement.execution.resume();
    database.loop.runUntil(statement::isFinished);

    assertThat(statement.error.hasCode(ClusterError.SCHEMA_CHANGED)).isTrue();
  }

  @Test
  void transactionJoinsItsOwnWritesAndLocksTheNamedTable() {
    Transaction transaction = database.beginTransaction();
    database.run("INSERT INTO orders VALUES (5000, 3)", transaction);
    database.cluster.startRecording();

    assertThat(database.run(JOIN + " WHERE o.id = 5000 FOR UPDATE OF u", transaction))
        .containsExactly("1");
    assertThat(database.cluster.getOperations()).filteredOn("lockRow"::equals).hasSize(1);
  }

  @Test
  void explainAnalyzeCountsRowsAndShards() {
    assertThat(database.run("EXPLAIN ANALYZE " + JOIN + " WHERE o.id < 3"))
        .map(row -> row.strip().replaceAll(" \\| [0-9.]+$", ""))
        .contains("aggregate | 1 | 1 | NULL", "exchange: orders (PRIMARY range) | 3 | 1 | 4");
  }

  @Test
  void statisticsEstimateDistinctValues() {
    Catalog catalog = database.catalogCache.getCatalog();
    CompletableFuture<TableStatistics> result = new CompletableFuture<>();

    StatisticsScan.start(
        database.cluster,
        catalog,
        catalog.findTable("app", "orders"),
        0,
        Callback.of(result::complete, result::completeExceptionally));
    database.loop.runUntil(result::isDone);

    assertThat(result.resultNow().rowCount()).isEqualTo(1000);
    assertThat(result.resultNow().distinctCounts().getLast()).isBetween(450L, 550L);
  }
}
