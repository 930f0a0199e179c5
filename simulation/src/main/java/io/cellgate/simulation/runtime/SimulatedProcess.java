package io.cellgate.simulation.runtime;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One run of a program on a {@link Machine}, from its start to its death, as an event loop. */
public final class SimulatedProcess implements EventLoop {
  private static final long TASK_DELAY_NANOS = 5_000;

  /** More than this means that a task spins, or that messages feed on each other. */
  private static final int MAX_EVENTS_PER_SECOND = 100_000;

  private final Machine machine;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final ArrayDeque<Runnable> deferredInputs = new ArrayDeque<>();
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private final List<Callable<?>> pendingWork = new ArrayList<>();
  private final List<Runnable> exitListeners = new ArrayList<>();
  private Consumer<RuntimeException> exceptionHandler = this::reportException;
  private boolean alive = true;
  private boolean paused;
  private boolean suspended;
  private boolean stalled;
  private boolean inEvent;
  private int clockReadsUntilStall;
  private long stallNanos;
  private long countedSecond;
  private int eventCountInSecond;

  /** The disk operations that a dead process still completes; see {@link #kill}. */
  private int remainingDiskOperations;

  SimulatedProcess(Machine machine, Scheduler scheduler, SplittableRandom random) {
    this.machine = machine;
    this.scheduler = scheduler;
    this.random = random;
  }

  public Machine getMachine() {
    return machine;
  }

  public boolean isAlive() {
    return alive;
  }

  /** Returns whether the process is alive and not paused, suspended or stalled. */
  public boolean isRunning() {
    return alive && !paused && !suspended && !stalled;
  }

  /** Returns whether the process is running, and has neither a current nor a deferred event. */
  public boolean isBetweenEvents() {
    return isRunning() && !inEvent && deferredInputs.isEmpty() && deferredTasks.isEmpty();
  }

  List<Callable<?>> getPendingWork() {
    return pendingWork;
  }

  @Override
  public long nanoTime() {
    long time = machine.readClock();
    if (clockReadsUntilStall > 0 && inEvent && --clockReadsUntilStall == 0) {
      // The caller continues with a time that is now old, as after a garbage collection.
      stall(stallNanos);
    }
    return time;
  }

  @Override
  public void execute(Runnable task) {
    scheduler.schedule(this, TASK_DELAY_NANOS, () -> dispatchTask(task, deferredTasks));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Timer timer = new Timer(task, machine.readClock() + delayNanos);
    timer.start();
    return timer;
  }

  @Override
  public <T> void executeBlocking(Callable<T> work, Consumer<T> callback) {
    long duration = random.nextLong(1, 2 * machine.getDiskLatencyNanos());
    // Work that takes effect late can be lost in a crash; early, it races with the loop.
    long workDelay = random.nextInt(4) == 0 ? 0 : duration;
    pendingWork.add(work);
    Runnable task =
        () -> {
          pendingWork.remove(work);
          T result = callWork(work);
          scheduler.schedule(
              this,
              duration - workDelay,
              () -> dispatchTask(() -> callback.accept(result), deferredTasks));
        };
    scheduler.schedule(this, workDelay, () -> dispatchTask(task, deferredTasks));
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  /** Replaces the default handling of an uncaught exception, which fails the run. */
  public void setExceptionHandler(Consumer<RuntimeException> exceptionHandler) {
    this.exceptionHandler = exceptionHandler;
  }

  public void reportException(RuntimeException exception) {
    throw new InvariantViolation(
        "NoUncaughtException", machine.getId() + " threw " + exception, exception);
  }

  /** Kills the process. Blocking work in progress gets through some of its disk operations. */
  public void kill() {
    if (!alive) {
      return;
    }
    alive = false;
    for (Callable<?> work : List.copyOf(pendingWork)) {
      remainingDiskOperations = random.nextInt(random.nextBoolean() ? 3 : 10);
      try {
        callWork(work);
      } catch (ProcessKilled _) {
        // The work ends at the operation where the process died.
      }
    }
    remainingDiskOperations = 0;
    exitListeners.forEach(Runnable::run);
  }

  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    runDeferred();
  }

  void setSuspended(boolean suspended) {
    this.suspended = suspended;
    runDeferred();
  }

  /** Pauses the process inside an event, just after its {@code readCount}th next clock read. */
  public void stallAtClockRead(int readCount, long durationNanos) {
    clockReadsUntilStall = readCount;
    stallNanos = durationNanos;
  }

  /** Pauses the process at the current point of its running event, unless one is so paused. */
  public void stall(long durationNanos) {
    if (isRunning() && inEvent && !scheduler.isStalling()) {
      scheduler.trace("stall " + machine.getId() + " for " + Scheduler.formatTime(durationNanos));
      stalled = true;
      scheduler.stall(durationNanos);
      stalled = false;
      requireAlive();
      scheduler.schedule(0, this::runDeferred);
    }
  }

  void addExitListener(Runnable listener) {
    exitListeners.add(listener);
  }

  /** Ends the running event if the process has been killed. */
  void requireAlive() {
    if (!alive) {
      throw new ProcessKilled();
    }
  }

  void beginDiskOperation() {
    if (!alive && remainingDiskOperations-- <= 0) {
      throw new ProcessKilled();
    }
  }

  /** Runs a network event now, or in arrival order after a pause. */
  void deliver(Runnable input) {
    dispatchTask(input, deferredInputs);
  }

  private void dispatchTask(Runnable task, ArrayDeque<Runnable> deferred) {
    if (isRunning() && deferred.isEmpty()) {
      runEvent(task);
    } else if (alive) {
      deferred.add(task);
    }
  }

  /** Either the expired timers or the buffered messages come first after a pause. */
  private void runDeferred() {
    boolean inputsFirst = random.nextBoolean();
    while (isRunning() && !(deferredInputs.isEmpty() && deferredTasks.isEmpty())) {
      boolean takesInput = deferredTasks.isEmpty() || (inputsFirst && !deferredInputs.isEmpty());
      runEvent((takesInput ? deferredInputs : deferredTasks).remove());
    }
  }

  private void runEvent(Runnable task) {
    countEvent();
    inEvent = true;
    try {
      task.run();
    } catch (ProcessKilled _) {
      // The rest of the event never happens.
    } catch (RuntimeException e) {
      exceptionHandler.accept(e);
    } finally {
      inEvent = false;
    }
  }

  private void countEvent() {
    long second = TimeUnit.NANOSECONDS.toSeconds(scheduler.getTime());
    eventCountInSecond = second == countedSecond ? eventCountInSecond + 1 : 0;
    countedSecond = second;
    if (eventCountInSecond > MAX_EVENTS_PER_SECOND) {
      throw new InvariantViolation(
          "Liveness",
          machine.getId() + " ran over " + MAX_EVENTS_PER_SECOND + " events in one second");
    }
  }

  private <T> T callWork(Callable<T> work) {
    try {
      return work.call();
    } catch (RuntimeException e) {
      exceptionHandler.accept(e);
      throw new ProcessKilled();
    } catch (Exception e) {
      exceptionHandler.accept(new IllegalStateException("Blocking work failed", e));
      throw new ProcessKilled();
    }
  }

  /** A timer that can still be cancelled after it expired during a pause. */
  private final class Timer implements Runnable, Cancellable {
    private final Runnable task;
    private final long deadline;
    private Cancellable event = Cancellable.NONE;
    private boolean cancelled;

    Timer(Runnable task, long deadline) {
      this.task = task;
      this.deadline = deadline;
    }

    void start() {
      event =
          scheduler.schedule(
              SimulatedProcess.this, machine.toRealDuration(deadline - machine.readClock()), this);
    }

    @Override
    public void run() {
      dispatchTask(
          () -> {
            if (cancelled) {
              return;
            }
            // A suspension stops the clock on which the deadline lies.
            if (deadline - machine.readClock() > 0) {
              start();
            } else {
              task.run();
            }
          },
          deferredTasks);
    }

    @Override
    public void cancel() {
      cancelled = true;
      event.cancel();
    }
  }
}
