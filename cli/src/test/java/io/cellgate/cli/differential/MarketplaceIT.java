package io.cellgate.cli.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.cli.harness.MySqlServer;
import io.cellgate.cli.harness.ProtocolClient;
import io.cellgate.cli.harness.TestCluster;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** The everyday statements of a marketplace give MySQL's results, and leave its rows. */
class MarketplaceIT {
  @Test
  void statementsAgreeWithMySql() throws IOException {
    MySqlServer server = MySqlServer.getShared();
    TestCluster cluster = TestCluster.getShared();
    try (ProtocolClient cellgate = new ProtocolClient(cluster.getPort("a"), cluster.getPassword());
        ProtocolClient mysql = new ProtocolClient(server.getPort(), "")) {
      List<String> statements =
          new ArrayList<>(
              List.of("CREATE DATABASE marketplace_queries", "USE marketplace_queries"));
      statements.addAll(readStatements("schema.sql"));
      statements.addAll(readStatements("queries.sql"));
      Stream.of("currencies", "users", "listings", "orders", "orders_archive", "jobs")
          .forEach(table -> statements.add("SELECT * FROM " + table));
      statements.add("DROP DATABASE marketplace_queries");
      SoftAssertions assertions = new SoftAssertions();
      for (String sql : statements) {
        assertions
            .assertThat(runStatement(cellgate, sql))
            .as(sql)
            .isEqualTo(runStatement(mysql, sql));
      }
      assertions.assertAll();
    }
  }

  private static List<String> runStatement(ProtocolClient client, String sql) {
    ProtocolClient.Response response = client.requireSuccess(sql);
    Stream<String> rows = response.rows().stream().map(List::toString);
    // Only a final ORDER BY fixes the order of the rows.
    boolean isOrdered = sql.lastIndexOf("ORDER BY") > sql.lastIndexOf("FROM");
    return Stream.concat(
            Stream.of(response.affectedRows() + " " + response.message()),
            isOrdered ? rows : rows.sorted())
        .toList();
  }

  private static List<String> readStatements(String name) throws IOException {
    try (InputStream script = MarketplaceIT.class.getResourceAsStream("marketplace/" + name)) {
      return new String(script.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("--"))
          .toList();
    }
  }
}
