package io.cellgate.cli.command;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.cellgate.server.CommandException;
import io.cellgate.workload.report.BenchmarkResult;
import io.cellgate.workload.report.JsonReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Combines the results of the client machines of one run. */
@Command(name = "merge", description = "Combines the --output files of several client machines.")
final class BenchMergeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private BenchReportOptions reportOptions;

  @Option(
      names = "--from",
      paramLabel = "DURATION",
      description = "Report only the period from this time of the run, such as 90s.")
  private @Nullable Duration periodStart;

  @Option(
      names = "--to",
      paramLabel = "DURATION",
      description = "Report only the period up to this time of the run.")
  private @Nullable Duration periodEnd;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "One file per client machine.")
  private List<Path> files;

  @Override
  public Integer call() throws IOException {
    BenchmarkResult merged = null;
    for (Path file : files) {
      try {
        BenchmarkResult result = JsonReport.parse(Files.readString(file));
        merged = merged == null ? result : merged.merge(result);
      } catch (JsonProcessingException | IllegalArgumentException e) {
        throw new CommandException("cannot merge " + file + ": " + e.getMessage(), e);
      }
    }
    reportOptions.report(selectPeriod(requireNonNull(merged)), null, spec.commandLine().getOut());
    return 0;
  }

  private BenchmarkResult selectPeriod(BenchmarkResult result) {
    if (periodStart == null && periodEnd == null) {
      return result;
    }
    try {
      return result.selectPeriod(
          periodStart == null ? 0 : toSeconds(periodStart),
          periodEnd == null ? result.durationSeconds() : toSeconds(periodEnd));
    } catch (IllegalArgumentException e) {
      throw new CommandException("--from and --to: " + e.getMessage(), e);
    }
  }

  private static int toSeconds(Duration duration) {
    return Math.clamp(duration.toSeconds(), 0, Integer.MAX_VALUE);
  }
}
