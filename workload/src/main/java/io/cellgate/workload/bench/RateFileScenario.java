package io.cellgate.workload.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.workload.report.RequestClass;
import io.cellgate.workload.report.RequestSummary;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * Follows the read rate in a file, and reports progress, so that an operator can steer a long run.
 */
public final class RateFileScenario implements Scenario {
  private static final int PROGRESS_INTERVAL_SECONDS = 5;

  private final Path file;
  private final BenchmarkOptions options;
  private final Consumer<String> progress;
  private volatile double readRate;

  /**
   * Creates the scenario, or throws {@link IllegalArgumentException} if {@code file} has no valid
   * rate.
   */
  public RateFileScenario(Path file, BenchmarkOptions options, Consumer<String> progress) {
    this.file = file;
    this.options = options;
    this.progress = progress;
    this.readRate = readRateFromFile();
  }

  @Override
  public double getRateFactor() {
    return readRate / options.readRate();
  }

  @Override
  public void run(RunControl control) throws InterruptedException {
    int reportedSecond = Integer.MIN_VALUE;
    for (int second = (int) -options.warmup().toSeconds();
        second < options.duration().toSeconds();
        second++) {
      control.sleepUntilSecond(second);
      try {
        double newRate = readRateFromFile();
        if (newRate != readRate) {
          readRate = newRate;
          control.recordEvent(
              String.format(Locale.ROOT, "The rate changed to %,.0f reads/s", newRate));
        }
      } catch (IllegalArgumentException e) {
        progress.accept(e.getMessage() + "; the rate is unchanged");
      }
      int lastSecond = control.getTimeline().getLastClosedSecond();
      if (lastSecond >= reportedSecond + PROGRESS_INTERVAL_SECONDS) {
        reportedSecond = lastSecond;
        RequestSummary reads =
            control
                .getTimeline()
                .summarizeClosed(key ->
                    key.second() == lastSecond && key.requestClass() == RequestClass.POINT_READ);
        progress.accept(
            String.format(
                Locale.ROOT,
                "Second %d: %d point reads answered, with p99 %.1f ms; %d refused, %d failed",
                lastSecond,
                reads.successCount(),
                reads.successP99Millis(),
                reads.refusedCount(),
                reads.failedCount()));
      }
    }
  }

  private double readRateFromFile() {
    String text;
    try (InputStream input = Files.newInputStream(file)) {
      text = new String(input.readNBytes(64), UTF_8).strip();
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read the rate file: " + e, e);
    }
    double rate = text.matches("\\d+(\\.\\d+)?") ? Double.parseDouble(text) : 0;
    if (rate < 1) {
      throw new IllegalArgumentException(
          "%s must hold a read rate of at least 1, but holds '%s'".formatted(file, text));
    }
    return rate;
  }
}
