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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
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

  /** The resumed router reads each KILL and the later statement at once, so several pairs race. */
  @Test
  void killQueryWithUnknownOutcomeSparesLaterStatement() throws Exception {
    List<Connection> clients = new ArrayList<>();
    try (TestCluster cluster = TestCluster.start(1);
        Connection holder = cluster.connect("a")) {
      execute(holder, "CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)");
      execute(holder, "INSERT INTO accounts VALUES (1, 100)");
      List<Supplier<Integer>> kills = new ArrayList<>();
      List<Supplier<Integer>> debits = new ArrayList<>();
      for (int index = 0; index < 8; index++) {
        Connection target = cluster.connect("c");
        Connection killer = cluster.connect("b");
        clients.addAll(List.of(target, killer));
        String kill = "KILL QUERY " + queryRows(target, "SELECT CONNECTION_ID()").getFirst();
        // Opens the connection between the routers.
        execute(killer, kill);
        kills.add(() -> executeForCode(killer, kill));
        debits.add(() -> executeForCode(target, DEBIT));
      }
      String routerId = cluster.getConfig().getRouters().getLast().id();
      cluster.pause(routerId);
      assertThat(startAll(kills).stream().map(CompletableFuture::join)).containsOnly(9004);

      List<CompletableFuture<Integer>> debitCodes = startAll(debits);
      execute(
          holder,
          "INSERT INTO accounts VALUES (2, 100)",
          "BEGIN",
          "SELECT * FROM accounts FOR UPDATE");
      cluster.resume(routerId);
      try (Connection idle = cluster.connect("c");
          Connection killer = cluster.connect("b")) {
        String kill = "KILL QUERY " + queryRows(idle, "SELECT CONNECTION_ID()").getFirst();
        Waiting.waitUntil(
            "the router serves a later KILL", () -> executeForCode(killer, kill) == 0);
      }
      execute(holder, "ROLLBACK");

      assertThat(debitCodes.stream().map(CompletableFuture::join)).doesNotContain(1317);
    } finally {
      for (Connection client : clients) {
        client.abort(Runnable::run);
      }
    }
  }

  private static List<CompletableFuture<Integer>> startAll(List<Supplier<Integer>> tasks) {
    return tasks.stream()
        .map(task ->
            CompletableFuture.supplyAsync(task, Thread.ofPlatform()::start).orTimeout(120, SECONDS))
        .toList();
  }

  private static Connection connectAsReports(TestCluster cluster, String site) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:mysql://127.0.0.1:" + cluster.getPort(site), "reports", "secret");
  }
}
