package io.cellgate.cli.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** The exit status of a finished command, and its standard output and error together. */
public record CommandResult(int exitCode, String output) {
  /** Runs the packaged {@code cellgate} with {@code arguments}. */
  public static CommandResult runCellgate(String... arguments) {
    return run(new ProcessBuilder(createCommand(arguments)));
  }

  /** Returns a mutable command line for the packaged {@code cellgate}. */
  public static List<String> createCommand(String... arguments) {
    List<String> command =
        new ArrayList<>(List.of("bash", System.getProperty("cellgate.home") + "/bin/cellgate"));
    command.addAll(List.of(arguments));
    return command;
  }

  public static CommandResult run(ProcessBuilder builder) {
    try {
      Process process = builder.redirectErrorStream(true).start();
      process.getOutputStream().close();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new CommandResult(process.onExit().join().exitValue(), output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Asserts exit status 0 and returns the output. */
  public String requireSuccess() {
    assertThat(exitCode).as(output).isZero();
    return output;
  }

  /** Asserts a failure that printed no stack trace, and returns the output. */
  public String requireFailure() {
    assertThat(exitCode).as(output).isNotZero();
    assertThat(output).doesNotContain("\tat ");
    return output;
  }
}
