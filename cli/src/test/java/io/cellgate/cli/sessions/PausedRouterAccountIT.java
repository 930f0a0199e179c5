package io.cellgate.cli.sessions;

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

/** A router is paused while another drops an account whose statements wait in its sockets. */
class PausedRouterAccountIT {
  private static final String ROUTER_ID = "router-b-0";
  private static final long PAUSE_NANOS = SECONDS.toNanos(4);

  @Test
  void resumedRouterRunsNoStatementOfDroppedAccount() throws Exception {
    try (TestCluster cluster = TestCluster.start(1);
        Connection root = cluster.connect("a")) {
      execute(
          root,
          "CREATE TABLE notes (id INT PRIMARY KEY)",
          "CREATE USER ann IDENTIFIED BY 'secret'",
          "GRANT SELECT, INSERT, UPDATE, DELETE ON *.* TO ann");
      try (Connection reader = connectAsAnn(cluster);
          Connection writer = connectAsAnn(cluster)) {
        cluster.pause(ROUTER_ID);
        Waiting.waitUntil(
            "the drop commits", () -> executeForCode(root, "DROP USER IF EXISTS ann") == 0);
        long dropNanoTime = System.nanoTime();
        CompletableFuture<Integer> readCode = startStatement(reader, "SELECT * FROM notes");
        CompletableFuture<Integer> writeCode =
            startStatement(writer, "INSERT INTO notes VALUES (1)");
        Waiting.waitUntil("the pause ends", () -> System.nanoTime() - dropNanoTime > PAUSE_NANOS);
        cluster.resume(ROUTER_ID);

        assertThat(readCode.get(120, SECONDS)).isIn(1142, 9001);
        assertThat(writeCode.get(120, SECONDS)).isIn(1142, 9003);
        Waiting.waitUntil(
            "the router knows of the drop",
            () -> executeForCode(reader, "SELECT * FROM notes") == 1142);
        assertThat(queryRows(root, "SELECT * FROM notes FOR UPDATE")).isEmpty();
      }
    }
  }

  private static CompletableFuture<Integer> startStatement(Connection client, String sql) {
    return CompletableFuture.supplyAsync(
        () -> executeForCode(client, sql), Thread.ofPlatform()::start);
  }

  private static Connection connectAsAnn(TestCluster cluster) throws SQLException {
    return DriverManager.getConnection(
        cluster.getJdbcUrl(TestCluster.Driver.MYSQL, "b", "app"), "ann", "secret");
  }
}
