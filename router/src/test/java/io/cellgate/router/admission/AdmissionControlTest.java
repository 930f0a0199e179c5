package io.cellgate.router.admission;

import static io.cellgate.core.KnownBugException.runCheck;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.KnownBugException;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.sql.testing.TestLoop;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AdmissionControlTest {
  private final TestLoop loop = new TestLoop();
  private boolean writes = true;
  private boolean isRecovering;
  private final AdmissionControl admission = new AdmissionControl(loop, () -> isRecovering);

  @Test
  void absorbsABurstThenLimitsEachBatchToItsBudget() {
    for (int batch = 0; batch < 4; batch++) {
      assertThat(runBatch(200, 5)).isEqualTo(200);
    }

    assertThat(runBatch(200, 5)).isEqualTo(101);
    assertThat(runBatch(100, 5)).isEqualTo(100);
  }

  @Test
  void absorbsABurstAgainAfterTheBacklogEnds() {
    IntStream.range(0, 30).forEach(_ -> runBatch(200, 5));
    loop.advanceTime(SECONDS.toNanos(1));

    assertThat(runBatch(200, 5)).isEqualTo(200);
    assertThat(runBatch(200, 5)).isEqualTo(200);
  }

  @Test
  void admitsAFewRequestsThatEachExceedTheBudget() {
    for (int batch = 0; batch < 20; batch++) {
      assertThat(runBatch(8, 600)).isEqualTo(8);
    }

    assertThat(runBatch(20, 600)).isEqualTo(8);
  }

  @Test
  void shortBatchesBetweenLongOnesDoNotHideABacklog() {
    for (int batch = 0; batch < 8; batch++) {
      runBatch(50, 5);
      runBatch(2, 5);
    }

    assertThat(runBatch(200, 5)).isEqualTo(101);
  }

  @Test
  void separateBurstsDoNotAddUp() {
    for (int burst = 0; burst < 20; burst++) {
      assertThat(runBatch(200, 5)).isEqualTo(200);
      loop.advanceTime(MILLISECONDS.toNanos(150));
    }
  }

  @Test
  void oneLongPauseIsNotABacklog() {
    runBatch(1, 10_000);

    assertThat(runBatch(200, 5)).isEqualTo(200);
  }

  @Test
  void readsQueueLongerThanWrites() {
    writes = false;
    for (int batch = 0; batch < 10; batch++) {
      assertThat(runBatch(300, 5)).isEqualTo(300);
    }

    assertThat(runBatch(1000, 5)).isEqualTo(401);
  }

  @Test
  void shedsLastingOverloadOfPooledClients() {
    assertThat(runOverloadOfPooledClients()).isLessThan(300);
  }

  @Test
  @ExpectedToFail(
      value = "B15: during a recovery, reads queue for up to 2 s instead of getting 9002",
      withExceptions = KnownBugException.class)
  void shedsLastingOverloadOfPooledClientsDuringARecovery() {
    isRecovering = true;
    runCheck(
        "300 to be less than: 300", () -> assertThat(runOverloadOfPooledClients()).isLessThan(300));
  }

  /** Runs 40 batches of 300 reads that take 5 ms each, and returns how many the last admitted. */
  private int runOverloadOfPooledClients() {
    writes = false;
    int admittedCount = 0;
    for (int batch = 0; batch < 40; batch++) {
      IntStream.range(0, 300).forEach(_ -> admission.recordCommand(SECONDS.toNanos(10)));
      admittedCount = runBatch(300, 5);
    }
    return admittedCount;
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
