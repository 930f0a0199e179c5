package io.cellgate.cli.export;

import static io.cellgate.cli.harness.Queries.execute;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workers that run again without --resume must not complete the export of the earlier cut. */
class ExportWorkerRestartIT {
  @AutoClose private static final TestCluster CLUSTER = TestCluster.start(2);
  @TempDir Path directory;

  @BeforeAll
  static void createTable() throws SQLException {
    try (Connection connection = CLUSTER.connect("a")) {
      execute(
          connection,
          "CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)",
          IntStream.range(0, 3000)
              .mapToObj(id -> "(" + id + ", REPEAT('x', 1000))")
              .collect(Collectors.joining(", ", "INSERT INTO notes VALUES ", "")));
    }
  }

  @Test
  void workerDoesNotJoinAnExportThatWorkerZeroHasRefused() throws Exception {
    startWorker("0").waitForExit().requireSuccess();
    assertRequiresResume("0");
    assertRequiresResume("1");
    assertThat(startWorker("1 --resume").waitForExit().requireSuccess()).contains("is complete");
  }

  @Test
  void secondRunOfAWorkerRequiresResume() throws Exception {
    startWorker("0").waitForExit().requireSuccess();
    try (ExportProcess worker = startWorker("1 --rate 20kB --file-size 10kB")) {
      Waiting.waitUntil(
          "worker 1 has written a file",
          () -> Files.exists(directory.resolve("output/notes/shard-0001-00000.parquet")));
      worker.assertUnfinished();
    }
    assertRequiresResume("1");
  }

  private void assertRequiresResume(String workerIndex) throws Exception {
    try (ExportProcess worker = startWorker(workerIndex)) {
      assertThat(worker.waitForExit().requireFailure()).contains("add --resume");
      worker.assertUnfinished();
    }
  }

  private ExportProcess startWorker(String indexAndOptions) throws IOException {
    return new ExportProcess(
        CLUSTER,
        directory.resolve("output"),
        "--database app --tables notes --worker-count 2 --worker-index " + indexAndOptions);
  }
}
