package io.cellgate.router.commit;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.EventLoop;

/** A token bucket for the requests of one event loop. A caller may take more than it holds. */
final class RequestPacer {
  private final EventLoop loop;
  private final long intervalNanos;
  private final long burstNanos;
  private long dueNanoTime;

  RequestPacer(EventLoop loop, int requestsPerSecond, int burstRequestCount) {
    this.loop = loop;
    this.intervalNanos = SECONDS.toNanos(1) / requestsPerSecond;
    this.burstNanos = burstRequestCount * intervalNanos;
    this.dueNanoTime = loop.nanoTime();
  }

  /** Returns the time until the next request may be sent. */
  long getDelayNanos() {
    return Math.max(0, dueNanoTime - loop.nanoTime() - burstNanos);
  }

  void recordRequests(int requestCount) {
    long now = loop.nanoTime();
    dueNanoTime = now + Math.max(0, dueNanoTime - now) + requestCount * intervalNanos;
  }
}
