package io.cellgate.node.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.node.service.Call;
import io.cellgate.transport.protocol.CutRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Runs reads in short time slices, so that appends, applies and commits get the event loop in
 * between. First pages outrank the later pages of scans. Under overload it refuses the excess.
 *
 * <p>A query of all shards sends a node hundreds of first pages at once. So programs take turns,
 * and a point read waits for one slice of such a query.
 */
public final class ReadQueue {
  /** The capacity of all queues of a node together. */
  public static final int MAX_NODE_READS = 65_536;

  private static final long SLICE_NANOS = MILLISECONDS.toNanos(1);
  private static final int MAX_READS_PER_SLICE = 512;

  /** A queue that has not been empty for this long is overloaded, not absorbing a burst. */
  private static final long BURST_NANOS = SECONDS.toNanos(2);

  private static final long OVERLOADED_MAX_DELAY_NANOS = MILLISECONDS.toNanos(20);

  /** A process this young is slow until it has compiled its code, so its backlog will drain. */
  private static final long START_UP_NANOS = SECONDS.toNanos(60);

  private static final long START_UP_MAX_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long UNWRITABLE_RETRY_NANOS = MILLISECONDS.toNanos(1);

  /**
   * A longer wait for the next slice is a stall, such as a collection, and not a sign of overload.
   */
  private static final long MAX_SLICE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private record Task(
      Call call, int programHash, boolean laterPage, Runnable work, long enqueueNanoTime) {}

  private final EventLoop loop;
  private final String nodeId;
  private final int capacity;
  private final long startNanoTime;
  private final RoundRobinQueue<Task> firstPages = new RoundRobinQueue<>();
  private final Deque<Task> laterPages = new ArrayDeque<>();

  /**
   * The retentions of exports, backups and named cuts. They go first and are never refused: each
   * needs all shards at once, before its cut leaves the history, and costs a shard one request.
   */
  private final Deque<Runnable> durableRetentions = new ArrayDeque<>();

  /** Reads whose connection is full. Running them would queue results without a limit. */
  private final Deque<Task> unwritable = new ArrayDeque<>();

  private final LongAdder overloadRefusals;
  private boolean scheduled;
  private long busySinceNanoTime;
  private long lastSliceNanoTime;

  public ReadQueue(EventLoop loop, String nodeId, int capacity, Counters counters) {
    this.capacity = capacity;
    this.loop = loop;
    this.nodeId = nodeId;
    this.startNanoTime = loop.nanoTime();
    this.overloadRefusals = counters.getCounter("node_reads_refused_overloaded_total");
  }

  void submitCutRequest(Call call, CutRequest request, Runnable work) {
    if (request instanceof CutRequest.RetainSnapshot retain && retain.durable()) {
      durableRetentions.addLast(work);
      scheduleSlice();
    } else {
      submit(call, request instanceof CutRequest.Read read ? read.work() : null, work);
    }
  }

  /** {@code request} is null if {@code work} runs no program. */
  void submit(Call call, @Nullable ShardRequest request, Runnable work) {
    submit(
        call,
        request == null ? 0 : ByteKey.computeHash(request.program()),
        request != null && request.continuation() != null,
        work);
  }

  void submitLaterPage(Call call, Runnable work) {
    submit(call, 0, /* laterPage= */ true, work);
  }

  private void submit(Call call, int programHash, boolean laterPage, Runnable work) {
    if (firstPages.size() + laterPages.size() + unwritable.size() >= capacity) {
      refuse(call);
      return;
    }
    long now = loop.nanoTime();
    if (firstPages.isEmpty()) {
      busySinceNanoTime = now;
    }
    Task task = new Task(call, programHash, laterPage, work, now);
    if (laterPage) {
      laterPages.addLast(task);
    } else {
      firstPages.add(programHash, task);
    }
    scheduleSlice();
  }

  /** Returns whether first pages have been waiting without a pause for several slices. */
  public boolean hasBacklog() {
    return !firstPages.isEmpty() && loop.nanoTime() - busySinceNanoTime > 5 * SLICE_NANOS;
  }

  void refuse(Call call) {
    overloadRefusals.increment();
    call.fail(ClusterError.OVERLOADED, "Refused: node " + nodeId + " is overloaded");
  }

  private void scheduleSlice() {
    if (!scheduled) {
      scheduled = true;
      loop.execute(this::runSlice);
    }
  }

  private void runOrDefer(Task task) {
    if (task.call().connection().isWritable()) {
      task.work().run();
      return;
    }
    if (unwritable.isEmpty()) {
      loop.schedule(UNWRITABLE_RETRY_NANOS, this::resubmitWritable);
    }
    unwritable.addLast(task);
  }

  private void resubmitWritable() {
    for (int remaining = unwritable.size(); remaining > 0; remaining--) {
      Task task = unwritable.removeFirst();
      if (task.call().connection().isWritable()) {
        submit(task.call(), task.programHash(), task.laterPage(), task.work());
      } else {
        unwritable.addLast(task);
      }
    }
    if (!unwritable.isEmpty()) {
      loop.schedule(UNWRITABLE_RETRY_NANOS, this::resubmitWritable);
    }
  }

  private void runSlice() {
    long start = loop.nanoTime();
    if (start - lastSliceNanoTime > MAX_SLICE_INTERVAL_NANOS) {
      busySinceNanoTime = start;
    }
    lastSliceNanoTime = start;
    long maxDelayNanos =
        start - startNanoTime < START_UP_NANOS
            ? START_UP_MAX_DELAY_NANOS
            : OVERLOADED_MAX_DELAY_NANOS;
    firstPages.endTurn();
    long now = start;
    while (now - start < SLICE_NANOS && !durableRetentions.isEmpty()) {
      durableRetentions.removeFirst().run();
      now = loop.nanoTime();
    }
    for (int count = 0;
        count < MAX_READS_PER_SLICE && now - start < SLICE_NANOS && !firstPages.isEmpty();
        count++) {
      Task task = firstPages.removeFirst();
      if (now - busySinceNanoTime > BURST_NANOS && now - task.enqueueNanoTime() > maxDelayNanos) {
        refuse(task.call());
      } else {
        runOrDefer(task);
      }
      now = loop.nanoTime();
    }
    // One page per slice, whatever the load, so that a scan that has begun is never starved.
    if (!laterPages.isEmpty()) {
      runOrDefer(laterPages.removeFirst());
    }
    scheduled = !durableRetentions.isEmpty() || !firstPages.isEmpty() || !laterPages.isEmpty();
    if (scheduled) {
      loop.executeAfterIo(this::runSlice);
    }
  }
}
