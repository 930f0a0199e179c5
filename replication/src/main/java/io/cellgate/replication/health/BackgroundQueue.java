package io.cellgate.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.LongAdder;

/**
 * Starts the tasks of one kind of background work in order, at the share of a {@link
 * BackgroundThrottle}. Each caller waits for its tasks, which bounds their number.
 */
public final class BackgroundQueue {
  private static final long BURST_NANOS = MILLISECONDS.toNanos(2);

  private record Task(long costNanos, Runnable action) {}

  private final EventLoop loop;
  private final BackgroundThrottle throttle;
  private final LongAdder delayedTaskCount;
  private final Deque<Task> tasks = new ArrayDeque<>();
  private long nextStartTime;

  BackgroundQueue(EventLoop loop, BackgroundThrottle throttle, LongAdder delayedTaskCount) {
    this.loop = loop;
    this.throttle = throttle;
    this.delayedTaskCount = delayedTaskCount;
    nextStartTime = loop.nanoTime();
  }

  /** Runs {@code action}, which starts work of about {@code costNanos}, now or later. */
  public void submit(long costNanos, Runnable action) {
    Task task = new Task(costNanos, action);
    if (tasks.isEmpty() && nextStartTime <= loop.nanoTime()) {
      startTask(task);
      return;
    }
    delayedTaskCount.increment();
    throttle.recordWait();
    tasks.addLast(task);
    if (tasks.size() == 1) {
      scheduleNextTask();
    }
  }

  boolean hasWaitingTasks() {
    return !tasks.isEmpty();
  }

  private void scheduleNextTask() {
    loop.schedule(Math.max(0, nextStartTime - loop.nanoTime()), this::startDueTasks);
  }

  private void startDueTasks() {
    long now = loop.nanoTime();
    do {
      // It leaves the queue afterwards, so that a task which it submits sets no second timer.
      startTask(tasks.getFirst());
      tasks.removeFirst();
    } while (!tasks.isEmpty() && nextStartTime <= now);
    if (!tasks.isEmpty()) {
      scheduleNextTask();
    }
  }

  private void startTask(Task task) {
    nextStartTime =
        Math.max(nextStartTime, loop.nanoTime() - BURST_NANOS)
            + throttle.computeDurationNanos(task.costNanos());
    task.action().run();
  }
}
