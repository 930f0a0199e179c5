package io.cellgate.cli.query;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Statements that take many pages on real nodes, alone and beside writers in every site. */
class PagedStatementIT {
  private static final int BUYER_COUNT = 100;
  private static final int ORDER_COUNT = 10_000;
  private static final int WRITER_COUNT = 6;
  private static final int CONFLICT = 1213;

  private final TestCluster cluster = TestCluster.getShared();
  private String database;
  private Connection connection;

  @FunctionalInterface
  private interface Writer {
    void write(Statement statement) throws SQLException;
  }

  @BeforeEach
  void loadOrders() throws SQLException {
    database = cluster.createDatabase();
    connection = cluster.connect("a", database);
    execute(
        connection,
        "CREATE TABLE buyers (id INT PRIMARY KEY)",
        "CREATE TABLE orders (buyer_id INT, id INT, priority INT, total INT,"
            + " PRIMARY KEY (buyer_id, id), KEY (priority))",
        IntStream.range(0, BUYER_COUNT)
            .mapToObj(id -> "(" + id + ")")
            .collect(Collectors.joining(",", "INSERT INTO buyers VALUES ", "")),
        IntStream.range(0, ORDER_COUNT)
            .mapToObj(id -> "(%d, %d, %d, 0)".formatted(id % BUYER_COUNT, id, id))
            .collect(Collectors.joining(",", "INSERT INTO orders VALUES ", "")));
  }

  @AfterEach
  void closeConnection() throws SQLException {
    connection.close();
  }

  @Test
  void updateOfScannedIndexChangesEachRowOnce() throws SQLException {
    execute(connection, "UPDATE orders SET priority = priority + 5000 WHERE priority >= 0");
    assertThat(queryRows(connection, "SELECT priority - 5000 FROM orders ORDER BY priority"))
        .isEqualTo(IntStream.range(0, ORDER_COUNT).mapToObj(String::valueOf).toList());
  }

  @Test
  void insertOfManyRowsOnOneShardIsCountedAndUndoneWhole() throws SQLException {
    String values =
        IntStream.range(0, 1000)
            .mapToObj(id -> "(-1, %d, 0, 1)".formatted(id % 700))
            .collect(Collectors.joining(",", " INTO orders VALUES ", ""));
    String totals =
        "SELECT CONCAT(COUNT(*), ' ', IFNULL(SUM(total), 0)) FROM orders WHERE buyer_id = -1";
    try (Statement statement = connection.createStatement()) {
      assertThatThrownBy(() -> statement.execute("INSERT" + values))
          .hasMessageContaining("Duplicate entry '-1-0'");
      assertThat(queryRows(connection, totals)).containsExactly("0 0");

      assertThat(statement.executeUpdate("INSERT IGNORE" + values)).isEqualTo(700);
      assertThat(queryRows(connection, "SELECT @@warning_count")).containsExactly("300");
      String upsert = "INSERT" + values + " ON DUPLICATE KEY UPDATE total = total + 1";
      assertThat(statement.executeUpdate(upsert)).isEqualTo(2000);
      assertThat(queryRows(connection, totals)).containsExactly("700 1700");
    }
  }

  @Test
  void updateOfManyRowsOnOneShardIsCountedAndUndoneWhole() throws SQLException {
    String values =
        IntStream.range(0, 1000)
            .mapToObj(id -> "(-1, %d, 0, %d)".formatted(id, id))
            .collect(Collectors.joining(","));
    execute(connection, "INSERT INTO orders VALUES " + values);
    try (Statement statement = connection.createStatement()) {
      String update = "UPDATE orders SET total = total + %d WHERE buyer_id = -1 ";
      assertThat(statement.executeUpdate(update.formatted(1) + "ORDER BY id LIMIT 700"))
          .isEqualTo(700);
      statement.execute(
          "CREATE TABLE prices (shop INT, id INT, price DECIMAL(5, 1), PRIMARY KEY (shop, id))");
      statement.execute("INSERT INTO prices VALUES " + values.replaceAll(", 0(, \\d+\\))", "$1"));
      // Each row is rounded, with a note.
      statement.execute("UPDATE prices SET price = price + 0.25 WHERE shop = -1");
      assertThat(queryRows(connection, "SELECT @@warning_count")).containsExactly("1000");
      statement.execute("BEGIN");
      assertThat(statement.executeUpdate(update.formatted(1))).isEqualTo(1000);
      // The sum first overflows in the 900th row, after several parts of the page have written.
      assertThatThrownBy(() -> statement.executeUpdate(update.formatted(Integer.MAX_VALUE - 899)))
          .hasMessageContaining("Out of range value for column 'total' at row 900");
      statement.execute("COMMIT");
    }
    assertThat(queryRows(connection, "SELECT SUM(total - id) FROM orders WHERE buyer_id = -1"))
        .containsExactly("1700");
  }

  @Test
  void pagedJoinSeesEachCrossShardUpdateWholly() throws Exception {
    String transfer =
        "UPDATE orders SET total = total + IF(id < 5000, 1, -1) WHERE id IN (1, 2, 9998, 9999)"
            + " AND buyer_id IN (1, 2, 98, 99)";
    String sum = "SELECT COUNT(*), SUM(total) FROM buyers b JOIN orders o ON o.buyer_id = b.id";
    runWriters(statement -> {
      for (int round = 0; round < 3; round++) {
        tryUpdate(statement, transfer);
        assertThat(queryRows(statement.getConnection(), sum)).containsExactly(ORDER_COUNT + " 0");
      }
    });
  }

  @Test
  void writersOfOneRowQueueWithoutConflicts() throws Exception {
    runWriters(statement -> {
      for (int round = 0; round < 5; round++) {
        statement.execute("BEGIN");
        // The router would hide a conflict of the first statement by retrying it.
        statement.execute("SELECT id FROM buyers WHERE id = 7");
        statement.execute("UPDATE orders SET total = total + 1 WHERE buyer_id = 7 AND id = 7");
        statement.execute("COMMIT");
      }
    });
    assertThat(queryRows(connection, "SELECT SUM(total) FROM orders"))
        .containsExactly(String.valueOf(5 * WRITER_COUNT));
  }

  @Test
  void concurrentUpdatesWithLimitClaimEachRowOnce() throws Exception {
    AtomicInteger claimedCount = new AtomicInteger();
    String claim = "UPDATE orders SET total = total + 1 WHERE total = 0 ORDER BY priority LIMIT 2";
    runWriters(statement -> {
      while (claimedCount.get() < 20) {
        claimedCount.addAndGet(tryUpdate(statement, claim));
      }
    });
    assertThat(
            queryRows(
                connection,
                "SELECT COUNT(*), MAX(total), MAX(priority) + 1 FROM orders WHERE total > 0"))
        .containsExactly(claimedCount + " 1 " + claimedCount);
  }

  /** Returns the number of matched rows, or 0 after a conflict. */
  private static int tryUpdate(Statement statement, String sql) {
    try {
      return statement.executeUpdate(sql);
    } catch (SQLException e) {
      assertThat(e.getErrorCode()).as(e.getMessage()).isEqualTo(CONFLICT);
      return 0;
    }
  }

  /** Afterwards {@code connection} reads on primaries, so that it sees what the writers wrote. */
  private void runWriters(Writer writer) throws Exception {
    String token = queryRows(connection, "SELECT @@position_token").getFirst();
    List<Callable<Void>> tasks = new ArrayList<>();
    for (int index = 0; index < WRITER_COUNT; index++) {
      String site = List.of("a", "b", "c").get(index % 3);
      tasks.add(() -> {
        try (Connection writerConnection = cluster.connect(site, database);
            Statement statement = writerConnection.createStatement()) {
          statement.execute("SET position_token = '" + token + "'");
          writer.write(statement);
        }
        return null;
      });
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Void> result : executor.invokeAll(tasks)) {
        result.get();
      }
    }
    execute(connection, "SET read_mode = 'primary'");
  }
}
