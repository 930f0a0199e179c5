package io.cellgate.router.session;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.router.admission.AdmissionControl;
import io.cellgate.router.admission.OpenLoopDetector;
import io.cellgate.router.admission.QueueDelayLimit;
import io.cellgate.sql.testing.TestLoop;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tests {@link QueueDelayLimit} and {@link OpenLoopDetector} through {@link AdmissionControl}. */
class OpenLoopAdmissionTest {
  private static final long REQUEST_NANOS = MICROSECONDS.toNanos(50);

  /** Batches of 1 ms, 5 ms and 20 ms. */
  private static final int SHORT_BATCH = 20;

  private static final int MEDIUM_BATCH = 100;
  private static final int LONG_BATCH = 400;

  private final TestLoop loop = new TestLoop();
  private boolean isClusterRecovering;
  private final AdmissionControl admission = new AdmissionControl(loop, () -> isClusterRecovering);
  private int loginsPerBatch;

  /** The idle time before each batch, relative to that batch's duration. */
  private int idlePercent;

  private int commandsPerIdleConnection = 10;
  private long thinkTimeNanos = MILLISECONDS.toNanos(1);
  private long commandCount;
  private long requestNanos = REQUEST_NANOS;
  private int requestsPerWrite = Integer.MAX_VALUE;
  private long admittedWriteCount;

  @Test
  void refusesHalfASecondIntoASurgeButAdmitsOneInSixteen() {
    runNormalLoad();

    assertThat(runBatches(LONG_BATCH, 500)).isZero();
    assertThat(runBatches(LONG_BATCH, 1000)).isBetween(93, 94);
  }

  @Test
  void refusesAfterTwoSecondsIfTheLoadIsSteady() {
    runBatches(SHORT_BATCH, 10_000);

    assertThat(runBatches(LONG_BATCH, 2000)).isZero();
    assertThat(runBatches(LONG_BATCH, 1000)).isGreaterThan(90);
  }

  @Test
  void separateBurstsAreNotOverload() {
    runNormalLoad();

    for (int burst = 0; burst < 10; burst++) {
      assertThat(runBatches(LONG_BATCH, 400)).isZero();
      assertThat(runBatches(SHORT_BATCH, 100)).isZero();
    }
  }

  @Test
  void oneLongStallIsNotOverload() {
    runNormalLoad();

    assertThat(runBatches(20_000, 1000)).isZero();
    assertThat(runBatches(LONG_BATCH, 300)).isZero();
  }

  @Test
  void admitsShortBatchesDuringOverload() {
    startOverload();
    runBatches(SHORT_BATCH, 1);

    assertThat(runBatches(SHORT_BATCH, 50)).isZero();
  }

  @Test
  void limitRisesUntilOverloadEnds() {
    startOverload();

    assertThat(runBatches(MEDIUM_BATCH, 300)).isGreaterThan(90);
    runBatches(MEDIUM_BATCH, 500);
    assertThat(runBatches(MEDIUM_BATCH, 1000)).isZero();
    assertThat(runBatches(LONG_BATCH, 400)).isZero();
  }

  @Test
  void overloadResumesAfterHalfASecondAndLasts() {
    startOverload();
    runBatches(MEDIUM_BATCH, 8000);

    assertThat(runBatches(LONG_BATCH, 500)).isZero();
    assertThat(runBatches(LONG_BATCH, 100)).isGreaterThan(90);
    assertThat(runBatches(MEDIUM_BATCH, 300)).isGreaterThan(90);
  }

  @Test
  void limitFallsWhenLongBatchesReturn() {
    startOverload();
    runBatches(MEDIUM_BATCH, 1200);
    runBatches(LONG_BATCH, 200);

    assertThat(runBatches(MEDIUM_BATCH, 100)).isGreaterThan(90);
  }

  @Test
  void overloadEndsDespiteLongBatchesAtARateThatWasServedBefore() {
    startOverload();
    idlePercent = 150;
    runBatches(LONG_BATCH, 1000);

    assertThat(runBatches(LONG_BATCH, 1000)).isZero();
  }

  @Test
  void writesKeepTheirServedRateWhenTwiceAsMuchIsOffered() {
    requestsPerWrite = 16;
    runNormalLoad();
    // Refusals are cheaper, so the loop that was saturated now handles twice as many requests.
    runBatches(LONG_BATCH, 1000);
    requestNanos /= 2;
    runBatches(2 * LONG_BATCH, 2000);
    long previousWriteCount = admittedWriteCount;

    assertThat(runBatches(2 * LONG_BATCH, 1000)).isGreaterThan(88);
    long servedWriteCount = MILLISECONDS.toNanos(1000) / REQUEST_NANOS / requestsPerWrite;
    assertThat((double) (admittedWriteCount - previousWriteCount) / servedWriteCount)
        .isBetween(0.9, 1.1);
  }

  @Test
  void loadOfOnlyWritesIsShedLikeReads() {
    requestsPerWrite = 1;
    startOverload();

    assertThat(runBatches(LONG_BATCH, 1000)).isBetween(93, 94);
  }

  @Test
  void queuesDuringARecovery() {
    startOverload();
    isClusterRecovering = true;

    assertThat(runBatches(LONG_BATCH, 10_000)).isZero();
  }

  @Test
  void burstOfLoginsPostponesTheOnset() {
    runNormalLoad();
    loginsPerBatch = 10;

    assertThat(runBatches(LONG_BATCH, 500)).isZero();
    loginsPerBatch = 0;
    assertThat(runBatches(LONG_BATCH, 500)).isZero();
    assertThat(runBatches(LONG_BATCH, 100)).isGreaterThan(90);
  }

  @Test
  void closedLoopIsNotRefusedThoughAllItsConnectionsStartIdle() {
    commandsPerIdleConnection = 1;
    assertThat(runBatches(800, 40)).isZero();
    commandsPerIdleConnection = Integer.MAX_VALUE;
    thinkTimeNanos = MILLISECONDS.toNanos(40);

    assertThat(runBatches(800, 10_000)).isZero();
  }

  @Test
  void closedLoopIsNotRefusedThoughItsCommandsQueueForLong() {
    commandsPerIdleConnection = Integer.MAX_VALUE;
    thinkTimeNanos = MILLISECONDS.toNanos(400);

    assertThat(runBatches(4000, 10_000)).isZero();
  }

  @Test
  void closedLoopIsNotRefusedBesideAFewIdleConnections() {
    commandsPerIdleConnection = 50;

    assertThat(runBatches(LONG_BATCH, 10_000)).isZero();
  }

  @Test
  void poolWithoutIdleConnectionsIsShedForThirtySeconds() {
    runNormalLoad();
    commandsPerIdleConnection = Integer.MAX_VALUE;
    runBatches(LONG_BATCH, 2000);

    assertThat(runBatches(LONG_BATCH, 27_000)).isGreaterThan(90);
    runBatches(LONG_BATCH, 3000);
    assertThat(runBatches(LONG_BATCH, 1000)).isZero();
  }

  /** Runs a quarter of the loop's capacity for 10 s. */
  private void runNormalLoad() {
    idlePercent = 300;
    runBatches(SHORT_BATCH, 10_000);
    idlePercent = 0;
  }

  private void startOverload() {
    runNormalLoad();
    runBatches(LONG_BATCH, 1000);
  }

  /** Runs batches, and returns the percentage of refusals, rounded up. */
  private int runBatches(int batchSize, long durationMillis) {
    long endNanoTime = loop.nanoTime() + MILLISECONDS.toNanos(durationMillis);
    int requestCount = 0;
    int refusalCount = 0;
    while (loop.nanoTime() < endNanoTime) {
      loop.advanceTime(batchSize * REQUEST_NANOS * idlePercent / 100);
      IntStream.range(0, loginsPerBatch).forEach(_ -> admission.recordLogin());
      for (int request = 0; request < batchSize; request++) {
        boolean wasIdle = ++commandCount % commandsPerIdleConnection == 0;
        admission.recordCommand(wasIdle ? MILLISECONDS.toNanos(5000) : thinkTimeNanos);
        boolean writes = commandCount % requestsPerWrite == 0;
        boolean isAdmitted = admission.findRefusal(writes) == null;
        refusalCount += isAdmitted ? 0 : 1;
        admittedWriteCount += writes && isAdmitted ? 1 : 0;
        loop.advanceTime(requestNanos);
      }
      requestCount += batchSize;
      loop.runNextTask();
    }
    return Math.ceilDiv(100 * refusalCount, requestCount);
  }
}
