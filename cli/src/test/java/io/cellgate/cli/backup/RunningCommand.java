package io.cellgate.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.cli.harness.CommandResult;
import io.cellgate.cli.harness.TestCluster;
import io.cellgate.cli.harness.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A {@code cellgate} command that runs beside the test. */
final class RunningCommand implements AutoCloseable {
  private final Path logFile;
  private final Process process;

  RunningCommand(TestCluster cluster, Path logDirectory, String... arguments) throws IOException {
    this(
        logDirectory,
        Stream.concat(Stream.of(arguments), Stream.of("--data-dir=" + cluster.getDataDirectory()))
            .toArray(String[]::new));
  }

  RunningCommand(Path logDirectory, String... arguments) throws IOException {
    logFile = Files.createTempFile(logDirectory, arguments[0], ".log");
    List<String> command = CommandResult.createCommand(arguments);
    // Under nohup, the command would inherit an ignored SIGHUP.
    command.addAll(0, List.of("env", "--default-signal=HUP"));
    process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
  }

  void waitForOutput(String text) throws IOException {
    Waiting.waitUntil(
        "the command prints " + text, () -> !process.isAlive() || getOutput().contains(text));
    assertThat(getOutput()).contains(text);
  }

  String getOutput() throws IOException {
    return Files.readString(logFile);
  }

  /** Sends SIGTERM, and waits for the exit. */
  CommandResult terminateProcess() throws IOException, InterruptedException {
    process.destroy();
    return waitForExit();
  }

  /** Sends SIGHUP, as a closed terminal does, and waits for the exit. */
  CommandResult sendHangup() throws IOException, InterruptedException {
    CommandResult.run(new ProcessBuilder("bash", "-c", "kill -HUP " + process.pid()))
        .requireSuccess();
    return waitForExit();
  }

  CommandResult waitForExit() throws IOException, InterruptedException {
    Waiting.waitUntil("the command exits", () -> !process.isAlive());
    return new CommandResult(process.waitFor(), getOutput());
  }

  /** Sends SIGKILL. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
