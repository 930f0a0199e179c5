package io.cellgate.cli.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs each line of a script on cellgate and on MySQL, and compares the rows, the OK packet and the
 * warnings. Of an error it compares the code, and the text too if the line starts with "!". After
 * "~" it ignores the OK packet and the warnings, because no ALTER TABLE of cellgate copies rows.
 */
class ScriptComparisonIT {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "definitions",
        "alterations",
        "replaced_columns",
        "session_settings",
        "time_zones",
        "framework_functions",
        "queries",
        "reports",
        "global_indexes",
        "shard_keys",
        "key_parts",
        "temporary_tables",
        "key_changes",
        "checks",
        "foreign_keys",
        "views",
        "functions",
        "joined_writes",
        "nested_values"
      })
  void scriptAgreesWithMySql(String name) throws IOException {
    MySqlServer server = MySqlServer.getShared();
    TestCluster cluster = TestCluster.getShared();
    try (ProtocolClient cellgate = new ProtocolClient(cluster.getPort("a"), cluster.getPassword());
        ProtocolClient mysql = new ProtocolClient(server.getPort(), "");
        InputStream script = ScriptComparisonIT.class.getResourceAsStream(name + ".txt")) {
      List<String> lines =
          new ArrayList<>(List.of("CREATE DATABASE script_" + name, "USE script_" + name));
      new String(script.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .forEach(lines::add);
      lines.add("DROP DATABASE script_" + name);
      SoftAssertions assertions = new SoftAssertions();
      for (String line : lines) {
        assertions
            .assertThat(observeStatement(cellgate, line))
            .as("%.200s", line)
            .isEqualTo(observeStatement(mysql, line));
      }
      assertions.assertAll();
    }
  }

  private static String observeStatement(ProtocolClient client, String line) {
    boolean comparesMessage = line.startsWith("!");
    ProtocolClient.Response response = client.query(line.replaceFirst("^[!~]", ""));
    if (response.errorCode() != 0) {
      return "error " + response.errorCode() + (comparesMessage ? ": " + response.message() : "");
    }
    if (line.startsWith("~")) {
      return response.rows().toString();
    }
    return "%s, affected %d, id %d, info '%s', warnings %s"
        .formatted(
            response.rows(),
            response.affectedRows(),
            response.insertId(),
            response.message(),
            response.warningCount() == 0
                ? List.of()
                : client.requireSuccess("SHOW WARNINGS").rows());
  }
}
