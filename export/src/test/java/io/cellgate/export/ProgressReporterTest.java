package io.cellgate.export;

import static io.cellgate.export.ProgressReporter.estimateRemainingSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProgressReporterTest {
  @Test
  void theLargestShardDecidesAtEqualRates() {
    assertThat(estimateRemainingSeconds(new long[] {200, 1000}, new long[] {100, 900}, 10))
        .isEqualTo(90);
  }

  @Test
  void finishedShardsDoNotShortenTheEstimate() {
    assertThat(estimateRemainingSeconds(new long[] {200, 0, 1000}, new long[] {0, 0, 500}, 50))
        .isEqualTo(50);
  }

  @Test
  void theSlowestShardDecidesAtEqualSizes() {
    assertThat(estimateRemainingSeconds(new long[] {1000, 1000}, new long[] {500, 800}, 10))
        .isEqualTo(40);
  }

  @Test
  void aShardWithoutProgressIsEstimatedAtTheFastestRate() {
    assertThat(estimateRemainingSeconds(new long[] {200, 1000}, new long[] {100, 1000}, 10))
        .isEqualTo(100);
  }
}
