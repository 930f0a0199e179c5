package io.cellgate.workload.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.workload.marketplace.Dataset;
import io.cellgate.workload.report.TimelineRecorder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RateFileScenarioTest {
  private static final BenchmarkOptions OPTIONS =
      BenchmarkOptions.createDefault(
          new Dataset(1000, 0, 1), 1000, Duration.ZERO, Duration.ofSeconds(1));

  @TempDir private Path directory;

  private final List<String> progress = new ArrayList<>();

  @Test
  void followsTheFileAndKeepsTheRateWhileItIsInvalid() throws Exception {
    Path file = Files.writeString(directory.resolve("rate"), "500\r\n");
    RateFileScenario scenario = new RateFileScenario(file, OPTIONS, progress::add);
    RunControl control =
        new RunControl(
            new RunClock(System.nanoTime()), new RouterSelector(List.of()), new TimelineRecorder());
    assertThat(scenario.getRateFactor()).isEqualTo(0.5);

    Files.writeString(file, "2000");
    scenario.run(control);
    assertThat(scenario.getRateFactor()).isEqualTo(2);

    Files.writeString(file, "fast");
    scenario.run(control);
    assertThat(scenario.getRateFactor()).isEqualTo(2);
    assertThat(progress).singleElement().asString().contains("holds 'fast'");
  }

  @Test
  void refusesMissingFileAtTheStart() {
    assertThatThrownBy(
            () -> new RateFileScenario(directory.resolve("none"), OPTIONS, progress::add))
        .hasMessageContaining("cannot read the rate file");
  }
}
