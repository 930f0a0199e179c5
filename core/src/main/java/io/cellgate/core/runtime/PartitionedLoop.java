package io.cellgate.core.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * An event loop that uses several cores. Its shards are divided among {@link Partition}s, whose
 * tasks it queues under load, and then runs in phases. A long phase is parallel: the partitions run
 * on several threads, and the loop does nothing else until all have ended. See
 * journal/node-partitions.md.
 *
 * <p>Everything else runs exclusively, and may use the state of any partition. In a parallel phase,
 * a task may change the state of its own partition and read that of the whole loop. It changes the
 * latter only through {@link #runExclusively}, or if it is {@link ThreadSafe}. So every order of
 * the partitions has the same outcomes as real threads, and the simulator can run a phase.
 */
public final class PartitionedLoop implements EventLoop {
  /** The last phase's part in an estimate of {@link #expectedNanosBySize} is one in this many. */
  private static final int SMOOTHING_DIVISOR = 8;

  private static final ScopedValue<Partition> RUNNING_PARTITION = ScopedValue.newInstance();

  private final EventLoop loop;
  private final PhaseExecutor executor;
  private final List<Partition> partitions;
  private final Map<Integer, Partition> partitionsByShard = new HashMap<>();

  /** The time that one partition of a phase takes, by the bit length of the phase's task count. */
  private final long[] expectedNanosBySize = new long[Integer.SIZE + 1];

  private List<Partition> readyPartitions = new ArrayList<>();
  private List<Runnable> tasksAfterPhase = new ArrayList<>();
  private boolean usesPhases;
  private boolean isParallel;

  /** Returns {@code loop} with one partition, which needs no phases. */
  public static PartitionedLoop createUndivided(EventLoop loop) {
    return new PartitionedLoop(loop, 1, new HelperThreads("unused", 1, 1, new Counters()));
  }

  public PartitionedLoop(EventLoop loop, int partitionCount, PhaseExecutor executor) {
    this.loop = loop;
    this.executor = executor;
    this.partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new Partition(this, index, partitionCount == 1))
            .toList();
  }

  public List<Partition> getPartitions() {
    return partitions;
  }

  /** Returns the partition of {@code shard}. Shards get theirs in turn, and keep it. */
  public Partition assignPartition(int shard) {
    return partitionsByShard.computeIfAbsent(
        shard, _ -> partitions.get(partitionsByShard.size() % partitions.size()));
  }

  @Override
  public boolean isParallel() {
    return isParallel;
  }

  @Override
  public void runExclusively(Runnable task) {
    if (isParallel) {
      getRunningPartition().exclusiveTasks.add(task);
    } else {
      task.run();
    }
  }

  /**
   * Like {@link #runExclusively}, for a message, a timer or another {@code output} that runs no
   * code of a shard. All outputs of a phase precede its exclusive tasks, which may add later ones.
   */
  public void emitOutput(Runnable output) {
    if (isParallel) {
      getRunningPartition().outputs.add(output);
    } else {
      output.run();
    }
  }

  /** Runs {@code task} exclusively, once the partitions have run the tasks that they have now. */
  public void runAfterPartitions(Runnable task) {
    if (readyPartitions.isEmpty()) {
      task.run();
    } else {
      tasksAfterPhase.add(task);
    }
  }

  Partition getRunningPartition() {
    return RUNNING_PARTITION.get();
  }

  /** Returns whether the load needs phases. Without them, tasks run as on an undivided loop. */
  boolean usesPhases() {
    return usesPhases;
  }

  void runDirectly(Runnable task) {
    long startNanoTime = loop.nanoTime();
    task.run();
    long now = loop.nanoTime();
    usesPhases = executor.recordWork(now - startNanoTime, now);
  }

  void addToNextPhase(Partition partition) {
    if (readyPartitions.isEmpty()) {
      // The second step lets the tasks and timers of this pass add their work to the same phase.
      loop.execute(() -> loop.execute(this::runPhase));
    }
    readyPartitions.add(partition);
  }

  private void runPhase() {
    List<Partition> ready = readyPartitions;
    List<Runnable> laterTasks = tasksAfterPhase;
    readyPartitions = new ArrayList<>(partitions.size());
    tasksAfterPhase = new ArrayList<>();
    int taskCount = 0;
    for (Partition partition : ready) {
      taskCount += partition.getTaskCount();
    }
    int size = Integer.SIZE - Integer.numberOfLeadingZeros(taskCount);
    long workNanos = runPartitions(ready, expectedNanosBySize[size]);
    usesPhases = executor.recordWork(workNanos, loop.nanoTime());
    // A pause of the process is no sign of load.
    long sampleNanos = Math.min(workNanos / ready.size(), 2 * expectedNanosBySize[size] + 100_000);
    expectedNanosBySize[size] += (sampleNanos - expectedNanosBySize[size]) / SMOOTHING_DIVISOR;
    laterTasks.forEach(Runnable::run);
  }

  /** Runs {@code ready} one by one, until the rest are worth more threads. Returns their time. */
  private long runPartitions(List<Partition> ready, long expectedNanosEach) {
    long elapsedNanos = 0;
    for (int index = 0; index < ready.size(); index++) {
      int remainingCount = ready.size() - index;
      long nanosEach = (expectedNanosEach + elapsedNanos) / (index + 1);
      int threadCount = executor.chooseThreadCount(remainingCount, remainingCount * nanosEach);
      if (threadCount > 1) {
        return elapsedNanos + runInParallel(ready.subList(index, ready.size()), threadCount);
      }
      ready.get(index).runTasks();
      elapsedNanos += ready.get(index).getLastRunNanos();
    }
    return elapsedNanos;
  }

  private long runInParallel(List<Partition> ready, int threadCount) {
    List<Runnable> runs = new ArrayList<>(ready.size());
    for (Partition partition : ready) {
      runs.add(new PartitionRun(partition));
    }
    isParallel = true;
    try {
      executor.runAll(runs, threadCount);
    } finally {
      isParallel = false;
    }
    long elapsedNanos = 0;
    for (Partition partition : ready) {
      elapsedNanos += partition.getLastRunNanos();
      runAndClear(partition.outputs);
    }
    ready.forEach(partition -> runAndClear(partition.exclusiveTasks));
    return elapsedNanos;
  }

  private static void runAndClear(List<Runnable> tasks) {
    tasks.forEach(Runnable::run);
    tasks.clear();
  }

  /** The part of a parallel phase that belongs to {@code partition}. */
  public record PartitionRun(Partition partition) implements Runnable {
    @Override
    public void run() {
      ScopedValue.where(RUNNING_PARTITION, partition).run(partition::runTasks);
    }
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
  public void executeAfterIo(Runnable task) {
    emitOutput(() -> loop.executeAfterIo(task));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Timer timer = new Timer();
    emitOutput(() -> timer.started = loop.schedule(delayNanos, task));
    return timer;
  }

  @Override
  public <T> void executeBlocking(Callable<T> work, Consumer<T> callback) {
    loop.executeBlocking(work, callback);
  }

  @Override
  public RandomGenerator getRandom() {
    return isParallel ? getRunningPartition().getRandom() : loop.getRandom();
  }

  private final class Timer implements Cancellable {
    Cancellable started = Cancellable.NONE;

    @Override
    public void cancel() {
      emitOutput(() -> started.cancel());
    }
  }
}
