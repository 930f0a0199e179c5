package io.cellgate.cli.schema;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static io.cellgate.cli.harness.Queries.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.TestCluster;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** DDL across routers, and the catalog as drivers read it. */
class SchemaIT {
  private final TestCluster cluster = TestCluster.getShared();
  private String database;

  @BeforeEach
  void createDatabase() throws SQLException {
    database = cluster.createDatabase();
  }

  @Test
  void usesEachChangeAtOnceThroughAnotherRouter() throws SQLException {
    try (Connection first = cluster.connect("a", database);
        Connection second = cluster.connect("b", database)) {
      for (int round = 0; round < 3; round++) {
        execute(first, "CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, a INT)");
        execute(second, "INSERT INTO t (a) VALUES (1)");
        execute(first, "ALTER TABLE t ADD b INT NOT NULL DEFAULT 7");
        assertThat(queryRows(second, "SELECT id, a, b FROM t")).containsExactly("1 1 7");
        execute(first, "TRUNCATE t");
        execute(second, "INSERT INTO t (b) VALUES (2)");
        assertThat(queryRows(second, "SELECT id, b FROM t")).containsExactly("1 2");
        execute(first, "DROP TABLE t");
        assertThatThrownBy(() -> execute(second, "INSERT INTO t (b) VALUES (3)"))
            .hasMessageContaining("doesn't exist");
      }
    }
  }

  @Test
  void transactionThatReadAViewDoesNotCommitAfterItsChange() throws SQLException {
    try (Connection admin = cluster.connect("a", database);
        Connection client = cluster.connect("b", database)) {
      execute(admin, "CREATE TABLE t (id INT PRIMARY KEY)", "CREATE VIEW v AS SELECT id FROM t");
      execute(client, "BEGIN", "INSERT INTO t SELECT COUNT(*) FROM v");
      execute(admin, "ALTER VIEW v AS SELECT 1 AS id");

      assertThatThrownBy(() -> execute(client, "COMMIT"))
          .hasFieldOrPropertyWithValue("errorCode", 1213);
    }
  }

  @Test
  void writeUsesNewDefinitionOfViewWithoutTables() throws SQLException {
    try (Connection admin = cluster.connect("a", database);
        Connection client = cluster.connect("b", database)) {
      execute(admin, "CREATE TABLE t (id INT PRIMARY KEY)");
      for (int id = 0; id < 5; id++) {
        execute(admin, "CREATE OR REPLACE VIEW v AS SELECT " + id + " AS id");
        execute(client, "REPLACE INTO t SELECT id FROM v");
        assertThat(queryRows(client, "SELECT id FROM t")).hasSize(id + 1);
      }
    }
  }

  @Test
  void serializesConcurrentDdl() throws Exception {
    List<Callable<Void>> clients = new ArrayList<>();
    try (Connection connection = cluster.connect("a", database);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      execute(connection, "CREATE TABLE t (id INT PRIMARY KEY)");
      for (String site : List.of("a", "b", "c")) {
        clients.add(() -> {
          try (Connection client = cluster.connect(site, database)) {
            execute(
                client,
                "ALTER TABLE t ADD %1$s INT, ADD INDEX (%1$s)".formatted(site),
                "CREATE TABLE IF NOT EXISTS shared (id INT PRIMARY KEY)");
          }
          return null;
        });
      }
      for (Future<Void> client : executor.invokeAll(clients)) {
        client.get();
      }
      assertThat(queryRows(connection, "SHOW INDEX FROM t", "Column_name", "Visible"))
          .containsExactlyInAnyOrder("id YES", "a YES", "b YES", "c YES");
      assertThat(queryRows(connection, "SHOW TABLES")).containsExactly("shared", "t");
    }
  }

  @Test
  void recreatesTableFromShowCreateTable() throws SQLException {
    try (Connection connection = cluster.connect("a", database)) {
      execute(
          connection,
          """
          CREATE TABLE t (id BIGINT AUTO_INCREMENT, `a``b` INT, s VARCHAR(9) BINARY DEFAULT '\\\\''\\n',
            b BINARY(2) DEFAULT 0xFF, f BIT DEFAULT 0, d DATETIME(6) DEFAULT NOW(6) ON UPDATE NOW(6),
            PRIMARY KEY (id, `a``b`), KEY (s)) AUTO_INCREMENT 9 COMMENT '*/' PARTITION BY HASH (`a``b`)
          """);
      List<String> expected = queryRows(connection, "SHOW CREATE TABLE t", "Create Table");
      execute(connection, "DROP TABLE t", expected.getFirst());
      assertThat(queryRows(connection, "SHOW CREATE TABLE t", "Create Table")).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "MYSQL, ?useInformationSchema=true",
    "MYSQL, ?useInformationSchema=false",
    "MARIADB, ?sslMode=disable"
  })
  void answersJdbcMetadata(TestCluster.Driver driver, String options) throws SQLException {
    try (Connection connection =
        DriverManager.getConnection(
            cluster.getJdbcUrl(driver, "a", database) + options, "root", cluster.getPassword())) {
      execute(
          connection,
          "CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20) DEFAULT 'x', price DECIMAL(8,2) NOT NULL, KEY by_name (name))");
      DatabaseMetaData metadata = connection.getMetaData();
      assertThat(readRows(metadata.getCatalogs())).contains(database);
      assertThat(
              readRows(
                  metadata.getTables(database, null, "%", new String[] {"TABLE", "VIEW"}),
                  "TABLE_NAME",
                  "TABLE_TYPE"))
          .containsExactly("t TABLE");
      assertThat(
              readRows(
                  metadata.getColumns(database, null, "t", "%"),
                  "COLUMN_NAME",
                  "TYPE_NAME",
                  "COLUMN_SIZE",
                  "IS_NULLABLE",
                  "COLUMN_DEF",
                  "IS_AUTOINCREMENT"))
          .containsExactly(
              "id BIGINT 19 NO null YES", "name VARCHAR 20 YES x NO", "price DECIMAL 8 NO null NO");
      assertThat(readRows(metadata.getPrimaryKeys(database, null, "t"), "COLUMN_NAME"))
          .containsExactly("id");
      assertThat(
              readRows(
                  metadata.getIndexInfo(database, null, "t", false, true),
                  "INDEX_NAME",
                  "COLUMN_NAME"))
          .containsExactly("PRIMARY id", "by_name name");
      assertThat(readRows(metadata.getImportedKeys(database, null, "t"))).isEmpty();
      assertThat(readRows(metadata.getExportedKeys(database, null, "t"))).isEmpty();
      assertThat(readRows(metadata.getCrossReference(database, null, "t", database, null, "t")))
          .isEmpty();
      assertThat(readRows(metadata.getProcedures(database, null, "%"))).isEmpty();
      assertThat(readRows(metadata.getFunctions(database, null, "%"))).isEmpty();
      assertThat(metadata.getSQLKeywords()).contains("ZEROFILL");
    }
  }
}
