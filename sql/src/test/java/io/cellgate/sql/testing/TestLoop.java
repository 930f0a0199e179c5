package io.cellgate.sql.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** An event loop that a test drives, with simulated time. */
public final class TestLoop implements EventLoop {
  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private final RandomGenerator random = new SplittableRandom(1);
  private long nowNanos;
  private long nextSequence;
  private int ioPollCount;

  /** Returns false if no task was pending. */
  public boolean runNextTask() {
    Task task = tasks.poll();
    if (task == null) {
      return false;
    }
    nowNanos = Math.max(nowNanos, task.dueNanos);
    task.action.run();
    return true;
  }

  /** Lets time pass without running a task, as a busy loop does. */
  public void advanceTime(long nanos) {
    nowNanos += nanos;
  }

  /** Ends all running operations, as the crash of a router does. */
  public void discardTasks() {
    tasks.clear();
  }

  public void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(runNextTask()).as("a task is pending").isTrue();
    }
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void executeAfterIo(Runnable task) {
    ioPollCount++;
    execute(task);
  }

  /** Returns how often a real loop would have had to poll for I/O and run its timers. */
  public int getIoPollCount() {
    return ioPollCount;
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable action) {
    Task task = new Task(nowNanos + delayNanos, nextSequence++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public <T> void executeBlocking(Callable<T> work, Consumer<T> callback) {
    FutureTask<T> future = new FutureTask<>(work);
    execute(() -> {
      future.run();
      callback.accept(future.resultNow());
    });
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }
}
