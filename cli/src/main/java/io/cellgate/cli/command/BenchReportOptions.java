package io.cellgate.cli.command;

import io.cellgate.server.CommandException;
import io.cellgate.workload.report.BenchmarkResult;
import io.cellgate.workload.report.JsonReport;
import io.cellgate.workload.report.ScenarioReport;
import io.cellgate.workload.report.SvgReport;
import io.cellgate.workload.report.TextReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How {@code bench} and {@code bench merge} report a result. */
final class BenchReportOptions {
  @Option(names = "--json", description = "Print JSON instead of text.")
  private boolean json;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Also write the JSON, which has a per-second timeline, to FILE.")
  private @Nullable Path outputFile;

  @Option(
      names = "--plot",
      paramLabel = "FILE",
      description = "Also plot the per-second timeline, as an SVG image.")
  private @Nullable Path plotFile;

  /** Fails before a long run rather than after it. */
  void checkOutputFiles() {
    checkWritable("--output", outputFile);
    checkWritable("--plot", plotFile);
  }

  private static void checkWritable(String option, @Nullable Path file) {
    if (file == null) {
      return;
    }
    Path directory = file.toAbsolutePath().getParent();
    if (Files.isDirectory(file) || directory == null || !Files.isWritable(directory)) {
      throw new CommandException(option + " " + file + " is not a file that can be written");
    }
  }

  /** Reports {@code result}, then fails if it has a wrong answer. */
  void report(BenchmarkResult result, @Nullable ScenarioReport scenario, PrintWriter output)
      throws IOException {
    output.println(
        json ? JsonReport.format(result, scenario) : TextReport.format(result, scenario).strip());
    if (outputFile != null) {
      Files.writeString(outputFile, JsonReport.format(result, scenario));
    }
    if (plotFile != null) {
      Files.writeString(plotFile, SvgReport.format(result, scenario));
    }
    if (result.getWrongAnswerCount() > 0) {
      throw new CommandException("wrong answers: " + result.getWrongAnswerCount());
    }
  }
}
