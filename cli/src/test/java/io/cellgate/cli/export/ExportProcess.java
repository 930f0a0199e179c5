package io.cellgate.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A {@code cellgate export} that runs beside the test. */
final class ExportProcess implements AutoCloseable {
  private final Path outputDirectory;
  private final Path logFile;
  private final Process process;

  /** {@code options} are separated by spaces. */
  ExportProcess(TestCluster cluster, Path outputDirectory, String options) throws IOException {
    this.outputDirectory = outputDirectory;
    this.logFile = Files.createTempFile(outputDirectory.getParent(), "export", ".log");
    List<String> command = CommandResult.createCommand("export");
    command.addAll(List.of("--data-dir", cluster.getDataDirectory().toString()));
    command.addAll(List.of("--output", outputDirectory.toString()));
    command.addAll(List.of(options.split(" ", -1)));
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
  }

  /** Waits until shard 0 has a second file of {@code table}, so that the first is recorded. */
  void waitUntilMidway(String table) {
    Waiting.waitUntil(
        "the export has started on " + table,
        () -> Files.exists(outputDirectory.resolve(table).resolve("shard-0000-00001.parquet")));
    assertUnfinished();
  }

  void assertUnfinished() {
    assertThat(outputDirectory.resolve("manifest.json")).doesNotExist();
  }

  CommandResult waitForExit() throws IOException, InterruptedException {
    return new CommandResult(process.waitFor(), Files.readString(logFile));
  }

  /** Sends SIGKILL. */
  void kill() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    kill();
  }
}
