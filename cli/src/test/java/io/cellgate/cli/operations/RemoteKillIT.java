package io.cellgate.cli.operations;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.executeForCode;
import static io.cellgate.cli.harness.Queries.queryRows;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A load balancer sends a driver's KILL to another router than that of its connection. */
class RemoteKillIT {
  private static final String DEBIT = "UPDATE accounts SET balance = 90 WHERE id = 1";

  @Test
  void killQueryCancelsWriteOnAnotherRouter() throws Exception {
    try (TestCluster cluster = TestCluster.start(1);
        Connection holder = cluster.connect("a");
        Connection target = cluster.connect("a");
        Connection killer = cluster.connect("b")) {
      String id = queryRows(target, "SELECT CONNECTION_ID()").getFirst();
      execute(holder, "CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)");
      execute(holder, "INSERT INTO accounts VALUES (1, 100)");
      execute(holder, "BEGIN");
      execute(holder, "SELECT * FROM accounts FOR UPDATE");
      CompletableFuture<Integer> debitCode =
          CompletableFuture.supplyAsync(
              () -> executeForCode(target, DEBIT), Thread.ofPlatform()::start);
      Waiting.waitUntil(
          "the debit runs", () -> queryRows(holder, "SHOW PROCESSLIST").toString().contains(DEBIT));

      execute(killer, "KILL QUERY " + id);
      assertThat(debitCode.get(120, SECONDS)).isEqualTo(1317);
      execute(holder, "ROLLBACK");
      assertThat(queryRows(target, "SELECT balance FROM accounts FOR UPDATE").getFirst())
          .isEqualTo("100");
    }
  }

  @Test
  void killOnAnotherRouterChecksRightsAndReportsAnUnknownOutcome() throws Exception {
    try (TestCluster cluster = TestCluster.start(1);
        Connection root = cluster.connect("c")) {
      execute(root, "CREATE USER reports IDENTIFIED BY 'secret'");
      String killRoot = "KILL " + queryRows(root, "SELECT CONNECTION_ID()").getFirst();
      try (Connection target = connectAsReports(cluster, "c");
          Connection killer = connectAsReports(cluster, "b")) {
        assertThat(executeForCode(killer, killRoot)).isEqualTo(1095);
        String killTarget = "KILL " + queryRows(target, "SELECT CONNECTION_ID()").getFirst();
        execute(killer, killTarget);
        Waiting.waitUntil("the id is unknown", () -> executeForCode(killer, killTarget) == 1094);
        assertThat(target.isValid(60)).isFalse();

        String routerId = cluster.getConfig().getRouters().getLast().id();
        cluster.pause(routerId);
        assertThat(executeForCode(killer, killRoot)).isEqualTo(9004);
        cluster.resume(routerId);
        Waiting.waitUntil("the router answers", () -> executeForCode(killer, killRoot) == 1095);
      }
    }
  }

  private static Connection connectAsReports(TestCluster cluster, String site) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:mysql://127.0.0.1:" + cluster.getPort(site), "reports", "secret");
  }
}
