package io.cellgate.cli.sessions;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.workload.client.Statements;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** SHOW CUT is as fresh as a read with the connection's settings. */
class ShowCutIT {
  private static final int ROUND_COUNT = 30;

  private final TestCluster cluster = TestCluster.getShared();

  @ParameterizedTest
  @ValueSource(strings = {"read_mode = 'strong'", "read_mode = 'primary'", "max_staleness = '1ms'"})
  void tokenCoversWriteThroughAnotherRouter(String setting) throws Exception {
    String database = cluster.createDatabase();
    try (Connection writer = cluster.connect("a", database);
        Connection coordinator = cluster.connect("c", database);
        Connection reader = cluster.connect("c", database)) {
      execute(writer, "CREATE TABLE events (id INT PRIMARY KEY)");
      execute(coordinator, "SET " + setting);
      for (int id = 1; id <= ROUND_COUNT; id++) {
        execute(writer, "INSERT INTO events VALUES (" + id + ")");
        // The write is then older than max_staleness.
        Thread.sleep(2);
        Statements.setToken(reader, getCutToken(coordinator));
        assertThat(queryRows(reader, "SELECT id FROM events WHERE id = " + id)).hasSize(1);
      }
    }
  }

  private static String getCutToken(Connection connection) throws SQLException {
    return queryRows(connection, "SHOW CUT", "position_token").getFirst();
  }
}
