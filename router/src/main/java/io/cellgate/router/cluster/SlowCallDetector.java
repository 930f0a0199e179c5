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
  private List<CopyCall> newer = new ArrayList<>();
  private List<CopyCall> older = new ArrayList<>();
  private boolean scheduled;

  /** Waiting calls by the interval of their next check. An outage leaves one per shard and read. */
  private final Map<Long, List<CopyCall>> callsByInterval = new HashMap<>();

  SlowCallDetector(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@link CopyCall#checkProgress} after one to two intervals. */
  void watch(CopyCall call) {
    newer.add(call);
    scheduleCheck();
  }

  /** Runs {@link CopyCall#checkProgress} after {@code delayNanos}, rounded up to share a timer. */
  void scheduleCheck(CopyCall call, long delayNanos) {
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
                          .forEach(CopyCall::checkProgress));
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
    older.forEach(CopyCall::checkProgress);
    older.clear();
    List<CopyCall> empty = older;
    older = newer;
    newer = empty;
    if (older.stream().anyMatch(CopyCall::isPending)) {
      scheduleCheck();
    } else {
      older.clear();
    }
  }
}
