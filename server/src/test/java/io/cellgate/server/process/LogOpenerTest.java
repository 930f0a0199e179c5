package io.cellgate.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.replication.LogCorruptedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class LogOpenerTest {
  private static int openAfterFailures(int failureCount, String errnoText)
      throws InterruptedException {
    AtomicInteger attemptCount = new AtomicInteger();
    return LogOpener.openWithRetries(
        () -> {
          if (attemptCount.incrementAndGet() <= failureCount) {
            throw new UncheckedIOException("cannot open the log", new IOException(errnoText));
          }
          return attemptCount.get();
        },
        Duration.ofMillis(500));
  }

  @Test
  void onlyAPersistentMediaErrorIsCorruption() throws InterruptedException {
    assertThat(openAfterFailures(1, "Input/output error")).isEqualTo(2);
    assertThatThrownBy(() -> openAfterFailures(2, "Input/output error"))
        .isInstanceOf(LogCorruptedException.class);
    assertThatThrownBy(() -> openAfterFailures(2, "Too many open files"))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Test
  void deviceIsProbedUntilItsMediaErrorEnds() throws InterruptedException {
    AtomicInteger attemptCount = new AtomicInteger();
    LogOpener.waitForDevice(() -> {
      throw new IOException(
          attemptCount.incrementAndGet() <= 2 ? "Input/output error" : "Permission denied");
    });
    assertThat(attemptCount).hasValue(3);
  }
}
