package io.cellgate.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.export.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(strings = {"parquet", "raw-csv"})
  void everyTypeReadsBackExactly(String format) throws Exception {
    boolean isCsv = !format.equals("parquet");
    String nines = "9".repeat(38);
    List<EdgeValues> cases =
        List.of(
            EdgeValues.of("TINYINT", "TINYINT", "-128", "127"),
            EdgeValues.of("TINYINT UNSIGNED", "UTINYINT", "0", "255"),
            EdgeValues.of("SMALLINT", "SMALLINT", "-32768", "32767"),
            EdgeValues.of("MEDIUMINT UNSIGNED", "UINTEGER", "0", "16777215"),
            EdgeValues.of("INT UNSIGNED", "UINTEGER", "0", "2147483648", "4294967295"),
            EdgeValues.of("BIGINT", "BIGINT", "-9223372036854775808", "9223372036854775807"),
            EdgeValues.of("BIGINT UNSIGNED", "UBIGINT", "0", "18446744073709551615"),
            new EdgeValues("BIT", "v::BOOLEAN", List.of("0", "1"), List.of("false", "true")),
            EdgeValues.of("DECIMAL(1,1)", "DECIMAL(1,1)", "-0.9", "0"),
            EdgeValues.of("DECIMAL(18,18)", "DECIMAL(18,18)", "-0." + nines.substring(20), "0"),
            EdgeValues.of("DECIMAL(19,0)", "DECIMAL(19,0)", nines.substring(19), "-128", "128"),
            EdgeValues.of("DECIMAL(38,0)", "DECIMAL(38,0)", nines, "-" + nines, "0", "-1"),
            EdgeValues.of("DECIMAL(39,0)", "VARCHAR", "9" + nines, "-1", "0"),
            EdgeValues.of(
                "DECIMAL(65,30)",
                "VARCHAR",
                "-" + "9".repeat(35) + "." + "9".repeat(30),
                "0." + "0".repeat(29) + "1",
                "1.5" + "0".repeat(29)),
            EdgeValues.of("FLOAT", "FLOAT", "3.4028234e38", "-1.17549435e-38", "16777215", "0.1"),
            EdgeValues.of(
                "DOUBLE", "DOUBLE", "1.7976931348623157e308", "5e-324", "0.30000000000000004"),
            EdgeValues.of("DATE", "DATE", "0001-01-01", "1582-10-10", "9999-12-31"),
            EdgeValues.of(
                "DATETIME(6)",
                "TIMESTAMP",
                "0001-01-01 00:00:00.000001",
                "9999-12-31 23:59:59.999999"),
            EdgeValues.of("DATETIME(2)", "TIMESTAMP", "1969-12-31 23:59:59.99"),
            new EdgeValues(
                "TIMESTAMP(3)",
                isCsv ? "epoch_ms(v::TIMESTAMP)" : "epoch_ms(v)",
                List.of("'1970-01-01 00:00:01'", "'2038-01-19 03:14:07.999'"),
                List.of("1000", "2147483647999")),
            new EdgeValues(
                "TIME(6)",
                isCsv ? "epoch_us(v::INTERVAL)" : "v",
                List.of("'-838:59:59'", "'838:59:59'", "'-00:00:00.000001'"),
                List.of("-3020399000000", "3020399000000", "-1")),
            EdgeValues.of(
                "VARCHAR(9)", "VARCHAR", "", " ", "NULL", "\"", "\r", "\n\n", "#,;", "😀"),
            new EdgeValues(
                "MEDIUMTEXT",
                "v",
                List.of("'a\\0b'", "'\\\\N'", "REPEAT('\"', 1500000)"),
                List.of("'a' || chr(0) || 'b'", "'\\N'", "repeat('\"', 1500000)")),
            EdgeValues.of("ENUM('', '1', 'a,b')", "VARCHAR", "", "1", "a,b"),
            EdgeValues.of("JSON", "VARCHAR", "null", "\"\"", "{\"a\": [18446744073709551615]}"),
            new EdgeValues(
                "VARBINARY(3)",
                isCsv ? "unhex(v)" : "v",
                List.of("''", "x'00'", "x'ff0d0a'"),
                List.of("''::BLOB", "unhex('00')", "unhex('ff0d0a')")));
    StringJoiner columns =
        new StringJoiner(",", "CREATE TABLE t (k INT, id INT, ", ", PRIMARY KEY (k, id))");
    List<String> inserts = new ArrayList<>();
    for (int index = 0; index < cases.size(); index++) {
      columns.add("c" + index + " " + cases.get(index).type() + " NULL");
    }
    for (int row = 0; row < 9; row++) {
      StringJoiner values = new StringJoiner(",", "(1, " + row + ", ", ")");
      for (EdgeValues column : cases) {
        values.add(row < column.inserted().size() ? column.inserted().get(row) : "NULL");
      }
      inserts.add(values.toString());
    }
    executeSql(columns.toString(), "INSERT INTO t VALUES " + String.join(",", inserts));

    try (ExportFiles files = exportFiles("--tables", "t", "--format", format)) {
      for (int index = 0; index < cases.size(); index++) {
        EdgeValues column = cases.get(index);
        for (int row = 0; row < 9; row++) {
          String expected = row < column.expected().size() ? column.expected().get(row) : "NULL";
          assertThat(
                  files.queryRows(
                      "SELECT (%s) IS NOT DISTINCT FROM (%s) FROM (SELECT c%d AS v FROM t WHERE id::INT = %d)"
                          .formatted(column.expression(), expected, index, row)))
              .as("%s: %s", column.type(), expected)
              .containsExactly("true");
        }
      }
    }
  }

  /**
   * Values of a SQL type, and what DuckDB's {@code expression} of the column {@code v} must give.
   */
  private record EdgeValues(
      String type, String expression, List<String> inserted, List<String> expected) {
    static EdgeValues of(String type, String duckDbType, String... texts) {
      List<String> literals = Stream.of(texts).map(text -> "'" + text + "'").toList();
      return new EdgeValues(
          type,
          "v::" + duckDbType,
          literals,
          literals.stream().map(literal -> literal + "::" + duckDbType).toList());
    }
  }

  @Test
  void csvOfOneNullableColumnHasNoEmptyLine() throws Exception {
    executeSql("CREATE TABLE t (v TEXT)", "INSERT INTO t VALUES (NULL), (''), ('a'), (NULL)");

    try (ExportFiles files = exportFiles("--tables", "t", "--format", "csv")) {
      assertThat(files.queryRows("SELECT v FROM t ORDER BY v"))
          .containsExactly("", "a", "null", "null");
      assertThat(files.getManifest().tables().getFirst().columns())
          .extracting(Manifest.Column::name)
          .containsExactly("v", "_empty");
    }
    for (Path file : listTree(directory)) {
      if (file.toString().endsWith(".csv")) {
        assertThat(Files.readAllLines(file)).doesNotContain("");
      }
    }
  }

  @Test
  void onlyTheOwnerCanReadExportsAndNodeFiles() throws Exception {
    executeSql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)");
    runExport(directory.resolve("new/export"), "--tables", "t").requireSuccess();

    List<Path> paths = new ArrayList<>(listTree(directory.resolve("new")));
    paths.removeIf(path -> path.endsWith(".work/lock"));
    Path state = cluster.getProcessDirectory("shard-0-a-0").resolve("state");
    paths.addAll(
        List.of(
            state,
            state.resolve("log"),
            cluster.getEngineDirectory("shard-0-a-0").resolve("ACTIVE")));
    for (Path path : paths) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
          .as("the mode of %s", path)
          .endsWith("------");
    }
  }

  private static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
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
