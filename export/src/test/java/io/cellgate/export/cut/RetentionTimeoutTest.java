package io.cellgate.export.cut;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RetentionTimeoutTest {
  private final RetentionTimeout timeout = new RetentionTimeout(Duration.ofNanos(100), 0);

  @Test
  void separateOutagesDoNotAddUp() {
    timeout.recordOutage(90);
    timeout.recordFailedAttempt(110);
    timeout.recordOutage(200);
    assertThat(timeout.isExpired()).isFalse();

    timeout.recordOutage(210);
    assertThat(timeout.isExpired()).isTrue();
  }

  @Test
  void failedAttemptsAddUpAcrossOutages() {
    timeout.recordFailedAttempt(60);
    timeout.recordOutage(150);
    timeout.recordFailedAttempt(180);
    assertThat(timeout.isExpired()).isFalse();

    timeout.recordFailedAttempt(190);
    assertThat(timeout.isExpired()).isTrue();
  }
}
