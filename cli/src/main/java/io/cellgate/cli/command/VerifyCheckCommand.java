package io.cellgate.cli.command;

import io.cellgate.cli.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Checks a saved history again. */
@Command(
    name = "check",
    description = "Checks a saved history, without a cluster.",
    showDefaultValues = true)
final class VerifyCheckCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private VerifyLimits limits;

  @Parameters(paramLabel = "FILE", description = "A history that verify wrote.")
  private Path historyFile;

  @Override
  public Integer call() throws IOException {
    if (!Files.isRegularFile(historyFile)) {
      throw new CommandException(historyFile + " is not a file");
    }
    VerifyLimits.checkHistory(historyFile, limits.createLimits(), spec.commandLine().getOut());
    return 0;
  }
}
