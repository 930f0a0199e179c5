package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.codec.ByteKey;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LockQueueAdmissionTest {
  private static final ByteKey KEY = new ByteKey(new byte[] {1});

  private long nanoTime;
  private int waiterCount;
  private final LockQueueAdmission admission = new LockQueueAdmission(() -> nanoTime);

  /** The limit is 2 s of grants, and at least 64. The queue then grows for 2 s without refusals. */
  @ParameterizedTest
  @CsvSource({"10, 64", "100, 200", "1000, 2000"})
  void queueAtTwiceTheCapacityKeepsReturningToItsLimit(int grantsPerSecond, int limit) {
    runOverload(grantsPerSecond, 20);

    for (int period = 0; period < 5; period++) {
      IntSummaryStatistics lengths = runOverload(grantsPerSecond, 10);
      assertThat(lengths.getMin()).isBetween(limit - 2, limit);
      assertThat(lengths.getMax()).isLessThanOrEqualTo(limit + 2 * grantsPerSecond + 2);
    }
  }

  @Test
  void estimateNeeds16GrantsAndIgnoresOneLongHolder() {
    for (int count = 0; count < 48; count++) {
      admission.addWaiter(KEY);
    }
    for (int count = 0; count < 16; count++) {
      assertThat(admission.estimateWaitNanos(KEY)).isZero();
      nanoTime += count == 5 ? SECONDS.toNanos(30) : MILLISECONDS.toNanos(100);
      admission.removeWaiter(KEY, /* isGranted= */ true);
    }

    assertThat(admission.estimateWaitNanos(KEY)).isEqualTo(SECONDS.toNanos(3));
  }

  /** Two requests arrive for each grant. Returns the queue's lengths after the grants. */
  private IntSummaryStatistics runOverload(int grantsPerSecond, int seconds) {
    IntSummaryStatistics lengths = new IntSummaryStatistics();
    for (int step = 0; step < seconds * grantsPerSecond; step++) {
      nanoTime += SECONDS.toNanos(1) / grantsPerSecond;
      requestLock();
      requestLock();
      admission.removeWaiter(KEY, /* isGranted= */ true);
      lengths.accept(--waiterCount);
    }
    return lengths;
  }

  private void requestLock() {
    if (!admission.recordArrival(KEY)) {
      admission.addWaiter(KEY);
      waiterCount++;
    }
  }
}
