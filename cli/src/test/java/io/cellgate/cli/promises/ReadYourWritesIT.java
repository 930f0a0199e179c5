package io.cellgate.cli.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that have no token see the writes of their router, and strong reads see all. */
class ReadYourWritesIT {
  private static final int ROUND_COUNT = 12;

  /** Each returns one row for each of the two rows with the ids %1$d and -%1$d. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT id FROM items WHERE id IN (%1$d, -%1$d)",
          "SELECT id FROM items WHERE tag = %1$d", "SELECT id FROM items WHERE ABS(id) = %1$d");

  private final TestCluster cluster = TestCluster.getShared();
  private String database;

  @BeforeEach
  void createTable() throws SQLException {
    database = cluster.createDatabase();
    try (Connection connection = cluster.connect("a", database)) {
      Queries.execute(connection, "CREATE TABLE items (id INT PRIMARY KEY, tag INT, KEY (tag))");
    }
  }

  @ParameterizedTest
  @EnumSource
  void pooledConnectionSeesWhatAnotherHasJustWritten(TestCluster.Driver driver)
      throws SQLException {
    try (HikariDataSource pool = new HikariDataSource()) {
      pool.setJdbcUrl(cluster.getJdbcUrl(driver, "b", database));
      if (driver == TestCluster.Driver.MARIADB) {
        pool.addDataSourceProperty("sslMode", "disable");
      }
      pool.setUsername("root");
      pool.setPassword(cluster.getPassword());
      pool.setMaximumPoolSize(2);
      try (Connection writer = pool.getConnection();
          Connection reader = pool.getConnection()) {
        for (int id = 1; id <= ROUND_COUNT; id++) {
          String pointRead = "SELECT tag FROM items WHERE id = " + id;
          assertThat(Queries.queryRows(reader, pointRead)).isEmpty();
          insertPair(writer, id);
          assertSeesPair(reader, id);
          Queries.execute(writer, "DELETE FROM items WHERE id = " + id);
          assertThat(Queries.queryRows(reader, pointRead)).isEmpty();
        }
      }
    }
  }

  @Test
  void transactionSeesARouterWriteThatItsFirstStatementDoesNotTouch() throws SQLException {
    try (Connection writer = cluster.connect("c", database);
        Connection reader = cluster.connect("c", database)) {
      for (int id = 1; id <= ROUND_COUNT; id++) {
        Queries.execute(writer, "BEGIN");
        insertPair(writer, id);
        Queries.execute(writer, "COMMIT");
        Queries.execute(reader, "START TRANSACTION READ ONLY");
        Queries.queryRows(reader, "SELECT tag FROM items WHERE id = 0");
        assertSeesPair(reader, id);
        Queries.execute(reader, "COMMIT");
      }
    }
  }

  @Test
  void readSeesARouterWriteOfManyRowsAndATruncate() throws SQLException {
    try (Connection writer = cluster.connect("a", database);
        Connection reader = cluster.connect("a", database)) {
      StringBuilder insert = new StringBuilder("INSERT INTO items VALUES (0, 0)");
      for (int id = 1; id < 2000; id++) {
        insert.append(", (").append(id).append(", 0)");
      }
      Queries.execute(writer, insert.toString());
      assertThat(Queries.queryRows(reader, "SELECT tag FROM items WHERE id = 7")).hasSize(1);
      Queries.execute(writer, "TRUNCATE items");
      assertThat(Queries.queryRows(reader, "SELECT tag FROM items WHERE id = 7")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET read_mode = 'strong'",
        "SET read_mode = 'strong'; START TRANSACTION READ ONLY",
        "START TRANSACTION WITH CONSISTENT SNAPSHOT"
      })
  void strongReadSeesAWriteOfAnotherRouter(String statements) throws SQLException {
    try (Connection writer = cluster.connect("a", database);
        Connection reader = cluster.connect("c", database)) {
      for (int id = 1; id <= ROUND_COUNT / 2; id++) {
        insertPair(writer, id);
        for (String statement : statements.split("; ", -1)) {
          Queries.execute(reader, statement);
        }
        assertSeesPair(reader, id);
        Queries.execute(reader, "COMMIT");
      }
    }
  }

  @Test
  void transactionWithACutCannotSwitchToStrongReads() throws SQLException {
    try (Connection reader = cluster.connect("a", database)) {
      Queries.execute(reader, "START TRANSACTION READ ONLY");
      Queries.queryRows(reader, "SELECT id FROM items");

      assertThatThrownBy(() -> Queries.execute(reader, "SET read_mode = 'strong'"))
          .hasMessageContaining("can't be tightened");
    }
  }

  private static void insertPair(Connection writer, int id) throws SQLException {
    Queries.execute(writer, "INSERT INTO items VALUES (%1$d, %1$d), (-%1$d, %1$d)".formatted(id));
  }

  /** The first read raises the connection's token, so each round starts with another kind. */
  private static void assertSeesPair(Connection reader, int id) throws SQLException {
    int queryIndex = id % (QUERIES.size() + 1);
    if (queryIndex < QUERIES.size()) {
      assertThat(Queries.queryRows(reader, QUERIES.get(queryIndex).formatted(id))).hasSize(2);
    }
    assertThat(Queries.queryRows(reader, "SELECT tag FROM items WHERE id = " + id)).hasSize(1);
  }
}
