package io.cellgate.cli.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.DataLoss;
import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A router forgets what a forced recovery discards. */
class DiscardedWriteIT {
  /** Site a reads from rebuilt replicas. Site c reads from the survivor, which starts verified. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void cachedPointReadDoesNotOutliveAForcedRecovery(String site) throws Exception {
    try (TestCluster cluster = TestCluster.start(1);
        Connection connection = cluster.connect(site, cluster.createDatabase())) {
      Queries.execute(connection, "CREATE TABLE items (id INT PRIMARY KEY, state VARCHAR(10))");
      Queries.execute(connection, "INSERT INTO items VALUES (1, 'kept')");
      DataLoss dataLoss = DataLoss.stopSurvivors(cluster, "shard-0-c-0");
      Queries.execute(connection, "UPDATE items SET state = 'discarded' WHERE id = 1");
      assertPointReadsReturn(connection, "discarded");

      dataLoss.discardLaterWrites();

      // Another key, so that the router learns the shard's changes before the row is read again.
      for (int count = 0; count < 100; count++) {
        Queries.queryRows(connection, "SELECT state FROM items WHERE id = 2");
      }
      assertPointReadsReturn(connection, "kept");
    }
  }

  /** Reads often enough for the router to cache the row. */
  private static void assertPointReadsReturn(Connection connection, String expectedState)
      throws SQLException {
    for (int count = 0; count < 100; count++) {
      assertThat(Queries.queryRows(connection, "SELECT state FROM items WHERE id = 1").toString())
          .contains(expectedState);
    }
  }
}
