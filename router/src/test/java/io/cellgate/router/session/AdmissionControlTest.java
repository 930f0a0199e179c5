package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.testing.TestLoop;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionControlTest {
  private final TestLoop loop = new TestLoop();
  private boolean isClusterRecovering;
  private boolean writes;
  private final AdmissionControl admission = new AdmissionControl(loop, () -> isClusterRecovering);

  @Test
  void absorbsABurstThenLimitsEachBatchToItsBudget() {
    for (int batch = 0; batch < 8; batch++) {
      assertThat(runBatch(50, 5)).isEqualTo(50);
    }
    assertThat(runBatch(50, 5)).isEqualTo(13);
    assertThat(runBatch(50, 1)).isEqualTo(26);
    assertThat(runBatch(5, 5)).isEqualTo(5);
  }

  @Test
  void absorbsABurstAgainAfterTheOverloadEnds() {
    IntStream.range(0, 30).forEach(_ -> runBatch(50, 5));
    loop.advanceTime(SECONDS.toNanos(1));

    assertThat(runBatch(5, 5)).isEqualTo(5);
    assertThat(runBatch(50, 5)).isEqualTo(50);
    assertThat(runBatch(50, 5)).isEqualTo(50);
  }

  @Test
  void admitsAFewRequestsThatEachExceedTheBudget() {
    for (int batch = 0; batch < 20; batch++) {
      assertThat(runBatch(8, 300)).isEqualTo(8);
    }
    assertThat(runBatch(20, 300)).isEqualTo(8);
  }

  @Test
  void shortBatchesBetweenLongOnesDoNotHideOverload() {
    for (int batch = 0; batch < 8; batch++) {
      runBatch(50, 5);
      runBatch(2, 5);
    }

    assertThat(runBatch(50, 5)).isEqualTo(8);
  }

  @Test
  void separateBurstsDoNotAddUp() {
    for (int burst = 0; burst < 20; burst++) {
      assertThat(runBatch(50, 5)).isEqualTo(50);
      loop.advanceTime(MILLISECONDS.toNanos(150));
    }
  }

  @Test
  void oneLongPauseIsNotOverload() {
    runBatch(1, 10_000);

    assertThat(runBatch(50, 5)).isEqualTo(50);
  }

  @Test
  void queuesLongerAfterASiteLossAndShedsWritesFirst() {
    isClusterRecovering = true;
    for (int batch = 0; batch < 10; batch++) {
      assertThat(runBatch(300, 5)).isEqualTo(300);
    }
    assertThat(runBatch(1000, 5)).isEqualTo(401);
    writes = true;
    assertThat(runBatch(300, 5)).isEqualTo(101);
  }

  /** Returns the number of admitted requests. A refusal takes no time. */
  private int runBatch(int requestCount, long millisPerRequest) {
    int admittedCount = 0;
    for (int request = 0; request < requestCount; request++) {
      DatabaseException refusal = admission.findRefusal(writes);
      if (refusal == null) {
        admittedCount++;
        loop.advanceTime(MILLISECONDS.toNanos(millisPerRequest));
      } else {
        assertThat(refusal.getCode()).isEqualTo(9002);
      }
    }
    loop.runNextTask();
    return admittedCount;
  }
}
