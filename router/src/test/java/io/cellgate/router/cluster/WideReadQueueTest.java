package io.cellgate.router.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.testing.TestLoop;
import org.junit.jupiter.api.Test;

/** Each batch has 256 requests, and none is answered. */
final class WideReadQueueTest {
  private final WideReadQueue queue = new WideReadQueue(new TestLoop());

  @Test
  void otherProgramDoesNotWaitBehindAFlood() {
    assertThat(countStartedBatches(1, 100)).isEqualTo(16);
    assertThat(countStartedBatches(2, 100)).isEqualTo(2);
  }

  @Test
  void manyProgramsTakeAtMostTwiceTheLimit() {
    int startedCount = 0;
    for (int programHash = 0; programHash < 100; programHash++) {
      startedCount += countStartedBatches(programHash, 1);
    }
    assertThat(startedCount).isEqualTo(32);
  }

  private int countStartedBatches(int programHash, int batchCount) {
    int[] startedCount = {0};
    Runnable start =
        () -> {
          startedCount[0]++;
          queue.recordRequests(programHash, 256);
        };
    for (int index = 0; index < batchCount; index++) {
      queue.submitBatch(programHash, () -> false, start, _ -> {});
    }
    return startedCount[0];
  }
}
