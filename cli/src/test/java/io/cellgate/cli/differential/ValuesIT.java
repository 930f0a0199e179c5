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
    try (ProtocolClient client = new ProtocolClient(port, password);
        InputStream script = ValuesIT.class.getResourceAsStream("values.txt")) {
      client.requireSuccess("CREATE DATABASE " + DATABASE);
      client.requireSuccess("USE " + DATABASE);
      SoftAssertions assertions = new SoftAssertions();
      new String(script.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .map(line -> line.split(" => ", 2))
          .forEach(parts ->
              assertions
                  .assertThat(runStatement(client, parts[0]))
                  .as(parts[0])
                  .isEqualTo(parts.length > 1 ? parts[1] : ""));
      client.requireSuccess("DROP DATABASE " + DATABASE);
      assertions.assertAll();
    }
  }

  private static String runStatement(ProtocolClient client, String line) {
    boolean showsTypes = line.startsWith("types ");
    String[] parts = line.replaceFirst("^(types|describe) ", "").split(" with ", 2);
    ProtocolClient.Response response =
        parts.length == 1
            ? client.query(parts[0])
            : client.executeRepeatedly(
                parts[0],
                Arrays.stream(parts[1].split(" then ")).map(ValuesIT::parseParameters).toList());
    if (response.errorCode() != 0) {
      return "error " + response.errorCode();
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
