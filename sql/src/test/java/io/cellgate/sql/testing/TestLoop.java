package io.cellgate.sql.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** An event loop that a test drives, with simulated time. */
public final class TestLoop implements EventLoop {
  private static final long WORKER_TIMEOUT_SECONDS = 60;

  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private final RandomGenerator random = new SplittableRandom(1);
  private final Thread loopThread = Thread.currentThread();
  private final BlockingQueue<Runnable> workerTasks = new LinkedBlockingQueue<>();
  private long nowNanos;
  private long nextSequence;
  private int ioPollCount;

  /** Returns false if no task was pending. */
  public boolean runNextTask() {
    for (Runnable action = workerTasks.poll(); action != null; action = workerTasks.poll()) {
      schedule(0, action);
    }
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
      if (!runNextTask()) {
        awaitWorkerTask();
      }
    }
  }

  private void awaitWorkerTask() {
    try {
      Runnable action = workerTasks.poll(WORKER_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      assertThat(action).as("a pending task").isNotNull();
      schedule(0, action);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public void execute(Runnable task) {
    if (Thread.currentThread().equals(loopThread)) {
      schedule(0, task);
    } else {
      workerTasks.add(task);
    }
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
