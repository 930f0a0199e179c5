package io.cellgate.node.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.sql.testing.TestLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SliceQueueTest {
  private final TestLoop loop = new TestLoop();
  private final SliceQueue queue = new SliceQueue(loop);
  private final List<Integer> finishedNumbers = new ArrayList<>();

  @Test
  void burstRunsInOrderAndInSlices() {
    IntStream.range(0, 5).forEach(number -> submitTask(number, SliceQueue.SLICE_NANOS / 2));
    assertThat(finishedNumbers).containsExactly(0, 1);

    loop.runNextTask();
    assertThat(finishedNumbers).containsExactly(0, 1, 2, 3);
    submitTask(5, 0);
    loop.runNextTask();
    submitTask(6, 0);

    assertThat(finishedNumbers).containsExactly(0, 1, 2, 3, 4, 5, 6);
    assertThat(loop.runNextTask()).isFalse();
  }

  @Test
  void pauseStartsANewSlice() {
    for (int number = 0; number < 5; number++) {
      submitTask(number, SliceQueue.SLICE_NANOS);
      loop.advanceTime(SliceQueue.SLICE_NANOS);
    }

    assertThat(finishedNumbers).containsExactly(0, 1, 2, 3, 4);
  }

  @Test
  void fullQueueRunsItsOldestTask() {
    int taskCount = 2 * SliceQueue.MAX_QUEUED_TASKS;
    IntStream.range(0, taskCount).forEach(number -> submitTask(number, 0));
    assertThat(finishedNumbers).hasSize(SliceQueue.MAX_QUEUED_TASKS);

    loop.runUntil(() -> finishedNumbers.size() == taskCount);

    assertThat(finishedNumbers).isSorted();
  }

  private void submitTask(int number, long durationNanos) {
    queue.submit(() -> {
      finishedNumbers.add(number);
      loop.advanceTime(durationNanos);
    });
  }
}
