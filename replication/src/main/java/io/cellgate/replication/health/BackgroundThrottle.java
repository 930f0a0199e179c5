package io.cellgate.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.runtime.ThreadSafe;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * Makes a node's background work yield to foreground requests. Each kind of work may spend one
 * share of time, in cores. The share falls while requests wait on this node or on a peer, and rises
 * while it is what limits the work. See journal/background-work.md.
 */
public final class BackgroundThrottle {
  /** However busy the node is, the work advances. */
  static final double MIN_SHARE = 0.1;

  static final double MAX_SHARE = 8;
  private static final double BACKOFF = 0.7;
  private static final double GROWTH = 1.1;
  private static final double IDLE_GROWTH = 2;
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(4);

  /** A probe passes three queues, and may wait for one slice or one pacing interval in each. */
  private static final long TOLERATED_DELAY_NANOS = MILLISECONDS.toNanos(4);

  private static final long MAX_OVERDUE_NANOS = HealthMonitor.INTERVAL_NANOS / 20;
  private static final long MAX_SYNC_NANOS = MILLISECONDS.toNanos(30);

  private final EventLoop loop;
  private final LongAdder congestedIntervalCount;
  private final BackgroundQueue schemaJobs;
  private final BackgroundQueue snapshotScans;
  private double share = MIN_SHARE;
  private boolean probing;
  private boolean congested;

  // These three describe the time since the last update.
  private long overdueNanos;
  private boolean probed;
  @ThreadSafe private volatile boolean limiting;

  public BackgroundThrottle(EventLoop loop, Counters counters) {
    this.loop = loop;
    congestedIntervalCount = counters.getCounter("node_congested_intervals_total");
    schemaJobs =
        new BackgroundQueue(
            loop, this, counters.getCounter("node_schema_job_batches_yielded_total"));
    snapshotScans =
        new BackgroundQueue(loop, this, counters.getCounter("node_export_pages_yielded_total"));
  }

  public BackgroundQueue getSchemaJobs() {
    return schemaJobs;
  }

  public BackgroundQueue getSnapshotScans() {
    return snapshotScans;
  }

  /** Returns whether the next foreground request must call {@link #startProbe}. */
  public boolean isProbeDue() {
    return !probing;
  }

  /** Measures the delay of a task that waits for the event loop, and then in {@code queues}. */
  public void startProbe(Consumer<Runnable> queues) {
    probing = true;
    long dueTime = loop.nanoTime() + PROBE_INTERVAL_NANOS;
    loop.schedule(
        PROBE_INTERVAL_NANOS,
        () -> queues.accept(() -> loop.runExclusively(() -> finishProbe(dueTime))));
  }

  /** Counts the next probe's interval as overdue, for a queue that probes do not pass. */
  public void recordBacklog() {
    overdueNanos += PROBE_INTERVAL_NANOS;
  }

  private void finishProbe(long dueTime) {
    overdueNanos += Math.max(0, loop.nanoTime() - dueTime - TOLERATED_DELAY_NANOS);
    probing = false;
    probed = true;
  }

  /** Returns whether this node's foreground requests waited too long in the last interval. */
  public boolean isCongested() {
    return congested;
  }

  /** Must be called once per interval. {@code syncNanos} is the duration of the last log write. */
  void updateShare(long syncNanos, boolean isPeerCongested) {
    boolean hasRequests = probed || probing;
    congested = hasRequests && (overdueNanos > MAX_OVERDUE_NANOS || syncNanos > MAX_SYNC_NANOS);
    congestedIntervalCount.add(congested ? 1 : 0);
    double factor;
    if (congested || isPeerCongested) {
      factor = BACKOFF;
    } else if (!hasRequests) {
      factor = IDLE_GROWTH;
    } else {
      // An unused share decays, so that new work starts slowly.
      factor = limiting ? GROWTH : 1 / GROWTH;
    }
    share = Math.clamp(share * factor, MIN_SHARE, MAX_SHARE);
    overdueNanos = 0;
    probed = false;
    limiting = schemaJobs.hasWaitingTasks() || snapshotScans.hasWaitingTasks();
  }

  /** Returns the time that must pass for work of {@code costNanos}. */
  long computeDurationNanos(long costNanos) {
    return (long) (costNanos / share);
  }

  void recordWait() {
    limiting = true;
  }
}
