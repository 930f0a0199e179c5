package io.cellgate.cli.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.WireParameter;
import io.cellgate.mysql.ColumnDefinition;
import io.cellgate.mysql.FieldType;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fixed expectations about values. They run on MySQL too, which shows that they are MySQL's. */
class ValuesIT {
  private static final String DATABASE = "fixed_values";

  @Test
  void cellgateGivesTheExpectedValues() throws IOException {
    TestCluster cluster = TestCluster.getShared();
    checkServer(cluster.getPort("a"), cluster.getPassword());
  }

  @Test
  void mySqlGivesTheExpectedValues() throws IOException {
    checkServer(MySqlServer.getShared().getPort(), "");
  }

  /** MySQL gives that parameter another coercibility when it prepares the statement again. */
  @Test
  void parameterOfNullIfIsRefusedBesideOneOfAnUnexpectedType() throws Exception {
    try (ProtocolClient client = connectToNewDatabase()) {
      client.requireSuccess("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(4))");
      client.requireSuccess("INSERT INTO t VALUES (1, 'b')");
      String statement = "SELECT NULLIF(?, name) = 'a' FROM t WHERE id < ? with STRING:a; STRING:";

      assertThat(runStatement(client, statement + "10")).isEqualTo("1");
      assertThat(runStatement(client, statement + "1e1")).isEqualTo("error 1235");
    }
  }

  @Test
  void jsonParameterBesideAColumnIsNormalized() throws Exception {
    try (ProtocolClient client = connectToNewDatabase()) {
      client.requireSuccess("CREATE TABLE t (id INT PRIMARY KEY, document JSON)");
      client.requireSuccess("INSERT INTO t VALUES (1, '[]')");
      assertThat(
              runStatement(
                  client,
                  "SELECT JSON_EXTRACT(COALESCE(?, document), '$[0]') FROM t with STRING:[1.10]"))
          .isEqualTo("1.1");
      assertThat(runStatement(client, "SELECT IF(id = 2, document, ?) FROM t with STRING:abc"))
          .isEqualTo("abc");
      assertThat(
              runStatement(client, "UPDATE t SET document = IFNULL(?, document) with STRING:abc"))
          .isEqualTo("error 3141");
    }
  }

  @Test
  void parameterTypesDoNotDependOnAnotherConnection() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    try (ProtocolClient first = new ProtocolClient(cluster.getPort("a"), cluster.getPassword());
        ProtocolClient second = new ProtocolClient(cluster.getPort("a"), cluster.getPassword())) {
      first.requireSuccess("SET NAMES utf8mb4 COLLATE utf8mb4_bin");
      String comparison = "SELECT ? = 'all' with STRING:ALL";
      assertThat(runStatement(first, comparison)).isEqualTo("0");
      assertThat(runStatement(second, comparison)).isEqualTo("1");
      assertThat(runStatement(first, comparison)).isEqualTo("0");

      first.requireSuccess("SET @addend = 0e0");
      second.requireSuccess("SET @addend = 0");
      String sum = "SELECT ? + @addend with LONGLONG:9007199254740993";
      assertThat(runStatement(first, sum)).isEqualTo("9.007199254740992E15");
      assertThat(runStatement(second, sum)).isEqualTo("9007199254740993");
    }
  }

  /** MySQL rounds these parameters in some plans, and in none after it prepares them again. */
  @Test
  void exactParameterKeepsItsDigitsAfterAnExecutionWithDoubles() throws Exception {
    try (ProtocolClient client = connectToNewDatabase()) {
      client.requireSuccess("CREATE TABLE t (id BIGINT PRIMARY KEY, amount DECIMAL(38,18))");
      client.requireSuccess(
          "INSERT INTO t VALUES (9007199254740993, 1234.567890123456789012), (9007199254740992, 1)");
      for (String condition :
          List.of(
              "id IN (?, ?) with DOUBLE:5; DOUBLE:6 then LONGLONG:9007199254740993; LONGLONG:7",
              "id = ? with DOUBLE:5 then STRING:9007199254740993",
              "amount = ? with DOUBLE:0.5 then DECIMAL:1234.567890123456789012")) {
        assertThat(runStatement(client, "SELECT id FROM t WHERE " + condition))
            .as(condition)
            .isEqualTo("9007199254740993");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NULLIF(YEAR(day), 0) DIV -3 FROM t",
        "NULLIF(-3e0, id) FROM t",
        "('2020-01-31' + INTERVAL 1 DAY) + 0",
        "id FROM t WHERE name + INTERVAL 1 DAY = 20200201",
        "id FROM t WHERE id < '2020-01-31' + INTERVAL 1 DAY",
        "CAST(name - INTERVAL 1 HOUR AS DOUBLE) FROM t",
        "CAST(IF(id, name + INTERVAL 1 DAY, '5') AS DECIMAL(14)) FROM t",
        "ANY_VALUE(COALESCE(day, NOW())) / 7 FROM t",
        "NULLIF(?, starts) FROM t with STRING:2024-03-31 23:59:59",
        "CAST(? AS DOUBLE) with TIME:PT-1H",
        "EXTRACT(HOUR FROM ?) with STRING:12:30:45",
        "COALESCE(?, day, ?) FROM t with TIME:PT1H; STRING:abc",
        "? IN (document, id) FROM t with STRING:[1]",
        "stock <= ? FROM t with STRING:-1x",
        "id = ? FROM t with STRING:9223372036854775808x",
        "1 + MAX(CASE WHEN id THEN ? END) FROM t with STRING:1.5",
        "IF(id, ?, document) FROM t with BLOB:[]",
        "(name, id) IN (('a', 1), (content, 2)) FROM t"
      })
  void formWithAnotherTypeInMySqlIsRefused(String query) throws Exception {
    try (ProtocolClient client = connectToNewDatabase()) {
      client.requireSuccess(
          "CREATE TABLE t (id BIGINT PRIMARY KEY, day DATE, document JSON, name TEXT, content BLOB,"
              + " starts TIME, stock INT UNSIGNED)");
      assertThat(runStatement(client, "SELECT " + query)).isEqualTo("error 1235");
    }
  }

  /** MySQL reads 1.9.3 as 1 or 2, depending on its choice of index, and 1.2.3 always as 1. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "id FROM posts WHERE author = ? AND id IN (1, 2, 3)",
        "id FROM posts WHERE author = ? AND id < 100",
        "id FROM posts WHERE tenant = 0 AND (code = ? OR author = 9)",
        "id FROM posts WHERE code = ?",
        "id FROM posts WHERE id = ? OR id > 9",
        "id FROM posts WHERE NOT id <> ?",
        "id FROM posts WHERE id <=> ?",
        "id FROM posts WHERE id >= ? ORDER BY id LIMIT 1",
        "MAX(id) FROM posts WHERE id = ?",
        "(SELECT id FROM posts WHERE author = ? AND id < 100)",
        "b.id FROM posts a LEFT JOIN posts b ON b.tenant = a.tenant AND b.author = ? WHERE a.id = 1",
        "b.id FROM posts a LEFT JOIN posts b ON b.id = a.id AND b.author = ? WHERE a.id = 1"
      })
  void malformedIntegerIsRefusedIfRowsDependOnIndexChoice(String query) throws Exception {
    try (ProtocolClient client = connectToNewDatabase()) {
      client.requireSuccess(
          "CREATE TABLE posts (id INT PRIMARY KEY, author BIGINT, tenant INT, code BIGINT UNSIGNED,"
              + " KEY (author), KEY (tenant, code))");
      client.requireSuccess("INSERT INTO posts VALUES (1, 1, 0, 1), (2, 2, 0, 2)");
      String statement = "SELECT " + query + " with STRING:";

      assertThat(runStatement(client, statement + "1.9.3")).isEqualTo("error 1235");
      assertThat(runStatement(client, statement + "1.2.3")).isEqualTo("1 warning 1292");
      assertThat(runStatement(client, statement + "1")).isEqualTo("1");
    }
  }

  @Test
  void fourByteCharactersInPreparedUtf8mb3StatementsAreValidOnlyAsBytes() throws Exception {
    try (ProtocolClient client = connectToNewDatabase()) {
      client.requireSuccess("CREATE TABLE t (name VARCHAR(4), content BLOB)");
      client.requireSuccess("SET NAMES utf8mb3");

      assertThat(runStatement(client, "INSERT INTO t VALUES (?, '😀') with STRING:é")).isEmpty();
      assertThat(runStatement(client, "INSERT INTO t VALUES ('é', ?) with STRING:😀")).isEmpty();
      for (String statement :
          List.of(
              "INSERT INTO t VALUES ('😀', ?) with STRING:a",
              "INSERT INTO t VALUES (?, 'a') with STRING:😀",
              "SELECT 1 FROM t WHERE name IN ('😀', ?) with STRING:a")) {
        assertThat(runStatement(client, statement)).as(statement).isEqualTo("error 1235");
      }
      assertThat(runStatement(client, "SELECT DISTINCT HEX(name), HEX(content) FROM t"))
          .isEqualTo("C3A9, F09F9880");
    }
  }

  private static ProtocolClient connectToNewDatabase() throws Exception {
    TestCluster cluster = TestCluster.getShared();
    ProtocolClient client = new ProtocolClient(cluster.getPort("a"), cluster.getPassword());
    client.requireSuccess("USE " + cluster.createDatabase());
    return client;
  }

  private static void checkServer(int port, String password) throws IOException {
    try (ProtocolClient client = new ProtocolClient(port, password)) {
      client.requireSuccess("CREATE DATABASE " + DATABASE);
      client.requireSuccess("USE " + DATABASE);
      SoftAssertions assertions = new SoftAssertions();
      readScript("values.txt", " => ")
          .forEach(parts ->
              assertions
                  .assertThat(runStatement(client, parts[0]))
                  .as(parts[0])
                  .isEqualTo(parts.length > 1 ? parts[1] : ""));
      client.requireSuccess("DROP DATABASE " + DATABASE);
      assertions.assertAll();
    }
  }

  /** Returns the lines that are no comments, each split at its first {@code separator}. */
  static List<String[]> readScript(String resourceName, String separator) throws IOException {
    try (InputStream script = ValuesIT.class.getResourceAsStream(resourceName)) {
      return new String(script.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .map(line -> line.split(separator, 2))
          .toList();
    }
  }

  /** Runs a statement in the format of values.txt. */
  static String runStatement(ProtocolClient client, String line) {
    boolean showsTypes = line.startsWith("types ");
    String[] parts = line.replaceFirst("^(types|describe|parameters) ", "").split(" with ", 2);
    ProtocolClient.Response response =
        parts.length == 1
            ? client.query(parts[0])
            : client.executeRepeatedly(
                parts[0],
                Arrays.stream(parts[1].split(" then ")).map(ValuesIT::parseParameters).toList());
    if (response.errorCode() != 0) {
      return "error " + response.errorCode();
    }
    if (line.startsWith("parameters ")) {
      return String.join(", ", Outcome.describeParameters(client));
    }
    if (showsTypes) {
      return response.columns().stream()
          .map(column -> column.type().name())
          .collect(Collectors.joining(", "));
    }
    if (line.startsWith("describe ")) {
      return response.columns().stream()
          .map(ValuesIT::describeColumn)
          .collect(Collectors.joining(", "));
    }
    String rows =
        response.rows().stream()
            .map(row -> String.join(", ", row))
            .collect(Collectors.joining("; "));
    return response.warningCount() == 0
        ? rows
        : (rows + " warning " + client.query("SHOW WARNINGS").rows().getFirst().get(1)).strip();
  }

  private static String describeColumn(ColumnDefinition column) {
    boolean isNullable = (column.flags() & ColumnDefinition.NOT_NULL_FLAG) == 0;
    return "%s(%d)%s".formatted(column.type(), column.length(), isNullable ? "" : " NOT NULL");
  }

  private static List<WireParameter> parseParameters(String text) {
    return Arrays.stream(text.split("; ")).map(ValuesIT::parseParameter).toList();
  }

  private static WireParameter parseParameter(String text) {
    String[] parts = text.split(":", 2);
    FieldType type = FieldType.valueOf(parts[0]);
    return WireParameter.of(
        type,
        switch (type) {
          case LONGLONG, DOUBLE -> new BigDecimal(parts[1]);
          case NULL -> null;
          case TIME -> Duration.parse(parts[1]);
          case DATE -> LocalDate.parse(parts[1]);
          default -> parts[1];
        });
  }
}
