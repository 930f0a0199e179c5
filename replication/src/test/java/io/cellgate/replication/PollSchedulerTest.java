package io.cellgate.replication;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.PartitionedLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PollSchedulerTest {
  private static final int SHARD_COUNT = 64;

  private final ManualLoop loop = new ManualLoop();
  private final Counters counters = new Counters();
  private final PollScheduler scheduler =
      new PollScheduler(
          PartitionedLoop.createUndivided(loop),
          SHARD_COUNT,
          ReplicationOptions.DEFAULT.busyPollsPerSecond(),
          counters);
  private final List<Long> pollTimes = new ArrayList<>();

  private long recordPoll() {
    pollTimes.add(loop.nanoTime());
    return Long.MAX_VALUE;
  }

  private long getRoundCount() {
    return counters.getCounter("replication_poll_rounds_total").sum();
  }

  private void requestPollsFor(long nanos) {
    long end = loop.nanoTime() + nanos;
    for (int count = 0; loop.nanoTime() < end; count++) {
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
    assertThat(pollTimes).containsExactly(loop.nanoTime(), loop.nanoTime());
  }

  @Test
  void tasksAreHeldOnlyUnderLoadAndPrecedeThePollsOfTheirRound() {
    assertThat(scheduler.tryHoldUntilRound(() -> {})).isFalse();
    requestPollsFor(2 * PollScheduler.LOAD_WINDOW_NANOS + MILLISECONDS.toNanos(1));
    scheduler.setPoll(3, this::recordPoll);
    loop.runFor(PollScheduler.BUSY_INTERVAL_NANOS);
    pollTimes.clear();

    List<Long> taskTimes = new ArrayList<>();
    long holdTime = loop.nanoTime();
    Runnable task =
        () -> {
          taskTimes.add(loop.nanoTime());
          scheduler.requestPoll(3);
        };
    for (int count = 0; count < PollScheduler.MAX_HELD_TASKS; count++) {
      assertThat(scheduler.tryHoldUntilRound(task)).isTrue();
    }
    assertThat(scheduler.tryHoldUntilRound(task)).isFalse();
    loop.runFor(PollScheduler.BUSY_INTERVAL_NANOS);

    assertThat(pollTimes).hasSize(1).allMatch(time -> time > holdTime);
    assertThat(taskTimes).hasSize(PollScheduler.MAX_HELD_TASKS).containsOnly(pollTimes.getFirst());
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
            assertThat(loop.nanoTime() - dueTimes[shard])
                .isBetween(0L, PollScheduler.BUSY_INTERVAL_NANOS);
            dueTimes[shard] =
                loop.nanoTime() + loop.getRandom().nextLong(MILLISECONDS.toNanos(300));
            return dueTimes[shard];
          });
    }
    for (int count = 0; count < 20_000; count++) {
      int shard = loop.getRandom().nextInt(SHARD_COUNT);
      dueTimes[shard] = Math.min(dueTimes[shard], loop.nanoTime());
      scheduler.requestPoll(shard);
      loop.runFor(MICROSECONDS.toNanos(loop.getRandom().nextInt(maxRequestGapMicros)));
    }
    assertThat(Arrays.stream(dueTimes))
        .allMatch(dueTime -> dueTime > loop.nanoTime() - PollScheduler.BUSY_INTERVAL_NANOS);
  }
}
