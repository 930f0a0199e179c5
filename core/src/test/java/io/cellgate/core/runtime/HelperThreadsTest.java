package io.cellgate.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class HelperThreadsTest {
  private final Counters counters = new Counters();
  private final HelperThreads helpers = new HelperThreads("helper", 4, 1000, counters);
  private long now;

  @Test
  void eachThreadGetsItsMinimumOfWork() {
    assertThat(helpers.chooseThreadCount(8, 0)).isEqualTo(1);
    assertThat(helpers.chooseThreadCount(8, 1999)).isEqualTo(1);
    assertThat(helpers.chooseThreadCount(8, 3000)).isEqualTo(3);
    assertThat(helpers.chooseThreadCount(8, 100_000)).isEqualTo(4);
    assertThat(helpers.chooseThreadCount(2, 100_000)).isEqualTo(2);
  }

  /** Returns the last answer for 1,000 intervals of 1,000 ns, with {@code workNanos} in each. */
  private boolean recordSteadyWork(long workNanos) {
    boolean usesPhases = false;
    for (int count = 0; count < 1000; count++) {
      now += 1000;
      usesPhases = helpers.recordWork(workNanos, now);
    }
    return usesPhases;
  }

  @Test
  void phasesFollowALoadAboveHalfOfOneThread() {
    assertThat(recordSteadyWork(490)).isFalse();
    assertThat(recordSteadyWork(510)).isTrue();
    assertThat(recordSteadyWork(400)).isFalse();
    assertThat(recordSteadyWork(3000)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"8, 4000", "4, 9000"})
  void helpersThatWakeLateOrStallAreUsedLessAndLaterRetried(int ownTaskCount, long elapsedNanos) {
    for (int count = 0; count < 20; count++) {
      helpers.recordPhase(8, ownTaskCount, /* ownNanos= */ 4000, elapsedNanos);
    }
    assertThat(helpers.chooseThreadCount(8, 15_000)).isEqualTo(1);
    assertThat(helpers.chooseThreadCount(8, 40_000)).isEqualTo(4);

    assertThat(IntStream.range(0, 1000).map(_ -> helpers.chooseThreadCount(8, 4000))).contains(2);
    for (int count = 0; count < 10; count++) {
      helpers.recordPhase(8, /* ownTaskCount= */ 4, /* ownNanos= */ 2000, /* elapsedNanos= */ 2200);
    }
    assertThat(helpers.chooseThreadCount(8, 2000)).isEqualTo(2);
  }

  @Test
  void tasksRunOnAllThreadsAtOnce() {
    Phaser barrier = new Phaser(4);
    helpers.runAll(Collections.nCopies(4, barrier::arriveAndAwaitAdvance), 4);
    assertThat(barrier.getPhase()).isEqualTo(1);
    assertThat(counters.getValues()).containsEntry("node_parallel_phases_total", 1L);
  }

  @Test
  void exceptionOfAnyThreadIsThrownAfterAllTasksHaveEnded() {
    Phaser barrier = new Phaser(2);
    AtomicInteger endedCount = new AtomicInteger();
    Thread caller = Thread.currentThread();
    Runnable task =
        () -> {
          barrier.arriveAndAwaitAdvance();
          endedCount.incrementAndGet();
          if (!Thread.currentThread().equals(caller)) {
            throw new AssertionError("helper failed");
          }
        };
    assertThatThrownBy(() -> helpers.runAll(List.of(task, task, endedCount::incrementAndGet), 2))
        .hasMessage("helper failed");
    assertThat(endedCount).hasValue(3);
  }
}
