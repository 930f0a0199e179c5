package io.cellgate.cli.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.TestCluster;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each table that cellgate creates has a definition that loads into cellgate and into MySQL. */
class TableDefinitionIT {
  private static final String KEY_COLUMNS =
      "a TINYINT, b MEDIUMINT, c BIGINT, d DECIMAL(30,11), e FLOAT, f DOUBLE, g BIT(1), h DATE,"
          + " i TIME(3), j DATETIME(6), k TIMESTAMP(1), l ENUM('a'), m CHAR(3), n BINARY(5)";
  private static final String ALL_COLUMNS =
      KEY_COLUMNS
          + ", o TINYTEXT, p BLOB, q MEDIUMTEXT, r LONGBLOB, s JSON, t VARCHAR(9), u VARCHAR(64),"
          + " v CHAR(60) CHARSET ascii, w CHAR(60) CHARSET utf8mb3, x CHAR(0), y CHAR(0) CHARSET ascii";

  private ProtocolClient cellgate;
  private ProtocolClient mysql;
  private String database;

  @BeforeEach
  void connect() throws Exception {
    mysql = new ProtocolClient(MySqlServer.getShared().getPort(), "");
    TestCluster cluster = TestCluster.getShared();
    cellgate = new ProtocolClient(cluster.getPort("a"), cluster.getPassword());
    database = cluster.createDatabase();
    mysql.requireSuccess("CREATE DATABASE " + database);
    List.of(cellgate, mysql).forEach(client -> client.requireSuccess("USE " + database));
  }

  @AfterEach
  void disconnect() throws Exception {
    if (database != null) {
      mysql.requireSuccess("DROP DATABASE " + database);
      mysql.close();
      cellgate.close();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "JSON NOT NULL DEFAULT ('{\"a\": \"é\\\\n\"}')",
        "TEXT DEFAULT ('')",
        "TEXT DEFAULT 'it''s \\\\ é\\n'",
        "BLOB DEFAULT ('')",
        "BLOB DEFAULT (0xFF00)",
        "FLOAT DEFAULT 3.4028234e38",
        "FLOAT DEFAULT -3.4028234e38"
      })
  void printedDefaultLoadsWithItsValue(String column) {
    cellgate.requireSuccess("CREATE TABLE t (id INT PRIMARY KEY, c " + column + ")");
    String definition = cellgate.requireSuccess("SHOW CREATE TABLE t").rows().getFirst().getLast();
    List<List<String>> expected = insertDefault(cellgate);
    cellgate.requireSuccess("DROP TABLE t");
    for (ProtocolClient client : List.of(cellgate, mysql)) {
      client.requireSuccess(definition);
      assertThat(insertDefault(client)).as(definition).isEqualTo(expected);
    }
  }

  @Test
  void rowSizeLimitIsMySqls() {
    assertSameLimit(65_535, length -> ALL_COLUMNS + ", z VARBINARY(" + length + ")");
  }

  /** InnoDB's limit on records depends on its settings, so it does not apply here. */
  @ParameterizedTest
  @ValueSource(strings = {"", ", id INT PRIMARY KEY", ", id VARCHAR(100) PRIMARY KEY"})
  void largeRecordLoadsWithoutInnodbStrictMode(String primaryKey) {
    String wideColumns =
        IntStream.range(0, 184)
            .mapToObj(index -> ", wide" + index + " VARCHAR(50)")
            .collect(Collectors.joining());
    assertThat(createTable(cellgate, ALL_COLUMNS + primaryKey + wideColumns + ", z BINARY(255)"))
        .isZero();
    String definition = cellgate.requireSuccess("SHOW CREATE TABLE t").rows().getFirst().getLast();
    cellgate.requireSuccess("DROP TABLE t");
    cellgate.requireSuccess(definition);
    assertThat(mysql.query(definition).errorCode()).isEqualTo(1118);
    mysql.requireSuccess("SET innodb_strict_mode = OFF");
    mysql.requireSuccess(definition);
  }

  @Test
  void keySizeLimitIsMySqls() {
    assertSameLimit(
        3072,
        length ->
            KEY_COLUMNS + ", z VARBINARY(" + length + "), KEY (a,b,c,d,e,f,g,h,i,j,k,l,m,n,z)");
    assertThat(createTable(cellgate, "a CHAR(0), KEY (a)"))
        .isEqualTo(createTable(mysql, "a CHAR(0), KEY (a)"))
        .isNotZero();
  }

  @Test
  void alterationCannotExceedALimit() {
    for (ProtocolClient client : List.of(cellgate, mysql)) {
      client.requireSuccess(
          "CREATE TABLE t (id INT PRIMARY KEY, a VARCHAR(9000), b VARCHAR(767), KEY (b, id))");
      assertThat(client.query("ALTER TABLE t ADD c VARCHAR(9000)").errorCode()).isEqualTo(1118);
      assertThat(client.query("ALTER TABLE t MODIFY id BIGINT").errorCode()).isEqualTo(1071);
    }
  }

  /** Compares the servers at the highest length that MySQL accepts, and one above. */
  private void assertSameLimit(int refusedLength, IntFunction<String> formatColumns) {
    int low = 1;
    int high = refusedLength;
    while (high - low > 1) {
      int middle = (low + high) / 2;
      if (createTable(mysql, formatColumns.apply(middle)) == 0) {
        low = middle;
      } else {
        high = middle;
      }
    }
    String refusedColumns = formatColumns.apply(high);
    assertThat(createTable(mysql, formatColumns.apply(low))).as("MySQL at %d", low).isZero();
    assertThat(createTable(cellgate, formatColumns.apply(low))).as("length %d", low).isZero();
    assertThat(createTable(cellgate, refusedColumns))
        .as("length %d", high)
        .isEqualTo(createTable(mysql, refusedColumns))
        .isNotZero();
  }

  /** Returns the error code. */
  private static int createTable(ProtocolClient client, String columns) {
    client.requireSuccess("DROP TABLE IF EXISTS t");
    return client.query("CREATE TABLE t (" + columns + ")").errorCode();
  }

  private static List<List<String>> insertDefault(ProtocolClient client) {
    client.requireSuccess("INSERT INTO t (id) VALUES (1)");
    return client.execute("SELECT c FROM t", List.of()).rows();
  }
}
