package io.cellgate.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.runtime.HelperThreads;
import io.cellgate.core.runtime.Partition;
import io.cellgate.core.runtime.PartitionedLoop;
import io.cellgate.core.runtime.ThreadSafe;
import io.cellgate.simulation.runtime.Machine;
import io.cellgate.simulation.runtime.RaceDetector;
import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.simulation.runtime.SimulatedPhases;
import io.cellgate.simulation.runtime.SimulatedProcess;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PartitionedLoopTest {
  private final Scheduler scheduler = new Scheduler(null);
  private final SimulatedProcess process =
      new Machine("node", "a", 0, scheduler, new SplittableRandom(1)).startProcess();
  private final PartitionedLoop loop = createLoop(/* raceCheckInterval= */ 0);
  private final Partition first = loop.assignPartition(7);
  private final Partition second = loop.assignPartition(3);
  private final List<String> events = new ArrayList<>();

  private PartitionedLoop createLoop(int raceCheckInterval) {
    RaceDetector detector = new RaceDetector(raceCheckInterval, _ -> false);
    PartitionedLoop created =
        new PartitionedLoop(
            process,
            2,
            new SimulatedPhases(process, /* parallelPercent= */ 100, detector, new LongAdder()));
    // The first task runs directly, and makes the executor choose phases.
    created.getPartitions().getFirst().submit(() -> {});
    return created;
  }

  private void runTasks() {
    scheduler.runFor(MILLISECONDS.toNanos(10));
  }

  @Test
  void shardsGetPartitionsInTurnAndKeepThem() {
    assertThat(IntStream.of(9, 3, 7, 11).map(shard -> loop.assignPartition(shard).getIndex()))
        .containsExactly(0, 1, 0, 1);
  }

  @Test
  void outputsOfAllPartitionsPrecedeExclusiveTasks() {
    for (Partition partition : List.of(first, second)) {
      partition.submit(() -> {
        loop.runExclusively(() -> events.add("exclusive " + loop.isParallel()));
        loop.emitOutput(() -> events.add("output " + loop.isParallel()));
        partition.execute(() -> events.add("task " + loop.isParallel()));
      });
    }
    loop.runAfterPartitions(() -> events.add("after"));
    runTasks();
    assertThat(events)
        .containsExactly(
            "task true",
            "task true",
            "output false",
            "output false",
            "exclusive false",
            "exclusive false",
            "after");
  }

  @Test
  void timersOfThePartitionRunInPhasesAndThoseOfTheLoopExclusively() {
    first.submit(() -> {
      first.schedule(1000, () -> events.add("partition " + loop.isParallel()));
      loop.schedule(1_000_000, () -> events.add("loop " + loop.isParallel()));
      loop.schedule(1000, () -> events.add("cancelled")).cancel();
    });
    runTasks();
    assertThat(events).containsExactly("partition true", "loop false");
  }

  @Test
  void timerCanBeCancelledWhileItsTaskIsQueued() {
    List<Cancellable> timers = new ArrayList<>();
    first.schedule(1000, () -> timers.getFirst().cancel());
    timers.add(first.schedule(1000, () -> events.add("cancelled")));
    runTasks();
    assertThat(events).isEmpty();
  }

  @Test
  void taskCannotAddToAnotherPartition() {
    first.submit(() -> second.execute(() -> {}));
    assertThatThrownBy(this::runTasks).hasMessageContaining("has added a task to partition 1");
  }

  @Test
  void onlyPartitionRunsASubmittedTaskAtOnce() {
    PartitionedLoop.createUndivided(process).assignPartition(5).submit(() -> events.add("task"));
    assertThat(events).containsExactly("task");
  }

  @Test
  void tasksRunDirectlyUntilTheyBurstAndAgainAfterAPause() {
    PartitionedLoop adaptive =
        new PartitionedLoop(process, 2, new HelperThreads("unused", 1, 1_000_000, new Counters()));
    Partition partition = adaptive.assignPartition(0);
    partition.submit(() -> events.add("light"));
    partition.submit(() -> scheduler.runFor(MILLISECONDS.toNanos(4)));
    partition.submit(() -> events.add("queued"));
    assertThat(events).containsExactly("light");

    runTasks();
    partition.submit(() -> events.add("after the pause"));
    runTasks();
    partition.submit(() -> events.add("direct"));
    assertThat(events).containsExactly("light", "queued", "after the pause", "direct");
  }

  /** A default method would bypass the underlying loop, or call it from a helper thread. */
  @ParameterizedTest
  @ValueSource(classes = {PartitionedLoop.class, Partition.class})
  void everyMethodOfEventLoopIsOverridden(Class<?> type) throws NoSuchMethodException {
    for (Method method : EventLoop.class.getMethods()) {
      assertThat(type.getMethod(method.getName(), method.getParameterTypes()).getDeclaringClass())
          .as("the class that declares %s", method)
          .isEqualTo(type);
    }
  }

  private static final class SharedState {
    final long[] countsByPartition = new long[2];
    final List<Integer> exclusiveList = new ArrayList<>();
    @ThreadSafe final List<Integer> guardedList = new ArrayList<>();
    final List<Integer> unguardedList = new ArrayList<>();
  }

  @Test
  void raceDetectorReportsOnlyAnUnguardedChangeByTwoPartitions() {
    PartitionedLoop checked = createLoop(/* raceCheckInterval= */ 1);
    SharedState state = new SharedState();
    for (Partition partition : checked.getPartitions()) {
      partition.submit(() -> {
        state.countsByPartition[partition.getIndex()]++;
        state.guardedList.add(0);
        checked.runExclusively(() -> state.exclusiveList.add(0));
      });
    }
    runTasks();
    checked.assignPartition(0).submit(() -> state.unguardedList.add(0));
    runTasks();
    checked.assignPartition(1).submit(() -> state.unguardedList.add(0));
    assertThatThrownBy(this::runTasks).hasMessageContainingAll("NoDataRace", "unguardedList");
  }
}
