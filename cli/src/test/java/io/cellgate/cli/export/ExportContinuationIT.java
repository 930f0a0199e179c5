package io.cellgate.cli.export;

import static io.cellgate.cli.harness.Queries.execute;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import io.cellgate.server.config.DurableFiles;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How an export goes on after it has ended, or has left its site. */
class ExportContinuationIT {
  @AutoClose private final TestCluster cluster = TestCluster.start(1);
  @TempDir Path directory;

  @BeforeEach
  void createTable() throws SQLException {
    try (Connection connection = cluster.connect("a")) {
      execute(
          connection,
          "CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)",
          IntStream.range(0, 3000)
              .mapToObj(id -> "(" + id + ", REPEAT('x', 1000))")
              .collect(Collectors.joining(", ", "INSERT INTO notes VALUES ", "")));
    }
  }

  @Test
  void resumeOfACompleteExportChecksItsFiles() {
    ProcessBuilder export = createExport("--resume", "--rate", "100MB");
    CommandResult.run(export).requireSuccess();
    String repeatedOutput = CommandResult.run(export).requireSuccess();
    DurableFiles.deleteTree(directory.resolve("notes"));
    assertThat(CommandResult.run(export).requireFailure()).contains("was deleted or changed");
    assertThat(repeatedOutput).contains("was already complete");
  }

  @Test
  void resumeWithoutWorkDirectoryReportsTheCompleteExport() {
    ProcessBuilder export = createExport("--resume", "--rate", "100MB");
    CommandResult.run(export).requireSuccess();
    DurableFiles.deleteTree(directory.resolve(".work"));
    assertThat(CommandResult.run(export).requireFailure())
        .contains("already holds a complete export", "without .work");
  }

  @Test
  void exportReturnsToItsSite() throws Exception {
    Process export =
        createExport("--site", "c", "--rate", "10kB")
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      Waiting.waitUntil("site c serves a page", () -> countPages("c") > 1);
      cluster.kill("shard-0-c-0");
      long remotePageCount = countPages("a") + countPages("b");
      Waiting.waitUntil(
          "another site serves a page", () -> countPages("a") + countPages("b") > remotePageCount);
      cluster.startStopped();
      Waiting.waitUntil("site c serves a page again", () -> countPages("c") > 0);
    } finally {
      export.destroyForcibly().waitFor();
    }
  }

  private long countPages(String site) {
    return cluster
        .getAdmin()
        .getProcessStatuses(cluster.getConfig().getProcessIds(site))
        .values()
        .stream()
        .mapToLong(status -> status.counters().getOrDefault("node_export_pages_total", 0L))
        .sum();
  }

  private ProcessBuilder createExport(String... options) {
    List<String> command =
        CommandResult.createCommand(
            "export",
            "--database",
            "app",
            "--tables",
            "notes",
            "--output",
            directory.toString(),
            "--data-dir",
            cluster.getDataDirectory().toString());
    command.addAll(List.of(options));
    return new ProcessBuilder(command);
  }
}
