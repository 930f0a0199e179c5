package io.cellgate.replication;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** An event loop whose time advances only in {@link #runFor}. */
public final class ManualLoop implements EventLoop {
  record Task(long time, long sequence, Runnable action) {}

  final PriorityQueue<Task> tasks =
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
