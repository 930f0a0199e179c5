package io.cellgate.cli.schema;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Index builds on real processes: beside writers in every site, and after a router's crash. */
class OnlineIndexIT {
  private static final int ROW_COUNT = 20_000;
  private static final int TENANT_COUNT = 16;
  private static final int HOT_ROW_COUNT = 64;
  private static final int CONFLICT = 1213;
  private static final int SCHEMA_CHANGED = 1412;

  private final AtomicBoolean stopped = new AtomicBoolean();
  private final AtomicInteger nextValue = new AtomicInteger(ROW_COUNT);
  private final AtomicInteger commitCount = new AtomicInteger();

  @Test
  void buildsIndexesBesideConcurrentWrites() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    String database = cluster.createDatabase();
    try (Connection connection = cluster.connect("a", database);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      createTable(connection);
      List<Future<?>> writers = new ArrayList<>();
      try {
        for (int writer = 0; writer < 6; writer++) {
          Connection writerConnection =
              cluster.connect(List.of("a", "b", "c").get(writer % 3), database);
          RandomGenerator random = new SplittableRandom(writer);
          writers.add(executor.submit(() -> writeUntilStopped(writerConnection, random)));
        }
        Waiting.waitUntil("the writers commit", () -> commitCount.get() > 10);
        execute(
            connection,
            "CREATE INDEX plain ON t (code)",
            "CREATE UNIQUE INDEX distinct_code ON t (code, tenant)");
      } finally {
        stopped.set(true);
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
      assertIndexMatchesTable(connection, "plain");
      assertIndexMatchesTable(connection, "distinct_code");
    }
  }

  @Test
  void doesNotBlockOtherRowsWhileTheBackfillWaitsForALock() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    String database = cluster.createDatabase();
    try (Connection builder = cluster.connect("a", database);
        Connection writer = cluster.connect("c", database);
        ExecutorService executor = Executors.newSingleThreadExecutor();
        Connection blocker = cluster.connect("b", database)) {
      execute(
          builder,
          "CREATE TABLE t (tenant INT, id INT, code INT, PRIMARY KEY (tenant, id))",
          "INSERT INTO t VALUES (0, 1, 0), (0, 2, 0), (0, 3, 0)");
      execute(blocker, "BEGIN", "SELECT * FROM t WHERE tenant = 0 AND id = 3 FOR UPDATE");
      Future<?> build = executor.submit(() -> createIndex(builder));
      Waiting.waitUntil(
          "the index is write-only", () -> getIndexStates(writer).equals(List.of("NO")));

      execute(writer, "SET innodb_lock_wait_timeout = 15");
      for (int i = 0; i < 50; i++) {
        execute(writer, "UPDATE t SET code = code + 1 WHERE tenant = 0 AND id = 1");
      }
      assertThat(build).isNotDone();
      execute(blocker, "ROLLBACK");
      build.get();
      assertIndexMatchesTable(writer, "plain");
    }
  }

  @Test
  void rebuildsIndexAfterRouterCrash() throws Exception {
    try (TestCluster cluster = TestCluster.start(2);
        Connection builder = cluster.connect("a", "app");
        Connection blocker = cluster.connect("b", "app");
        Connection observer = cluster.connect("c", "app");
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      createTable(builder);
      // The backfill waits for this row lock, so the crash comes while it runs.
      execute(blocker, "BEGIN", "SELECT * FROM t WHERE tenant = 0 AND id = 0 FOR UPDATE");
      Future<?> build = executor.submit(() -> createIndex(builder));
      Waiting.waitUntil(
          "the index is write-only", () -> getIndexStates(observer).equals(List.of("NO")));
      cluster.kill("router-a-0");
      assertThatThrownBy(build::get).hasCauseInstanceOf(SQLException.class);
      execute(blocker, "ROLLBACK");

      execute(observer, "UPDATE t SET code = 5 WHERE tenant = 1 AND id = 1");
      assertThat(queryRows(observer, "SELECT id FROM t WHERE code = 5 ORDER BY id"))
          .containsExactly("1", "5");
      assertThat(createIndex(observer)).containsExactly("YES");
      assertIndexMatchesTable(observer, "plain");
    }
  }

  private static List<String> createIndex(Connection connection) throws SQLException {
    execute(connection, "CREATE INDEX plain ON t (code)");
    return getIndexStates(connection);
  }

  private static List<String> getIndexStates(Connection connection) throws SQLException {
    return queryRows(connection, "SHOW INDEX FROM t WHERE Key_name = 'plain'", "Visible");
  }

  private static void createTable(Connection connection) throws SQLException {
    execute(
        connection,
        "CREATE TABLE t (tenant INT, id INT, code INT, PRIMARY KEY (tenant, id))",
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> "(%d, %d, %d)".formatted(id % TENANT_COUNT, id, id))
            .collect(Collectors.joining(",", "INSERT INTO t VALUES ", "")));
  }

  private Void writeUntilStopped(Connection connection, RandomGenerator random)
      throws SQLException {
    try (connection) {
      while (!stopped.get()) {
        try {
          execute(connection, "BEGIN", createWrite(random), createWrite(random), "COMMIT");
          commitCount.incrementAndGet();
        } catch (SQLException e) {
          assertThat(e.getErrorCode()).as(e.getMessage()).isIn(CONFLICT, SCHEMA_CHANGED);
          execute(connection, "ROLLBACK");
        }
      }
    }
    return null;
  }

  private String createWrite(RandomGenerator random) {
    int id = random.nextInt(random.nextBoolean() ? HOT_ROW_COUNT : ROW_COUNT);
    int value = nextValue.incrementAndGet();
    String row = " WHERE tenant = " + id % TENANT_COUNT + " AND id = " + id;
    return switch (random.nextInt(8)) {
      case 0 -> "UPDATE t SET id = -" + value + row;
      case 1 -> "DELETE FROM t" + row;
      case 2, 3 -> "INSERT INTO t VALUES (%d, %d, %d)".formatted(id % TENANT_COUNT, -value, value);
      default -> "UPDATE t SET code = " + value + row;
    };
  }

  private static void assertIndexMatchesTable(Connection connection, String index)
      throws SQLException {
    String query = "SELECT code, id FROM t FORCE INDEX (%s) WHERE code >= 0 ORDER BY code, id";
    execute(connection, "SET read_mode = 'primary'");
    assertThat(queryRows(connection, "EXPLAIN " + query.formatted(index)).toString())
        .contains(index);
    assertThat(queryRows(connection, query.formatted(index)))
        .isEqualTo(queryRows(connection, query.formatted("PRIMARY")));
  }
}
