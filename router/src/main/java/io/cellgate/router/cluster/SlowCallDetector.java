package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** Finds the calls that are unanswered after a few milliseconds, with one timer for all of them. */
final class SlowCallDetector {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(4);

  private final EventLoop loop;
  private List<CopyCall> newer = new ArrayList<>();
  private List<CopyCall> older = new ArrayList<>();
  private boolean scheduled;

  SlowCallDetector(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@link CopyCall#checkProgress} after one to two intervals. */
  void watch(CopyCall call) {
    newer.add(call);
    schedule();
  }

  private void schedule() {
    if (!scheduled) {
      scheduled = true;
      loop.schedule(INTERVAL_NANOS, this::sweep);
    }
  }

  private void sweep() {
    scheduled = false;
    older.forEach(CopyCall::checkProgress);
    older.clear();
    List<CopyCall> empty = older;
    older = newer;
    newer = empty;
    if (older.stream().anyMatch(CopyCall::isPending)) {
      schedule();
    } else {
      older.clear();
    }
  }
}
