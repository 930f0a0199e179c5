package io.cellgate.node.service;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.sql.testing.TestLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class DiskQueueTest {
  private static final int MAX_THREADS = 8;
  private static final int CAPACITY = 100;
  private static final long SHORT_WAIT_NANOS = MILLISECONDS.toNanos(40);
  private static final long LONG_WAIT_NANOS = MILLISECONDS.toNanos(2000);
  private static final long SLOW_NANOS = DiskQueue.SLOW_READ_NANOS + 1;

  private final TestLoop loop = new TestLoop();

  /** The batches that have a thread. Each runs when the test finishes it. */
  private final Deque<Runnable> batches = new ArrayDeque<>();

  private final DiskQueue queue =
      DiskQueues.create(new ManualThreads(), MAX_THREADS, CAPACITY, Long.MAX_VALUE, new Counters())
          .point();
  private final List<Integer> finishedIds = new ArrayList<>();
  private final List<Integer> refusedIds = new ArrayList<>();
  private int nextId;
  private long latencyNanos = DiskQueue.UNMEASURED;

  @Test
  void stalledDiskRefusesReadsAtTheirTimeoutAndThenAtOnce() {
    submitReads(2 * MAX_THREADS, 0, LONG_WAIT_NANOS);
    submitReads(1, 0, SHORT_WAIT_NANOS);
    loop.runUntil(() -> !refusedIds.isEmpty());
    assertThat(batches).hasSize(MAX_THREADS);
    assertThat(loop.nanoTime()).isEqualTo(SHORT_WAIT_NANOS);

    submitReads(1, 0, LONG_WAIT_NANOS);
    submitReads(1, 0, SHORT_WAIT_NANOS);
    assertThat(refusedIds).containsExactly(16, 18);
    assertThat(loop.nanoTime()).isEqualTo(SHORT_WAIT_NANOS);

    finishAllBatches();
    assertThat(finishedIds).hasSize(17).contains(17);
  }

  @Test
  void fullQueueRefusesAtOnce() {
    submitReads(CAPACITY + 2, 0, LONG_WAIT_NANOS);
    assertThat(refusedIds).containsExactly(CAPACITY, CAPACITY + 1);
  }

  @Test
  void pauseOfTheProcessRefusesNothing() {
    submitReads(2 * MAX_THREADS, 0, SHORT_WAIT_NANOS);
    loop.advanceTime(LONG_WAIT_NANOS);
    loop.runNextTask();
    finishAllBatches();
    assertThat(finishedIds).hasSize(2 * MAX_THREADS);
  }

  @Test
  void slowDiskGetsFewReadsAtATimeUntilItRecovers() {
    submitReads(30, SLOW_NANOS, LONG_WAIT_NANOS);
    IntStream.range(0, 20).forEach(_ -> batches.removeFirst().run());
    assertThat(batches).hasSize(DiskQueue.MIN_THREADS);

    finishAllBatches();
    submitReads(MAX_THREADS, 0, LONG_WAIT_NANOS);
    finishAllBatches();
    submitReads(CAPACITY, 0, LONG_WAIT_NANOS);
    assertThat(batches).hasSize(MAX_THREADS);
  }

  @Test
  void diskWithALatencyOfEightMillisecondsKeepsAllThreads() {
    submitReads(30, MILLISECONDS.toNanos(8), LONG_WAIT_NANOS);
    IntStream.range(0, 20).forEach(_ -> batches.removeFirst().run());

    assertThat(batches).hasSize(MAX_THREADS);
  }

  @Test
  void longTasksOfManyFastReadsKeepAllThreads() {
    latencyNanos = SLOW_NANOS / 100;
    submitReads(30, SLOW_NANOS, LONG_WAIT_NANOS);
    IntStream.range(0, 20).forEach(_ -> batches.removeFirst().run());

    assertThat(batches).hasSize(MAX_THREADS);
  }

  @Test
  void fastReadsShareAThreadButDoNotWaitForASlowOneThere() {
    submitReads(CAPACITY, 0, LONG_WAIT_NANOS);
    finishAllBatches();
    submitReads(CAPACITY, 0, LONG_WAIT_NANOS);
    finishAllBatches();
    finishedIds.clear();

    addReads(1, SLOW_NANOS, LONG_WAIT_NANOS);
    submitReads(4, 0, LONG_WAIT_NANOS);
    assertThat(batches).hasSize(1);
    batches.removeFirst().run();
    assertThat(finishedIds).hasSize(1);
    finishAllBatches();
    assertThat(finishedIds).hasSize(5).isSorted();
  }

  /** Also runs the tasks that are due now. */
  private void submitReads(int count, long readNanos, long maxWaitNanos) {
    addReads(count, readNanos, maxWaitNanos);
    boolean[] reached = {false};
    loop.execute(() -> reached[0] = true);
    loop.runUntil(() -> reached[0]);
  }

  private void addReads(int count, long readNanos, long maxWaitNanos) {
    for (int index = 0; index < count; index++) {
      int id = nextId++;
      queue.submit(
          () -> {
            loop.advanceTime(readNanos);
            return () -> finishedIds.add(id);
          },
          () -> latencyNanos,
          maxWaitNanos,
          () -> refusedIds.add(id));
    }
  }

  private void finishAllBatches() {
    while (!batches.isEmpty()) {
      batches.removeFirst().run();
    }
  }

  private final class ManualThreads implements EventLoop {
    @Override
    public <T> void executeBlocking(Callable<T> work, Consumer<T> callback) {
      batches.addLast(() -> {
        try {
          callback.accept(work.call());
        } catch (Exception error) {
          throw new AssertionError(error);
        }
      });
    }

    @Override
    public long nanoTime() {
      return loop.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      return loop.schedule(delayNanos, task);
    }

    @Override
    public RandomGenerator getRandom() {
      return loop.getRandom();
    }
  }
}
