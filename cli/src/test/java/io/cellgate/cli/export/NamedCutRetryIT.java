package io.cellgate.cli.export;

import static io.cellgate.cli.harness.Queries.execute;
import static io.cellgate.cli.harness.Queries.queryRows;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.core.error.ClusterError;
import io.cellgate.export.ExportOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Readers of a name whose {@code cuts create} needs several attempts. */
class NamedCutRetryIT {
  /** A reader can miss the first attempt, so the scenario is repeated with another name. */
  private static final int MAX_NAME_COUNT = 5;

  /** Exceeds the 4 s for which a lagging holder lets an attempt wait. */
  private static final Duration LAG_DURATION = Duration.ofSeconds(8);

  private static final class CutMismatchException extends RuntimeException {
    private static final long serialVersionUID = 1;

    CutMismatchException(String name, Set<String> rowCounts) {
      super("Readers of cut '%s' got the row counts %s".formatted(name, rowCounts));
    }
  }

  @Test
  void readersAgreeDuringAndAfterTheCreation() throws Exception {
    try (TestCluster cluster = TestCluster.start(1);
        Connection writer = cluster.connect("a")) {
      execute(writer, "CREATE TABLE events (id INT AUTO_INCREMENT PRIMARY KEY)");
      for (int index = 0; index < MAX_NAME_COUNT; index++) {
        String name = "nightly" + index;
        Set<String> rowCounts = readDuringCreation(cluster, writer, name);
        if (rowCounts.size() > 1) {
          throw new CutMismatchException(name, rowCounts);
        }
      }
    }
  }

  private static Set<String> readDuringCreation(TestCluster cluster, Connection writer, String name)
      throws Exception {
    Set<String> rowCounts = new HashSet<>();
    setLagOutsideSiteA(cluster, Duration.ofMinutes(1));
    CompletableFuture<String> creation =
        CompletableFuture.supplyAsync(
            () ->
                ClusterExports.createNamedCut(
                    cluster.getConfig(),
                    name,
                    null,
                    Duration.ofMinutes(10),
                    ExportOptions.DEFAULT.diskBudgetBytes(),
                    Duration.ofMinutes(2)),
            Thread::startVirtualThread);
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < LAG_DURATION.toNanos()) {
      rowCounts.addAll(queryRowCount(cluster, name));
      execute(writer, "INSERT INTO events VALUES ()");
      Thread.sleep(100);
    }
    setLagOutsideSiteA(cluster, Duration.ZERO);
    creation.get();
    Waiting.waitUntil(
        "cut " + name + " is readable",
        () -> {
          List<String> rows = queryRowCount(cluster, name);
          rowCounts.addAll(rows);
          return !rows.isEmpty();
        });
    return rowCounts;
  }

  private static void setLagOutsideSiteA(TestCluster cluster, Duration lag) {
    cluster.getConfig().getTopology().getReplicas().stream()
        .filter(replica -> !replica.site().equals("a"))
        .forEach(replica -> cluster.getAdmin().setLag(replica.id(), lag));
  }

  /** Returns no row if the cut {@code name} is unavailable. */
  private static List<String> queryRowCount(TestCluster cluster, String name) throws SQLException {
    try (Connection reader = cluster.connect("a")) {
      execute(reader, "SET read_cut = '" + name + "'");
      return queryRows(reader, "SELECT COUNT(*) FROM events");
    } catch (SQLException e) {
      if (e.getErrorCode() != ClusterError.SNAPSHOT_UNAVAILABLE.getCode()) {
        throw e;
      }
      return List.of();
    }
  }
}
