package io.cellgate.cli.command;

import io.cellgate.server.CommandException;
import io.cellgate.workload.verify.history.FaultLog;
import io.cellgate.workload.verify.history.History;
import io.cellgate.workload.verify.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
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

  @Option(
      names = "--fault-log",
      paramLabel = "FILE",
      description =
          "When an operator had sites down: lines of START END SITE[,SITE...], in Unix seconds. Their clients' failures are excused.")
  private @Nullable Path faultLogFile;

  @Override
  public Integer call() throws IOException {
    History history = HistoryFile.read(requireFile(historyFile));
    if (faultLogFile != null) {
      history.faults().addAll(FaultLog.readFaults(requireFile(faultLogFile), history));
    }
    VerifyLimits.checkHistory(
        historyFile, history, limits.createLimits(), spec.commandLine().getOut());
    return 0;
  }

  private static Path requireFile(Path file) {
    if (!Files.isRegularFile(file)) {
      throw new CommandException(file + " is not a file");
    }
    return file;
  }
}
