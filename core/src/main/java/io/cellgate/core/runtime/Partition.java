package io.cellgate.core.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The event loop of some of a {@link PartitionedLoop}'s shards. Its tasks, timers and callbacks run
 * one at a time, possibly beside those of other partitions. Only they and exclusive tasks may call
 * it.
 */
public final class Partition implements EventLoop {
  /** What this partition has deferred to the end of the present parallel phase. */
  final List<Runnable> outputs = new ArrayList<>();

  final List<Runnable> exclusiveTasks = new ArrayList<>();

  private final PartitionedLoop loop;
  private final int index;

  /** The only partition of a loop uses the loop's own queue. */
  private final boolean isOnly;

  /** The only partition of a loop has none of its own. */
  private final @Nullable RandomGenerator random;

  private final Queue<Runnable> tasks = new ArrayDeque<>();

  /** Whether the partition is running, or belongs to a phase that has yet to run it. */
  private boolean isInPhase;

  private long lastRunNanos;

  Partition(PartitionedLoop loop, int index, boolean isOnly) {
    this.loop = loop;
    this.index = index;
    this.isOnly = isOnly;
    this.random = isOnly ? null : new SplittableRandom(loop.getRandom().nextLong());
  }

  public int getIndex() {
    return index;
  }

  /**
   * Runs {@code task} after those that were submitted before it: within this call, or under load in
   * a phase.
   */
  public void submit(Runnable task) {
    if (isOnly) {
      task.run();
      return;
    }
    if (loop.isParallel() && !equals(loop.getRunningPartition())) {
      throw new IllegalStateException(
          "partition %d has added a task to partition %d in a parallel phase"
              .formatted(loop.getRunningPartition().index, index));
    }
    if (runsDirectly()) {
      loop.runDirectly(task);
      return;
    }
    tasks.add(task);
    if (!isInPhase) {
      isInPhase = true;
      loop.addToNextPhase(this);
    }
  }

  private boolean runsDirectly() {
    return !isInPhase && !loop.usesPhases();
  }

  int getTaskCount() {
    return tasks.size();
  }

  void runTasks() {
    long startNanoTime = loop.nanoTime();
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    isInPhase = false;
    lastRunNanos = loop.nanoTime() - startNanoTime;
  }

  long getLastRunNanos() {
    return lastRunNanos;
  }

  @Override
  public long nanoTime() {
    return loop.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    if (isOnly) {
      loop.execute(task);
    } else if (runsDirectly() && !loop.isParallel()) {
      loop.execute(() -> submit(task));
    } else {
      submit(task);
    }
  }

  @Override
  public void executeAfterIo(Runnable task) {
    loop.executeAfterIo(() -> submit(task));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Timer timer = new Timer(task);
    timer.started = loop.schedule(delayNanos, () -> submit(timer));
    return timer;
  }

  @Override
  public <T> void executeBlocking(Callable<T> work, Consumer<T> callback) {
    loop.executeBlocking(work, result -> submit(() -> callback.accept(result)));
  }

  @Override
  public boolean isParallel() {
    return loop.isParallel();
  }

  @Override
  public void runExclusively(Runnable task) {
    loop.runExclusively(task);
  }

  @Override
  public RandomGenerator getRandom() {
    return random == null ? loop.getRandom() : random;
  }

  /** It can still be cancelled while its task is queued. */
  private static final class Timer implements Runnable, Cancellable {
    private final Runnable task;
    private Cancellable started = Cancellable.NONE;
    private boolean isCancelled;

    Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (!isCancelled) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      isCancelled = true;
      started.cancel();
    }
  }
}
