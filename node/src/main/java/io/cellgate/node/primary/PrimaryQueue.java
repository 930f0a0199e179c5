package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Runs the requests to a primary in order, and lets the event loop poll between slices of them. A
 * new primary receives a failover's whole backlog at once, and must keep committing meanwhile.
 */
public final class PrimaryQueue {
  static final long SLICE_NANOS = MILLISECONDS.toNanos(10);
  private static final int MAX_TASKS_PER_SLICE = 128;

  /** Beyond this, each new task first runs the oldest, which slows the reading of sockets. */
  static final int MAX_QUEUED_TASKS = 8192;

  private final EventLoop loop;
  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private long usedNanos;
  private int usedTaskCount;

  public PrimaryQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code task} now, unless the present slice is used up. */
  public void submit(Runnable task) {
    if (tasks.isEmpty()) {
      if (hasBudget()) {
        runTask(task);
        return;
      }
      loop.executeAfterIo(this::runSlice);
    }
    tasks.addLast(task);
    if (tasks.size() > MAX_QUEUED_TASKS) {
      runTask(tasks.removeFirst());
    }
  }

  private void runSlice() {
    usedNanos = 0;
    usedTaskCount = 0;
    while (!tasks.isEmpty() && hasBudget()) {
      runTask(tasks.removeFirst());
    }
    if (!tasks.isEmpty()) {
      loop.executeAfterIo(this::runSlice);
    }
  }

  private boolean hasBudget() {
    return usedNanos < SLICE_NANOS && usedTaskCount < MAX_TASKS_PER_SLICE;
  }

  private void runTask(Runnable task) {
    long startNanoTime = loop.nanoTime();
    task.run();
    usedNanos += loop.nanoTime() - startNanoTime;
    usedTaskCount++;
  }
}
