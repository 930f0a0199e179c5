package io.cellgate.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the files of an export contain, as DuckDB reads them. */
class ExportIT {
  private final TestCluster cluster = TestCluster.getShared();
  @TempDir Path directory;
  private String database;
  private String token;

  @BeforeEach
  void createDatabase() throws SQLException {
    database = cluster.createDatabase();
  }

  @Test
  void parquetKeepsTypesExtremesAndNulls() throws Exception {
    List<List<String>> cases =
        List.of(
            List.of("TINYINT", "-128", "TINYINT -128"),
            List.of("SMALLINT UNSIGNED", "65535", "USMALLINT 65535"),
            List.of("MEDIUMINT", "-8388608", "INTEGER -8388608"),
            List.of("INT UNSIGNED", "4294967295", "UINTEGER 4294967295"),
            List.of("BIGINT", "-9223372036854775808", "BIGINT -9223372036854775808"),
            List.of("BIGINT UNSIGNED", "18446744073709551615", "UBIGINT 18446744073709551615"),
            List.of("BIT", "1", "BOOLEAN true"),
            List.of("DECIMAL(8,2)", "-0.5", "DECIMAL(8,2) -0.50"),
            List.of(
                "DECIMAL(30,4)",
                "-12345678901234567890123.4",
                "DECIMAL(30,4) -12345678901234567890123.4000"),
            List.of("FLOAT", "1.5", "FLOAT 1.5"),
            List.of("DOUBLE", "-1.25e300", "DOUBLE -1.25e+300"),
            List.of("VARCHAR(9)", "'é😀'", "VARCHAR é😀"),
            List.of("ENUM('new','paid')", "'paid'", "VARCHAR paid"),
            List.of("JSON", "'[1]'", "JSON [1]"),
            List.of("BLOB", "x'00fb'", "BLOB \\x00\\xFB"),
            List.of("DATE", "'1000-01-02'", "DATE 1000-01-02"),
            List.of("TIME(1)", "'-100:00:00.5'", "BIGINT -360000500000"),
            List.of(
                "DATETIME(6)",
                "'1969-12-31 23:59:59.000001'",
                "TIMESTAMP 1969-12-31 23:59:59.000001"));
    executeSql(
        IntStream.range(0, cases.size())
            .mapToObj(column -> "c" + column + " " + cases.get(column).getFirst())
            .collect(
                Collectors.joining(
                    ",", "CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMP NULL,", ")")),
        cases.stream()
            .map(column -> column.get(1))
            .collect(
                Collectors.joining(",", "INSERT INTO t VALUES (1, '2001-09-09 01:46:40',", ")")),
        "INSERT INTO t (id) VALUES (2)");

    try (ExportFiles files = exportFiles("--tables", "t")) {
      for (int column = 0; column < cases.size(); column++) {
        String expected = cases.get(column).getLast();
        assertThat(
                files.queryRows(
                    "SELECT typeof(cN), cN::VARCHAR FROM t ORDER BY id"
                        .replace("cN", "c" + column)))
            .containsExactly(expected, expected.substring(0, expected.indexOf(' ')) + " null");
      }
      assertThat(files.queryRows("SELECT typeof(\"at\"), epoch_ms(\"at\") FROM t WHERE id = 1"))
          .containsExactly("TIMESTAMP WITH TIME ZONE 1000000000000");
    }
  }

  @Test
  void csvKeepsTextApartFromNullsAndFormulas() throws Exception {
    executeSql(
        "CREATE TABLE t (id INT PRIMARY KEY, `a \"b\"` TEXT, data BLOB)",
        "INSERT INTO t VALUES (1, 'x,\"y\"\\r\\nz\\\\', x'00ff'), (2, '', ''), (3, NULL, NULL),"
            + " (4, '=1+1', NULL), (5, '''=1', NULL), (-6, '''tis', NULL)");
    String sql = "SELECT * FROM t ORDER BY abs(id::INT)";

    try (ExportFiles files = exportFiles("--tables", "t", "--format", "csv")) {
      assertThat(files.queryRows(sql))
          .containsExactly(
              "1 x,\"y\"\r\nz\\ 00ff",
              "2  ",
              "3 null null",
              "4 '=1+1 null",
              "5 ''=1 null",
              "-6 'tis null");
      assertThat(files.queryNumber("SELECT COUNT(\"a \"\"b\"\"\") FROM t")).isEqualTo(5);
    }
    try (ExportFiles files = exportFiles("--tables", "t", "--format", "raw-csv")) {
      assertThat(files.queryRows(sql)).contains("4 =1+1 null", "5 '=1 null");
    }
  }

  @Test
  void selectsColumnsAndRowsOfEachTable() throws Exception {
    executeSql(
        "CREATE TABLE a (id INT PRIMARY KEY, note VARCHAR(9), at DATETIME)",
        "INSERT INTO a VALUES (1, 'x', '2000-01-01'), (2, 'y:z', '2000-01-01'), (3, 'y:z', '9000-01-01')",
        "ALTER TABLE a ADD COLUMN added INT NOT NULL DEFAULT 7",
        "CREATE TABLE `../no key` (id INT)",
        "INSERT INTO `../no key` VALUES (1), (2), (2)",
        "CREATE TABLE unused (id INT PRIMARY KEY)");

    try (ExportFiles files =
        exportFiles(
            "--tables", "a, ../no key,unused",
            "--columns", "a: added, ID",
            "--where", "id > 1",
            "--where", "a:note = 'Y:Z' AND at < NOW()")) {
      assertThat(files.queryRows("FROM a")).containsExactly("7 2");
      assertThat(files.queryRows("FROM \"../no key\"")).containsExactly("2", "2");
      assertThat(files.queryRows("FROM unused")).isEmpty();
      assertThat(files.getManifest().shards()).allMatch(shard -> shard.logIndex() > 0).hasSize(3);
      executeSql("SET position_token = '" + files.getManifest().token() + "'");
    }
    assertThat(directory.resolve("no key")).doesNotExist();
  }

  @Test
  void keepsRowsOfDifferentLengthsAndColumnCountsApart() throws Exception {
    executeSql(
        "CREATE TABLE t (owner INT, id INT, body MEDIUMTEXT, PRIMARY KEY (owner, id))",
        "INSERT INTO t VALUES (1, 1, 'a'), (1, 3, REPEAT('c', 70000)), (1, 5, 'e')",
        "ALTER TABLE t ADD COLUMN added INT NOT NULL DEFAULT 7",
        "INSERT INTO t VALUES (1, 2, 'b', 8), (1, 4, REPEAT('d', 2000000), 9)");

    try (ExportFiles files = exportFiles("--tables", "t", "--rate", "unlimited")) {
      assertThat(files.queryRows("SELECT id, body[-1], length(body), added FROM t ORDER BY id"))
          .containsExactly("1 a 1 7", "2 b 1 8", "3 c 70000 7", "4 d 2000000 9", "5 e 1 7");
    }
  }

  @Test
  void namesTheCauseOfBadInputAndLeavesNothingBehind() throws Exception {
    executeSql("CREATE TABLE t (id INT PRIMARY KEY)");
    Path output = directory.resolve("export");

    assertThat(runExport(output, "--tables", "u").requireFailure()).contains(".u' doesn't exist");
    assertThat(runExport(output, "--tables", "t", "--where", "x = 1").requireFailure())
        .contains("Unknown column 'x' in table 't'");
    assertThat(runExport(output, "--tables", "t", "--rate", "5").requireFailure())
        .contains("'5' is not a size");
    assertThat(cluster.runCommand("cuts", "list").requireSuccess())
        .doesNotContain(output.toString());

    runExport(output, "--tables", "t").requireSuccess();
    assertThat(runExport(output, "--tables", "t").requireFailure()).contains("already holds");
    assertThat(runExport(directory, "--tables", "t").requireFailure()).contains("is not empty");
  }

  private void executeSql(String... statements) throws SQLException {
    try (Connection connection = cluster.connect("a", database)) {
      Queries.execute(connection, statements);
      token = Queries.queryRows(connection, "SELECT @@position_token").getFirst();
    }
  }

  private ExportFiles exportFiles(String... options) throws Exception {
    Path output = Files.createTempDirectory(directory, "export");
    runExport(output, options).requireSuccess();
    return new ExportFiles(output);
  }

  private CommandResult runExport(Path output, String... options) {
    return cluster.runCommand(
        Stream.concat(
                Stream.of(
                    "export",
                    "--database",
                    database,
                    "--token",
                    token,
                    "--output",
                    output.toString()),
                Stream.of(options))
            .toArray(String[]::new));
  }
}
