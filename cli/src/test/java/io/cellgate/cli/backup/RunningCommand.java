package io.cellgate.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A {@code cellgate} command that runs beside the test. */
final class RunningCommand implements AutoCloseable {
  private final Path logFile;
  private final Process process;

  RunningCommand(TestCluster cluster, Path logDirectory, String... arguments) throws IOException {
    logFile = Files.createTempFile(logDirectory, arguments[0], ".log");
    List<String> command = CommandResult.createCommand(arguments);
    command.add("--data-dir=" + cluster.getDataDirectory());
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
  }

  void waitForOutput(String text) throws IOException {
    Waiting.waitUntil(
        "the command prints " + text,
        () -> !process.isAlive() || Files.readString(logFile).contains(text));
    assertThat(Files.readString(logFile)).contains(text);
  }

  /** Sends SIGTERM, and waits for the exit. */
  CommandResult terminateProcess() throws IOException, InterruptedException {
    process.destroy();
    return new CommandResult(process.waitFor(), Files.readString(logFile));
  }

  /** Sends SIGKILL. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
