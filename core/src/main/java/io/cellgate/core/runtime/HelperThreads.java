package io.cellgate.core.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Runs a phase on the calling thread and on threads that sleep otherwise. Each takes the next task
 * that none has started, so the caller never waits for a thread that is slow to wake.
 */
public final class HelperThreads implements PhaseExecutor {
  /** Partitions that work for half of the time keep the loop, with its sockets, about 75% busy. */
  private static final int ELAPSED_NANOS_PER_SUSTAINED_NANO = 2;

  /** So phases end about 40 ms after their load. */
  private static final long MAX_EXCESS_NANOS = MILLISECONDS.toNanos(20);

  /** On a host without idle cores, a phase must be up to this much longer to get a helper. */
  private static final double MAX_PENALTY = 8;

  /**
   * Each phase that helpers have not shortened multiplies the penalty by this; others divide it.
   */
  private static final double PENALTY_STEP = 1.25;

  /**
   * Each phase that the penalty keeps from helpers divides it by this, so that they are retried.
   */
  private static final double PENALTY_DECAY = 1.002;

  /** Helpers have shortened a phase that took at most this part of its time on one thread. */
  private static final double MAX_SHORTENED_FRACTION = 0.9;

  private final int maxThreadCount;
  private final long minThreadNanos;
  private final Executor executor;
  private final LongAdder phaseCount;
  private final LongAdder helperTaskCount;

  /** The recent work beyond what one thread sustains, as a leaky bucket. */
  private long excessNanos;

  private long lastRecordNanoTime;
  private boolean usesPhases;
  private double penalty = 1;

  /**
   * Starts no thread yet. One that has had no work for a minute ends.
   *
   * @param maxThreadCount includes the caller of {@link #runAll}
   * @param minThreadNanos the least expected work for each thread of a phase
   */
  public HelperThreads(
      String threadName, int maxThreadCount, long minThreadNanos, Counters counters) {
    this.maxThreadCount = maxThreadCount;
    this.minThreadNanos = minThreadNanos;
    this.phaseCount = counters.getCounter("node_parallel_phases_total");
    this.helperTaskCount = counters.getCounter("node_helper_partition_runs_total");
    this.executor =
        new ThreadPoolExecutor(
            0,
            Math.max(1, maxThreadCount - 1),
            1,
            MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name(threadName + "-", 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  /** Phases begin with a sustained load, and with a burst of about three threads' minimal work. */
  @Override
  public boolean recordWork(long workNanos, long now) {
    long idleNanos = Math.max(0, now - lastRecordNanoTime) - workNanos;
    lastRecordNanoTime = now;
    // The work of several threads can exceed the elapsed time, and a pause must not offset a burst.
    long remainingNanos = Math.max(0, excessNanos - idleNanos / ELAPSED_NANOS_PER_SUSTAINED_NANO);
    boolean hasExcess = remainingNanos > 0;
    excessNanos =
        Math.min(
            MAX_EXCESS_NANOS,
            remainingNanos + workNanos - workNanos / ELAPSED_NANOS_PER_SUSTAINED_NANO);
    usesPhases = excessNanos >= minThreadNanos * 3 / 2 || (usesPhases && hasExcess);
    return usesPhases;
  }

  @Override
  public int chooseThreadCount(int partitionCount, long expectedNanos) {
    int maxCount = Math.min(partitionCount, maxThreadCount);
    int threadCount = Math.clamp((long) (expectedNanos / penalty) / minThreadNanos, 1, maxCount);
    if (threadCount < Math.min(expectedNanos / minThreadNanos, maxCount)) {
      penalty = Math.max(1, penalty / PENALTY_DECAY);
    }
    return threadCount;
  }

  @Override
  public void runAll(List<Runnable> tasks, int threadCount) {
    phaseCount.increment();
    long startNanoTime = System.nanoTime();
    Phase phase = new Phase(tasks);
    for (int index = 1; index < threadCount; index++) {
      executor.execute(() -> helperTaskCount.add(phase.runTasks()));
    }
    int ownTaskCount = phase.runTasks();
    long ownNanos = System.nanoTime() - startNanoTime;
    phase.awaitEnd();
    recordPhase(tasks.size(), ownTaskCount, ownNanos, System.nanoTime() - startNanoTime);
  }

  /**
   * Compares {@code elapsedNanos} with what the caller would have needed alone. A helper that waits
   * for a core either runs no task, or delays the end of the phase.
   */
  void recordPhase(int taskCount, int ownTaskCount, long ownNanos, long elapsedNanos) {
    boolean isShortened =
        elapsedNanos * ownTaskCount <= MAX_SHORTENED_FRACTION * ownNanos * taskCount;
    penalty =
        Math.clamp(isShortened ? penalty / PENALTY_STEP : penalty * PENALTY_STEP, 1, MAX_PENALTY);
  }

  private static final class Phase {
    private final List<Runnable> tasks;
    private final AtomicInteger nextIndex = new AtomicInteger();
    private final AtomicInteger unfinishedCount;
    private final Semaphore end = new Semaphore(0);
    private volatile @Nullable Throwable failure;

    Phase(List<Runnable> tasks) {
      this.tasks = List.copyOf(tasks);
      this.unfinishedCount = new AtomicInteger(tasks.size());
    }

    /** Returns how many tasks this thread has run. */
    int runTasks() {
      int runCount = 0;
      for (int index; (index = nextIndex.getAndIncrement()) < tasks.size(); runCount++) {
        try {
          tasks.get(index).run();
        } catch (RuntimeException | Error e) {
          failure = e;
        }
        if (unfinishedCount.decrementAndGet() == 0) {
          end.release();
        }
      }
      return runCount;
    }

    void awaitEnd() {
      end.acquireUninterruptibly();
      switch (failure) {
        case null -> {}
        case RuntimeException exception -> throw exception;
        case Throwable error -> throw (Error) error;
      }
    }
  }
}
