package io.cellgate.cli.schema;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Generated values beside explicit ones, through several routers. */
class AutoIncrementIT {
  private final TestCluster cluster = TestCluster.getShared();
  private String database;
  private Connection first;
  private Connection second;

  @BeforeEach
  void connect() throws SQLException {
    database = cluster.createDatabase();
    first = cluster.connect("a", database);
    second = cluster.connect("b", database);
  }

  @AfterEach
  void disconnect() throws SQLException {
    first.close();
    second.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "buyer, id"})
  void skipsValueThatAnotherRouterInsertedAndDeleted(String primaryKey) throws SQLException {
    createTable(primaryKey);
    assertThat(generateId(second, 1)).isEqualTo(1);
    execute(first, "INSERT INTO t VALUES (2, 2)", "DELETE FROM t WHERE id = 2");
    assertThat(generateId(second, 3)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET id = id + 1",
        "INSERT INTO t VALUES (1, 1) ON DUPLICATE KEY UPDATE id = 2",
        "REPLACE INTO t VALUES (5, 2)",
        "INSERT IGNORE INTO t VALUES (1, 1), (5, 2)"
      })
  void skipsValueThatAnyWriteAssigned(String write) throws SQLException {
    createTable("buyer, id");
    for (Connection writer : List.of(first, second)) {
      execute(second, "TRUNCATE t");
      assertThat(generateId(second, 1)).isEqualTo(1);
      execute(writer, write);
      assertThat(generateId(second, 2)).isEqualTo(3);
    }
  }

  @Test
  void openTransactionSkipsValueThatIsNewerThanItsSnapshot() throws SQLException {
    createTable("buyer, id");
    execute(second, "BEGIN", "SELECT * FROM t");
    assertThat(generateId(second, 1)).isEqualTo(1);
    execute(first, "INSERT INTO t VALUES (2, 2)");
    assertThat(generateId(second, 1)).isEqualTo(3);
    execute(second, "COMMIT");
  }

  @Test
  void alterTableLowersCounterToHighestRowOnEveryRouter() throws SQLException {
    createTable("buyer, id");
    generateId(second, 1);
    execute(first, "INSERT INTO t VALUES (2, 7), (3, 900)", "DELETE FROM t WHERE id = 900");
    execute(first, "ALTER TABLE t AUTO_INCREMENT = 1", "DELETE FROM t");
    assertThat(generateId(second, 1)).isEqualTo(8);
    assertThat(queryRows(second, "SHOW TABLE STATUS", "Auto_increment")).containsExactly("9");
  }

  /** An explicit value may repeat an earlier one, but a later generated value may not. */
  @Test
  void concurrentRoutersNeverGenerateUsedValue() throws Exception {
    createTable("buyer, id");
    Set<Long> usedIds = ConcurrentHashMap.newKeySet();
    List<Callable<Object>> clients = new ArrayList<>();
    for (int client = 0; client < 6; client++) {
      int buyer = client;
      clients.add(() -> runClient(buyer, usedIds));
    }
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Object> result : executor.invokeAll(clients)) {
        result.get();
      }
    }
  }

  private Object runClient(int buyer, Set<Long> usedIds) throws SQLException {
    Random random = new Random(buyer);
    try (Connection connection = cluster.connect(List.of("a", "b", "c").get(buyer % 3), database)) {
      for (int round = 0; round < 40; round++) {
        Set<Long> earlierIds = Set.copyOf(usedIds);
        long id = generateId(connection, buyer);
        assertThat(earlierIds).doesNotContain(id);
        usedIds.add(id);
        if (random.nextInt(4) == 0) {
          List<Long> candidates = List.copyOf(usedIds);
          long explicitId =
              candidates.get(random.nextInt(candidates.size())) + 1 + random.nextInt(5);
          execute(connection, "REPLACE INTO t VALUES (%d, %d)".formatted(100 + buyer, explicitId));
          usedIds.add(explicitId);
        }
      }
    }
    return buyer;
  }

  private void createTable(String primaryKey) throws SQLException {
    execute(
        first,
        "CREATE TABLE t (buyer INT, id INT AUTO_INCREMENT, PRIMARY KEY (" + primaryKey + "))");
  }

  private static long generateId(Connection connection, int buyer) throws SQLException {
    execute(connection, "INSERT INTO t (buyer) VALUES (" + buyer + ")");
    return Long.parseLong(queryRows(connection, "SELECT LAST_INSERT_ID()").getFirst());
  }
}
