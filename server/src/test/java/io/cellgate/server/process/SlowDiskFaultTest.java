package io.cellgate.server.process;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

final class SlowDiskFaultTest {
  private final SlowDiskFault fault = new SlowDiskFault();

  @Test
  void concurrentOperationsAreDelayedOneAtATime() {
    fault.setDelay(MILLISECONDS.toNanos(20));
    long startNanoTime = System.nanoTime();
    try (ExecutorService executor = Executors.newFixedThreadPool(5)) {
      for (int count = 0; count < 5; count++) {
        executor.execute(fault::delayOperation);
      }
    }
    assertThat(System.nanoTime() - startNanoTime).isGreaterThanOrEqualTo(MILLISECONDS.toNanos(100));
  }

  @Test
  void removingTheDelayEndsAWaitingOperation() throws InterruptedException {
    fault.setDelay(HOURS.toNanos(1));
    Thread operation = Thread.ofPlatform().daemon().start(fault::delayOperation);
    assertThat(operation.join(Duration.ofMillis(50))).isFalse();
    fault.setDelay(0);
    assertThat(operation.join(Duration.ofSeconds(30))).isTrue();
  }
}
