package io.cellgate.cli.command;

import io.cellgate.server.CommandException;
import io.cellgate.workload.verify.check.Availability;
import io.cellgate.workload.verify.check.HistoryChecker;
import io.cellgate.workload.verify.check.VerdictReport;
import io.cellgate.workload.verify.history.History;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Option;

/** How {@code verify} and {@code verify check} judge a history. */
final class VerifyLimits {
  @Option(
      names = "--min-availability",
      paramLabel = "PERCENT",
      defaultValue = "80",
      description = "The least share of each kind of operation that must be served.")
  private double minPercent;

  @Option(
      names = "--max-outage",
      paramLabel = "DURATION",
      defaultValue = "30s",
      description = "The longest time for which a shard may acknowledge no write.")
  private Duration maxOutage;

  Availability.Limits createLimits() {
    if (!(minPercent >= 0 && minPercent <= 100)) {
      throw new CommandException("--min-availability is " + minPercent + ", expected 0 to 100");
    }
    return new Availability.Limits(minPercent, maxOutage);
  }

  /**
   * Prints the verdict on {@code history}, read from {@code file}, then fails if it has a
   * violation.
   */
  static void checkHistory(
      Path file, History history, Availability.Limits limits, PrintWriter output) {
    HistoryChecker.Verdict verdict = HistoryChecker.checkHistory(history, limits);
    output.println(VerdictReport.formatVerdict(history, verdict));
    if (!verdict.hasPassed()) {
      throw new CommandException(
          "%s has violations: %s. The run's data is in database %s"
              .formatted(file, verdict.violations().getCounts(), history.header().database()));
    }
  }
}
