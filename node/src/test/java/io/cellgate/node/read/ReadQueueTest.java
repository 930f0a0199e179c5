package io.cellgate.node.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Counters;
import io.cellgate.node.service.Call;
import io.cellgate.node.service.IdleConnection;
import io.cellgate.sql.testing.TestLoop;
import org.junit.jupiter.api.Test;

class ReadQueueTest {
  private final TestLoop loop = new TestLoop();
  private final ReadQueue queue = new ReadQueue(loop, "copy", new Counters());
  private int refusedCount;
  private int remainingCount;

  @Test
  void refusesAStandingQueueButNotABurst() {
    loop.advanceTime(SECONDS.toNanos(60));

    runReads(100, 1900);
    assertThat(refusedCount).isZero();
    runReads(100, 3000);
    assertThat(refusedCount).isPositive();
  }

  @Test
  void newProcessQueuesForLonger() {
    runReads(100, 10_000);
    assertThat(refusedCount).isZero();
    runReads(2000, 10_000);
    assertThat(refusedCount).isPositive();
  }

  /** Runs {@code readCount} reads of 1 ms each, of which {@code concurrency} are queued at once. */
  private void runReads(int concurrency, int readCount) {
    remainingCount = readCount;
    for (int index = 0; index < concurrency; index++) {
      submitNextRead();
    }
    while (loop.runNextTask()) {}
  }

  private void submitNextRead() {
    if (remainingCount-- > 0) {
      PositionClock clock = new PositionClock(loop::nanoTime, 0);
      queue.submit(
          new Call(new IdleConnection(), 1, clock, () -> refusedCount++),
          false,
          () -> {
            loop.advanceTime(MILLISECONDS.toNanos(1));
            submitNextRead();
          });
    }
  }
}
