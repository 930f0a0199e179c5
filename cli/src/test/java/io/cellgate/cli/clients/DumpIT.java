package io.cellgate.cli.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.TestCluster;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** MySQL 8.4's mysqldump and shell, between cellgate and MySQL. */
class DumpIT {
  private static final String SCHEMA =
      """
      CREATE TABLE orders (
        id INT NOT NULL AUTO_INCREMENT, buyer_id BIGINT NOT NULL, total DECIMAL(10, 2) DEFAULT 0,
        note VARCHAR(20) COLLATE utf8mb4_bin, details JSON, receipt BLOB, paid BIT, ratio DOUBLE,
        state ENUM('new', 'paid'), created TIMESTAMP(3) NULL,
        PRIMARY KEY (id, buyer_id), KEY (buyer_id)) PARTITION BY KEY (buyer_id);
      CREATE TABLE notes (text TEXT);
      CREATE TABLE refunds (
        id INT AUTO_INCREMENT PRIMARY KEY, code INT UNIQUE, reason TEXT DEFAULT ('none'), day DATE,
        KEY (day DESC) /*!987654 GLOBAL */);
      CREATE VIEW totals (id, amount) AS SELECT id, total FROM orders WHERE state = 'paid';
      INSERT INTO refunds (code) VALUES (7);
      SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO';
      INSERT INTO orders VALUES
        (0, 1, 12.5, 'it''s \\\\ 😀', '{"a": [1.0]}', x'00ff275c0a', 1, 1e-300, 'paid', '2024-02-29 01:02:03.456'),
        (2, 2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL), (9, 3, -1, '', 'null', '', 0, 0, 'new', NULL);
      INSERT INTO notes VALUES ('same'), ('same');
      DELETE FROM orders WHERE id = 9;
      """;

  /** The generated id shows whether the restored table reuses that of the deleted row. */
  private static final String CONTENT =
      """
      SHOW TABLES;
      SELECT id, buyer_id, total, note, details, HEX(receipt), paid + 0, ratio, state, created FROM orders ORDER BY id;
      SELECT * FROM notes;
      SELECT reason FROM refunds WHERE code = 7;
      SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'totals' AND ordinal_position = 2;
      INSERT INTO orders (buyer_id) VALUES (4);
      SELECT LAST_INSERT_ID();
      """;

  private static final String EXPECTED_CONTENT =
      """
      notes
      orders
      refunds
      totals
      0\t1\t12.50\tit's \\\\ 😀\t{"a": [1.0]}\t00FF275C0A\t1\t1e-300\tpaid\t2024-02-29 01:02:03.456
      2\t2\tNULL\tNULL\tNULL\tNULL\tNULL\tNULL\tNULL\tNULL
      same
      same
      none
      amount
      10
      """;

  private final TestCluster cluster = TestCluster.getShared();
  private final Server cellgate = new Server(cluster.getPort("a"), cluster.getPassword());
  private Server mysql;

  private record Server(int port, String password) {
    byte[] runProgram(ExternalProgram program, byte[] input, String arguments) throws Exception {
      return program.run(addLogin(arguments), input);
    }

    ExternalProgram.Result tryDump(String arguments) throws Exception {
      return ExternalProgram.MYSQL_DUMP_84.tryRun(addLogin(arguments), new byte[0]);
    }

    private List<String> addLogin(String arguments) {
      String common =
          "--no-defaults --default-character-set=utf8mb4 -h127.0.0.1 -uroot -P%d %s "
              .formatted(port, password.isEmpty() ? "--skip-password" : "--password=" + password);
      return List.of((common + arguments).split(" +"));
    }

    String runScript(String script) throws Exception {
      return new String(
          runProgram(ExternalProgram.MYSQL_84, script.getBytes(UTF_8), "--skip-column-names"),
          UTF_8);
    }

    byte[] createDump(String arguments) throws Exception {
      return runProgram(ExternalProgram.MYSQL_DUMP_84, new byte[0], arguments);
    }

    void restoreDump(byte[] dump) throws Exception {
      runProgram(ExternalProgram.MYSQL_84, dump, "");
    }

    void checkAndDrop(String database) throws Exception {
      assertThat(runScript("USE %s;%sDROP DATABASE %s;".formatted(database, CONTENT, database)))
          .isEqualTo(EXPECTED_CONTENT);
    }
  }

  @BeforeEach
  void startMySql() throws IOException {
    mysql = new Server(MySqlServer.getShared().getPort(), "");
  }

  @Test
  void mariaDbDumpOfAGeneratedColumnLoads() throws Exception {
    String database = cluster.createDatabase();
    cellgate.runScript(
        "USE %s; CREATE TABLE t (id INT PRIMARY KEY, twice INT AS (id * 2) STORED); INSERT INTO t (id) VALUES (4);"
            .formatted(database));

    cellgate.restoreDump(
        cellgate.runProgram(ExternalProgram.MARIADB_DUMP, new byte[0], "--databases " + database));

    assertThat(cellgate.runScript("SELECT * FROM " + database + ".t")).isEqualTo("4\t8\n");
  }

  @Test
  void dumpWithALaterShardKeyAndAUniqueKeyLoadsIntoMySql() throws Exception {
    String database = cluster.createDatabase();
    cellgate.runScript(
        "USE %s; CREATE TABLE t (id INT, buyer_id INT, code INT UNIQUE, PRIMARY KEY (id, buyer_id)) PARTITION BY KEY (buyer_id); INSERT INTO t VALUES (1, 2, 3);"
            .formatted(database));

    mysql.restoreDump(cellgate.createDump("--databases " + database));

    assertThat(mysql.runScript("SELECT code FROM %s.t; DROP DATABASE %1$s".formatted(database)))
        .isEqualTo("3\n");
  }

  @Test
  void dumpKeepsFloatingPointValuesExactly() throws Exception {
    String database = cluster.createDatabase();
    String select = "USE " + database + "; SELECT CAST(f AS DOUBLE), d FROM t ORDER BY id;";
    cellgate.runScript(
        """
        USE %s;
        CREATE TABLE t (id INT PRIMARY KEY, f FLOAT, d DOUBLE DEFAULT 0.1);
        INSERT INTO t (id, f) VALUES (1, 16777216), (2, 51.5072178), (3, 3.4028234e38), (4, 1.4e-45);
        INSERT INTO t VALUES (5, NULL, NULL), (6, -0e0, -0e0);
        """
            .formatted(database));
    String expected = cellgate.runScript(select);

    byte[] dump = cellgate.createDump("--databases " + database);

    for (Server target : List.of(mysql, cellgate)) {
      target.restoreDump(dump);
      assertThat(target.runScript(select + "DROP DATABASE " + database)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "--single-transaction --routines --events --hex-blob --complete-insert --order-by-primary",
        "--skip-lock-tables --skip-extended-insert --no-autocommit --insert-ignore"
      })
  void dumpIsRestoredInMySqlAndCellgate(String options) throws Exception {
    String database = cluster.createDatabase();
    cellgate.runScript("USE " + database + ";" + SCHEMA);

    byte[] dump = cellgate.createDump(options + " --databases " + database);

    assertThat(new String(dump, UTF_8)).contains("GLOBAL */");
    cellgate.runScript("DROP DATABASE " + database);
    for (Server target : List.of(mysql, cellgate)) {
      target.restoreDump(dump);
      target.checkAndDrop(database);
    }
  }

  @Test
  void dumpOfMySqlWithGtidsIsRestored() throws Exception {
    try (MySqlServer server = new MySqlServer()) {
      Server source = new Server(server.getPort(), "");
      source.runScript(
          """
          SET GLOBAL enforce_gtid_consistency = ON;
          SET GLOBAL gtid_mode = OFF_PERMISSIVE; SET GLOBAL gtid_mode = ON_PERMISSIVE; SET GLOBAL gtid_mode = ON;
          SET GLOBAL gtid_purged = '+3aebed99-0b2a-11f2-a1eb-02fc00000001:1-795';
          CREATE DATABASE from_mysql; USE from_mysql;
          """
              + SCHEMA);
      byte[] dump = source.createDump("--databases from_mysql");
      assertThat(new String(dump, UTF_8)).contains("GTID_PURGED");

      cellgate.restoreDump(dump);

      cellgate.checkAndDrop("from_mysql");
      source.checkAndDrop("from_mysql");
    }
  }

  /** The client alone decides this outcome, from {@code gtid_mode}. */
  @Test
  void gtidOptionFailsAsOnMySqlWithoutGtids() throws Exception {
    mysql.runScript("CREATE DATABASE without_gtids; CREATE TABLE without_gtids.t (id INT)");
    cellgate.runScript("CREATE DATABASE without_gtids; CREATE TABLE without_gtids.t (id INT)");
    String arguments = "--set-gtid-purged=ON --compact without_gtids";

    ExternalProgram.Result expected = mysql.tryDump(arguments);
    ExternalProgram.Result actual = cellgate.tryDump(arguments);

    assertThat(actual.exitCode()).isEqualTo(expected.exitCode());
    assertThat(actual.output()).isEqualTo(expected.output());
    assertThat(List.of(actual.errors(), expected.errors()))
        .allMatch(errors -> errors.contains("Server has GTIDs disabled"));
    mysql.runScript("DROP DATABASE without_gtids");
    cellgate.runScript("DROP DATABASE without_gtids");
  }

  /** Another router dumps at once, without a token. */
  @Test
  void dumpOfAllDatabasesIsComplete() throws Exception {
    try (TestCluster own = TestCluster.start(1)) {
      Server first = new Server(own.getPort("a"), own.getPassword());
      first.runScript("CREATE DATABASE shop; USE shop;" + SCHEMA);

      byte[] dump = new Server(own.getPort("b"), own.getPassword()).createDump("--all-databases");

      byte[] mariaDbDump =
          first.runProgram(ExternalProgram.MARIADB_DUMP, new byte[0], "--all-databases");
      assertThat(new String(mariaDbDump, UTF_8)).contains("INSERT INTO `orders`");
      first.runScript("DROP DATABASE shop");
      first.restoreDump(dump);
      assertThat(
              first.runScript(
                  "USE shop; SELECT COUNT(*) FROM orders; INSERT INTO orders (buyer_id) VALUES (4); SELECT LAST_INSERT_ID() > 9"))
          .isEqualTo("2\n1\n");
    }
  }
}
