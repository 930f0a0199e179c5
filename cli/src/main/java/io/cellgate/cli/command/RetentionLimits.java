package io.cellgate.cli.command;

import io.cellgate.export.ExportOptions;
import java.time.Duration;
import picocli.CommandLine.Option;

/** The options of the commands that retain a cut. */
final class RetentionLimits {
  @Option(
      names = "--disk-budget",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "The disk space that the cut may retain on each replica (default: 32GB).")
  long diskBudgetBytes = ExportOptions.DEFAULT.diskBudgetBytes();

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Fail when a shard has too few usable replicas for this long (default: 2m).")
  Duration timeout = ExportOptions.DEFAULT.timeout();
}
