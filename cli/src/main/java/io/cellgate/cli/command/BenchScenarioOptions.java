package io.cellgate.cli.command;

import io.cellgate.cli.bench.scenario.ScenarioKind;
import io.cellgate.cli.bench.scenario.ScenarioOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench} that choose a fault scenario. */
final class BenchScenarioOptions {
  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description = "A fault or load pattern for a local cluster: ${COMPLETION-CANDIDATES}.")
  private @Nullable ScenarioKind kind;

  @Option(
      names = "--fault-site",
      paramLabel = "SITE",
      defaultValue = "a",
      description = "The site that the scenario hits.")
  private String site = "a";

  @Option(
      names = "--fault-duration",
      paramLabel = "DURATION",
      defaultValue = "60s",
      description = "How long the fault lasts. It starts 10 s after the warmup.")
  private Duration faultDuration = Duration.ZERO;

  @Option(
      names = "--capacity",
      paramLabel = "N",
      description = "For scenario overload: the highest --read-rate that the cluster sustains.")
  private double capacity;

  /** Returns null without {@code --scenario}. A null {@code duration} includes the recovery. */
  @Nullable ScenarioOptions createOptions(@Nullable Duration duration) {
    if (kind == null) {
      return null;
    }
    int faultEndSecond =
        ScenarioOptions.FAULT_START_SECOND + Math.toIntExact(faultDuration.toSeconds());
    int endSecond =
        duration == null
            ? faultEndSecond + ScenarioOptions.DEFAULT_RECOVERY_SECONDS
            : Math.toIntExact(duration.toSeconds());
    return new ScenarioOptions(kind, site, faultEndSecond, endSecond, capacity);
  }
}
