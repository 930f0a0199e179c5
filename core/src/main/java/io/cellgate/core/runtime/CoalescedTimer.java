package io.cellgate.core.runtime;

/**
 * Runs a periodic task when its loop is awake anyway, and wakes the loop only if it never is. On an
 * idle process a wake-up costs far more than the task. See journal/idle-cost.md.
 */
public final class CoalescedTimer {
  private final EventLoop loop;
  private final long minIntervalNanos;
  private final long maxIntervalNanos;
  private final Runnable task;
  private Cancellable timer = Cancellable.NONE;
  private long lastRunNanoTime;

  /** Starts the first interval. Callable from any thread. */
  public CoalescedTimer(
      EventLoop loop, long minIntervalNanos, long maxIntervalNanos, Runnable task) {
    this.loop = loop;
    this.minIntervalNanos = minIntervalNanos;
    this.maxIntervalNanos = maxIntervalNanos;
    this.task = task;
    this.lastRunNanoTime = loop.nanoTime();
    loop.execute(this::restartTimer);
  }

  /** Runs the task, exclusively, if {@code minIntervalNanos} has passed since its last run. */
  public void runIfDue() {
    if (loop.nanoTime() - lastRunNanoTime < minIntervalNanos) {
      return;
    }
    if (loop.isParallel()) {
      loop.runExclusively(this::runIfDue);
    } else {
      runTask();
    }
  }

  /** Wakes the loop no more, until the next {@link #runIfDue} that runs the task. */
  public void suspend() {
    timer.cancel();
  }

  /** Starts a new interval. */
  public void restart() {
    lastRunNanoTime = loop.nanoTime();
    restartTimer();
  }

  private void runTask() {
    restart();
    task.run();
  }

  private void restartTimer() {
    timer.cancel();
    timer = loop.schedule(maxIntervalNanos, this::runTask);
  }
}
