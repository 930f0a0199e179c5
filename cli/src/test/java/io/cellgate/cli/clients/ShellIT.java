package io.cellgate.cli.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import java.sql.Connection;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The mariadb and mysql shells, and their dump programs. */
class ShellIT {
  private static final String SCHEMA =
      """
      CREATE TABLE orders (
        buyer_id BIGINT NOT NULL, id INT NOT NULL AUTO_INCREMENT,
        total DECIMAL(10, 2) NOT NULL DEFAULT 0, note VARCHAR(20) COMMENT 'free text',
        details JSON, receipt BLOB, paid BIT, created DATETIME(3),
        PRIMARY KEY (buyer_id, id), KEY by_id (id)) PARTITION BY KEY (buyer_id);
      CREATE TABLE refunds (id INT PRIMARY KEY);
      INSERT INTO orders VALUES
        (1, 1, 12.5, 'it''s \\\\ 😀', '{"a": [1]}', x'00ff275c0a', 1, '2024-02-29 01:02:03.456'),
        (2, 2, 0, NULL, NULL, NULL, NULL, NULL), (3, 3, -1, '', 'null', '', 0, NULL);
      """;
  private static final String CONTENT =
      """
      SHOW TABLES;
      SELECT buyer_id, id, total, note, details, HEX(receipt), paid + 0, created
      FROM orders FORCE INDEX (by_id) WHERE id > 0 ORDER BY id;
      """;

  private final TestCluster cluster = TestCluster.getShared();

  @ParameterizedTest
  @EnumSource(names = {"MARIADB", "MYSQL"})
  void shellRunsScript(ExternalProgram shell) throws Exception {
    String script =
        """
        CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(10)); -- a comment
        BEGIN; INSERT INTO t VALUES (1, 'é'), (2, 'b'), (3, 'c'); COMMIT;
        START TRANSACTION READ ONLY; SELECT * FROM t ORDER BY id LIMIT 2; COMMIT;
        SHOW CUT; EXPLAIN SELECT * FROM t; DESCRIBE t;
        status
        """;
    assertThat(runScript(shell, cluster.createDatabase(), script))
        .startsWith("1\té\n2\tb\n")
        .contains("name\tvarchar(10)", "8.0.16-cellgate", "Uptime:");
  }

  @ParameterizedTest
  @EnumSource(names = {"MARIADB", "MYSQL"})
  void shellReportsWrongPassword(ExternalProgram shell) throws Exception {
    ExternalProgram.Result result =
        shell.tryRun(createArguments("a", "--password=wrong", "-e", "SELECT 1"), new byte[0]);
    assertThat(result.errors()).contains("ERROR 1045 (28000): Access denied for user 'root'");
  }

  @ParameterizedTest
  @CsvSource({"MARIADB_DUMP, MARIADB", "MYSQL_DUMP, MYSQL"})
  void dumpIsRestored(ExternalProgram dumpProgram, ExternalProgram shell) throws Exception {
    String source = cluster.createDatabase();
    String target = cluster.createDatabase();
    runScript(shell, source, SCHEMA);
    String expected = readContent(shell, source);
    // A new connection has no token, so wait until a default read sees the rows.
    try (Connection connection = cluster.connect("b", source)) {
      Waiting.waitUntil(
          "rows on replicas",
          () -> Jdbc.queryText(connection, "SELECT COUNT(*) FROM orders").equals("3"));
    }
    byte[] dump =
        dumpProgram.run(createArguments("b", "--single-transaction", source), new byte[0]);
    shell.run(createArguments("c", target), dump);
    assertThat(readContent(shell, target)).isEqualTo(expected).contains("00FF275C0A");
  }

  private String readContent(ExternalProgram shell, String database) throws Exception {
    return runScript(shell, database, "SET read_mode = 'primary';" + CONTENT);
  }

  private String runScript(ExternalProgram shell, String database, String script) throws Exception {
    // In the C locale MariaDB's shell chooses utf8mb3, in which MySQL also refuses an emoji.
    String characterSet = "--default-character-set=utf8mb4";
    return new String(
        shell.run(
            createArguments("a", "--skip-column-names", "--loose-commands", characterSet, database),
            script.getBytes(UTF_8)),
        UTF_8);
  }

  private List<String> createArguments(String site, String... arguments) {
    return Stream.concat(
            Stream.of("--no-defaults", "-h127.0.0.1", "-P" + cluster.getPort(site), "-uroot"),
            Stream.of(arguments))
        .toList();
  }
}
