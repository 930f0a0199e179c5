package io.cellgate.cli.promises;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.cli.harness.Queries;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.workload.client.Statements;
import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Cuts, tokens and the staleness bound, with every site up. */
class ReplicaReadIT extends AbstractFaultIT {
  @ParameterizedTest
  @EnumSource
  void transactionKeepsOneCutAndItsTokenCarriesItToAnotherRouter(TestCluster.Driver driver)
      throws Exception {
    CounterTable table = CounterTable.create(cluster, driver);
    try (Connection writer = table.connect("a");
        Connection reader = table.connect("b");
        Connection nextReader = table.connect("c")) {
      CounterTable.incrementGroup(writer, 0);
      Statements.setToken(reader, Statements.getToken(writer));
      Statements.execute(reader, "START TRANSACTION READ ONLY");
      Statements.execute(reader, "SELECT count_value FROM counters WHERE id = 0");
      // This commits after the transaction has read from only one of the shards.
      CounterTable.incrementGroup(writer, 0);
      assertThat(CounterTable.readGroup(writer, 0)).isEqualTo(2);

      assertThat(CounterTable.getOnlyValue(CounterTable.readRowByRow(reader, 0))).isEqualTo(1);
      Statements.execute(reader, "COMMIT");
      Statements.setToken(nextReader, Statements.getToken(reader));
      assertThat(CounterTable.readGroup(nextReader, 0)).isBetween(1L, 2L);
    }
  }

  @ParameterizedTest
  @EnumSource
  void tokenReadSeesItsWriteOnEveryRouterEvenWhenASiteLags(TestCluster.Driver driver)
      throws Exception {
    CounterTable table = CounterTable.create(cluster, driver);
    lagReplicas("c", Duration.ofMillis(300));
    try (Connection writer = table.connect("a");
        Connection readerB = table.connect("b");
        Connection readerC = table.connect("c")) {
      for (int value = 1; value <= 10; value++) {
        Connection reader = value % 2 == 0 ? readerB : readerC;
        CounterTable.incrementGroup(writer, 0);
        Statements.setToken(reader, Statements.getToken(writer));
        assertThat(CounterTable.readGroupInTransaction(reader, 0)).isEqualTo(value);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void readReflectsAWriteFiveSecondsOldWhenItsSitesReplicasLagByTwenty(TestCluster.Driver driver)
      throws Exception {
    CounterTable table = CounterTable.create(cluster, driver);
    lagReplicas("b", Duration.ofSeconds(20));
    try (Connection writer = table.connect("a");
        Connection reader = table.connect("b")) {
      CounterTable.incrementGroup(writer, 0);
      Thread.sleep(STALENESS_BOUND);
      assertThat(CounterTable.readGroup(reader, 0)).isEqualTo(1);
      assertThat(CounterTable.readGroupInTransaction(reader, 0)).isEqualTo(1);
    }
  }

  @Test
  void readAfterADuplicateKeyErrorSeesTheExistingRow() throws Exception {
    String database = cluster.createDatabase();
    lagReplicas("b", Duration.ofMillis(100));
    try (Connection winner = cluster.connect("a", database);
        Connection loser = cluster.connect("b", database)) {
      Queries.execute(winner, "CREATE TABLE tags (id INT PRIMARY KEY)");
      for (int id = 0; id < 10; id++) {
        String insert = "INSERT INTO tags VALUES (" + id + ")";
        Queries.execute(winner, insert);
        assertThatThrownBy(() -> Queries.execute(loser, insert))
            .hasMessageContaining("Duplicate entry");
        assertThat(Queries.queryRows(loser, "SELECT id FROM tags WHERE id = " + id)).hasSize(1);
      }
    }
  }

  private void lagReplicas(String site, Duration delay) {
    cluster.getStatus().replicas().stream()
        .filter(
            replica -> replica.site().equals(site) && replica.role() == ClusterStatus.Role.REPLICA)
        .forEach(replica -> cluster.getAdmin().setLag(replica.id(), delay));
  }
}
