package io.cellgate.cli.promises;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.workload.client.Retries;
import io.cellgate.workload.client.Statements;
import java.sql.Connection;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Kills the coordinator of a transaction, and then the whole cluster. */
class CrashRecoveryIT extends AbstractFaultIT {
  @ParameterizedTest
  @EnumSource
  void commitsATransactionWhoseRouterDiesBetweenPrepareAndResolve(TestCluster.Driver driver)
      throws Exception {
    CounterTable table = CounterTable.create(cluster, driver);
    Waiting.waitUntil("nothing is in doubt", () -> countInDoubt() == 0);
    long initialRecoveryCount = countRecoveries();
    cluster.getAdmin().setLag("router-a-0", Duration.ofMinutes(10));
    String token;
    try (Connection writer = table.connect("a")) {
      CounterTable.incrementGroup(writer, 0);
      token = Statements.getToken(writer);
      cluster.kill("router-a-0");
    }

    // The router sent no RESOLVE, so only the participants can finish the transaction.
    try (Connection reader = table.connect("b")) {
      assertThat(CounterTable.readGroup(reader, 0)).isBetween(0L, 1L);
      Statements.setToken(reader, token);
      assertThat(Retries.runWithRetries(() -> CounterTable.readGroup(reader, 0))).isEqualTo(1);
    }
    Waiting.waitUntil("nothing is in doubt", () -> countInDoubt() == 0);
    assertThat(countRecoveries()).isGreaterThan(initialRecoveryCount);
    try (Connection writer = table.connect("c")) {
      CounterTable.incrementGroup(writer, 0);
      assertThat(CounterTable.readGroupInTransaction(writer, 0)).isEqualTo(2);
    }
  }

  @ParameterizedTest
  @EnumSource
  void keepsWritesAndTokensThroughARestartOfEveryProcess(TestCluster.Driver driver)
      throws Exception {
    CounterTable table = CounterTable.create(cluster, driver);
    try (CounterTraffic traffic = new CounterTraffic(table)) {
      traffic.waitForProgress(SITES, RECOVERY_TIMEOUT);
      long valueAtToken;
      String token;
      try (Connection reader = table.connectToPrimaries("a")) {
        valueAtToken = Retries.runWithRetries(() -> CounterTable.readGroup(reader, 0));
        token = Statements.getToken(reader);
      }

      cluster.kill(cluster.getConfig().getProcessIds().toArray(String[]::new));
      cluster.startStopped();
      cluster.waitUntilServing();

      traffic.assertNoWriteLost("b");
      try (Connection reader = table.connect("c")) {
        Statements.setToken(reader, token);
        assertThat(Retries.runWithRetries(() -> CounterTable.readGroup(reader, 0)))
            .isGreaterThanOrEqualTo(valueAtToken);
      }
      traffic.waitForProgress(SITES, RECOVERY_TIMEOUT);
    }
  }

  private long countRecoveries() {
    return cluster.getStatus().nodes().stream()
        .mapToLong(
            node -> node.process().counters().getOrDefault("node_recovered_transactions_total", 0L))
        .sum();
  }
}
