package io.cellgate.replication;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PollSchedulerTest {
  private static final int SHARD_COUNT = 64;

  private final ManualLoop loop = new ManualLoop();
  private final Counters counters = new Counters();
  private final PollScheduler scheduler =
      new PollScheduler(
          loop, SHARD_COUNT, ReplicationOptions.DEFAULT.busyPollsPerSecond(), counters);
  private final List<Long> pollTimes = new ArrayList<>();

  private static final class ManualLoop implements EventLoop {
    private record Task(long time, long sequence, Runnable action) {}

    private final PriorityQueue<Task> tasks =
        new PriorityQueue<>(Comparator.comparingLong(Task::time).thenComparingLong(Task::sequence));
    private final RandomGenerator random = new SplittableRandom(1);
    private long now;
    private long lastSequence;

    void runFor(long nanos) {
      long end = now + nanos;
      while (!tasks.isEmpty() && tasks.element().time() <= end) {
        Task task = tasks.remove();
        now = task.time();
        task.action().run();
      }
      now = end;
    }

    @Override
    public long nanoTime() {
      return now;
    }

    @Override
    public void execute(Runnable action) {
      schedule(0, action);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable action) {
      Task task = new Task(now + delayNanos, ++lastSequence, action);
      tasks.add(task);
      return () -> tasks.remove(task);
    }

    @Override
    public <T> void executeBlocking(Callable<T> work, Consumer<T> callback) {
      throw new UnsupportedOperationException();
    }

    @Override
    public RandomGenerator getRandom() {
      return random;
    }
  }

  private long recordPoll() {
    pollTimes.add(loop.now);
    return Long.MAX_VALUE;
  }

  private long getRoundCount() {
    return counters.getCounter("replication_poll_rounds_total").sum();
  }

  private void requestPollsFor(long nanos) {
    long end = loop.now + nanos;
    for (int count = 0; loop.now < end; count++) {
      scheduler.requestPoll(count % SHARD_COUNT);
      loop.runFor(MICROSECONDS.toNanos(50));
    }
  }

  @Test
  void requestsOfOneTaskShareAPoll() {
    scheduler.setPoll(3, this::recordPoll);
    scheduler.requestPoll(3);
    scheduler.requestPoll(3);
    assertThat(pollTimes).isEmpty();
    loop.runFor(MILLISECONDS.toNanos(500));
    assertThat(pollTimes).containsExactly(0L);
  }

  @Test
  void requestDuringAPollStartsAnotherRound() {
    scheduler.setPoll(
        3,
        () -> {
          if (pollTimes.isEmpty()) {
            scheduler.requestPoll(3);
          }
          return recordPoll();
        });
    scheduler.requestPoll(3);
    loop.runFor(0);
    assertThat(pollTimes).containsExactly(0L, 0L);
  }

  @Test
  void removedPollDoesNotRun() {
    scheduler.setPoll(3, this::recordPoll);
    scheduler.requestPoll(3);
    scheduler.setPoll(3, null);
    loop.runFor(0);
    assertThat(pollTimes).isEmpty();
    assertThat(loop.tasks).isEmpty();
  }

  @Test
  void roundsAreSpacedOnlyUnderLoad() {
    requestPollsFor(2 * PollScheduler.LOAD_WINDOW_NANOS);
    long firstRoundCount = getRoundCount();
    requestPollsFor(100 * PollScheduler.BUSY_INTERVAL_NANOS);
    assertThat(getRoundCount() - firstRoundCount).isEqualTo(100);

    loop.runFor(MILLISECONDS.toNanos(1000));
    scheduler.setPoll(3, this::recordPoll);
    for (int count = 0; count < 2; count++) {
      scheduler.requestPoll(3);
      loop.runFor(0);
    }
    assertThat(pollTimes).containsExactly(loop.now, loop.now);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 10_000})
  void pollsAreNeverEarlyAndAtMostOneIntervalLate(int maxRequestGapMicros) {
    long[] dueTimes = new long[SHARD_COUNT];
    Arrays.fill(dueTimes, Long.MAX_VALUE);
    for (int index = 0; index < SHARD_COUNT; index++) {
      int shard = index;
      scheduler.setPoll(
          shard,
          () -> {
            assertThat(loop.now - dueTimes[shard]).isBetween(0L, PollScheduler.BUSY_INTERVAL_NANOS);
            dueTimes[shard] = loop.now + loop.random.nextLong(MILLISECONDS.toNanos(300));
            return dueTimes[shard];
          });
    }
    for (int count = 0; count < 20_000; count++) {
      int shard = loop.random.nextInt(SHARD_COUNT);
      dueTimes[shard] = Math.min(dueTimes[shard], loop.now);
      scheduler.requestPoll(shard);
      loop.runFor(MICROSECONDS.toNanos(loop.random.nextInt(maxRequestGapMicros)));
    }
    assertThat(Arrays.stream(dueTimes))
        .allMatch(dueTime -> dueTime > loop.now - PollScheduler.BUSY_INTERVAL_NANOS);
  }
}
