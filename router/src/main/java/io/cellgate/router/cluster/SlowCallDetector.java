package io.cellgate.router.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the calls that are unanswered after a few milliseconds, with one timer for all of them. */
final class SlowCallDetector {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(4);

  private final EventLoop loop;
  private List<ReplicaCall> newer = new ArrayList<>();
  private List<ReplicaCall> older = new ArrayList<>();
  private boolean scheduled;

  /** Waiting calls by the interval of their next check. An outage leaves one per shard and read. */
  private final Map<Long, List<ReplicaCall>> callsByInterval = new HashMap<>();

  SlowCallDetector(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@link ReplicaCall#checkProgress} after one to two intervals. */
  void watch(ReplicaCall call) {
    newer.add(call);
    scheduleCheck();
  }

  /**
   * Runs {@link ReplicaCall#checkProgress} after {@code delayNanos}, rounded up to share a timer.
   */
  void scheduleCheck(ReplicaCall call, long delayNanos) {
    long now = loop.nanoTime();
    long interval = Math.ceilDiv(now + delayNanos, INTERVAL_NANOS);
    callsByInterval
        .computeIfAbsent(
            interval,
            _ -> {
              loop.schedule(
                  interval * INTERVAL_NANOS - now,
                  () ->
                      requireNonNull(callsByInterval.remove(interval))
                          .forEach(ReplicaCall::checkProgress));
              return new ArrayList<>();
            })
        .add(call);
  }

  private void scheduleCheck() {
    if (!scheduled) {
      scheduled = true;
      loop.schedule(INTERVAL_NANOS, this::checkCalls);
    }
  }

  private void checkCalls() {
    scheduled = false;
    older.forEach(ReplicaCall::checkProgress);
    older.clear();
    List<ReplicaCall> empty = older;
    older = newer;
    newer = empty;
    if (older.stream().anyMatch(ReplicaCall::isPending)) {
      scheduleCheck();
    } else {
      older.clear();
    }
  }
}
