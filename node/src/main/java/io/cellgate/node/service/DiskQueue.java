package io.cellgate.node.service;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Runs a node's disk reads on a bounded number of threads, and refuses those that would wait too
 * long for one. Belongs to the event loop. See journal/disk-reads.md.
 */
public final class DiskQueue {
  static final int MIN_THREADS = 2;

  /** A slower read halves the threads, so that the log's syncs do not queue behind many reads. */
  static final long SLOW_READ_NANOS = MILLISECONDS.toNanos(20);

  /** The latency of a task that is one read, for which its whole time counts. */
  static final long UNMEASURED = Long.MAX_VALUE;

  static final long TICK_NANOS = MILLISECONDS.toNanos(5);

  /** Reads from the page cache cost less than waking a thread, so they share one for this long. */
  private static final long BATCH_NANOS = MICROSECONDS.toNanos(500);

  private static final int MAX_BATCH_SIZE = 64;

  /** For this long after a timeout, a backlog refuses new reads with such a timeout at once. */
  private static final long OVERLOAD_NANOS = MILLISECONDS.toNanos(200);

  /**
   * A queued read.
   *
   * @param work runs off the loop and returns its continuation
   * @param latencyNanos then returns the time of its slowest disk read, or {@link #UNMEASURED}
   */
  private record Task(
      Callable<Runnable> work,
      LongSupplier latencyNanos,
      Runnable onRefused,
      long maxWaitNanos,
      long tick) {}

  private record BatchResult(List<Runnable> continuations, long elapsedNanos) {}

  private final EventLoop loop;
  private final int maxThreads;
  private final int capacity;
  private final LoadedRowMemory memory;
  private final Deque<Task> tasks = new ArrayDeque<>();
  private final LongAdder reads;
  private final LongAdder readNanos;
  private final LongAdder refusals;
  private int threadLimit;
  private int threadCount;
  private long meanReadNanos = BATCH_NANOS;
  private boolean dispatchScheduled;
  private boolean tickScheduled;

  /** Waits are counted in ticks, so that a pause of the process is not taken for a slow disk. */
  private long tickCount;

  private long overloadEndNanoTime;
  private long expiredWaitNanos;

  DiskQueue(
      EventLoop loop, int maxThreads, int capacity, LoadedRowMemory memory, Counters counters) {
    this.loop = loop;
    this.maxThreads = maxThreads;
    this.threadLimit = maxThreads;
    this.capacity = capacity;
    this.memory = memory;
    this.reads = counters.getCounter("node_disk_reads_total");
    this.readNanos = counters.getCounter("node_disk_read_nanos_total");
    this.refusals = counters.getCounter("node_disk_reads_refused_total");
  }

  /**
   * Runs {@code work} off the loop and then its result on the loop, or else {@code onRefused} if it
   * cannot start within {@code maxWaitNanos}. Neither runs within this call.
   */
  void submit(
      Callable<Runnable> work, LongSupplier latencyNanos, long maxWaitNanos, Runnable onRefused) {
    boolean isOverloaded =
        maxWaitNanos <= expiredWaitNanos
            && threadCount >= threadLimit
            && tasks.size() >= threadLimit * getBatchSize()
            && loop.nanoTime() - overloadEndNanoTime < 0;
    if (isOverloaded || tasks.size() >= capacity) {
      refusals.increment();
      loop.execute(onRefused);
      return;
    }
    tasks.addLast(new Task(work, latencyNanos, onRefused, maxWaitNanos, tickCount));
    if (!dispatchScheduled) {
      dispatchScheduled = true;
      loop.execute(() -> {
        dispatchScheduled = false;
        dispatchTasks();
      });
    }
  }

  private int getBatchSize() {
    return Math.clamp(BATCH_NANOS / Math.max(1, meanReadNanos), 1, MAX_BATCH_SIZE);
  }

  private void dispatchTasks() {
    int batchSize = getBatchSize();
    while (!tasks.isEmpty() && threadCount < threadLimit && memory.canStartLoad()) {
      List<Task> batch = new ArrayList<>();
      while (batch.size() < batchSize && !tasks.isEmpty()) {
        batch.add(tasks.removeFirst());
      }
      threadCount++;
      loop.executeBlocking(() -> runBatch(batch), result -> finishBatch(batch, result));
    }
    if (!tasks.isEmpty() && !tickScheduled) {
      tickScheduled = true;
      loop.schedule(TICK_NANOS, this::expireTasks);
    }
  }

  /** Stops early if the reads are slower than expected, so that the rest wait for no slow one. */
  private BatchResult runBatch(List<Task> batch) throws Exception {
    long startNanoTime = loop.nanoTime();
    long elapsedNanos = 0;
    List<Runnable> continuations = new ArrayList<>(batch.size());
    while (continuations.size() < batch.size() && elapsedNanos < 2 * BATCH_NANOS) {
      continuations.add(batch.get(continuations.size()).work().call());
      elapsedNanos = loop.nanoTime() - startNanoTime;
    }
    return new BatchResult(continuations, elapsedNanos);
  }

  private void finishBatch(List<Task> batch, BatchResult result) {
    int readCount = result.continuations().size();
    batch.subList(readCount, batch.size()).reversed().forEach(tasks::addFirst);
    reads.add(readCount);
    readNanos.add(result.elapsedNanos());
    long sampleNanos = result.elapsedNanos() / readCount;
    meanReadNanos += (Math.min(sampleNanos, BATCH_NANOS) - meanReadNanos) / 8;
    long latencyNanos = Math.min(sampleNanos, batch.get(readCount - 1).latencyNanos().getAsLong());
    threadLimit =
        Math.clamp(
            latencyNanos > SLOW_READ_NANOS ? threadLimit / 2 : threadLimit + 1,
            MIN_THREADS,
            maxThreads);
    threadCount--;
    dispatchTasks();
    result.continuations().forEach(Runnable::run);
  }

  private void expireTasks() {
    tickScheduled = false;
    tickCount++;
    List<Task> expired = new ArrayList<>();
    for (int remainingCount = tasks.size(); remainingCount > 0; remainingCount--) {
      Task task = tasks.removeFirst();
      boolean isExpired = (tickCount - task.tick()) * TICK_NANOS >= task.maxWaitNanos();
      (isExpired ? expired : tasks).add(task);
    }
    if (!expired.isEmpty()) {
      overloadEndNanoTime = loop.nanoTime() + OVERLOAD_NANOS;
      expiredWaitNanos = expired.getFirst().maxWaitNanos();
      refusals.add(expired.size());
    }
    dispatchTasks();
    expired.forEach(task -> task.onRefused().run());
  }
}
