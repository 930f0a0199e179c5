package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How fast one node answers one event loop's reads, and the share of them that it gets. The share
 * falls while another replica is much faster, and rises slowly, so that a cold or slow node takes
 * only what it can serve. See journal/latency-routing.md.
 */
public final class NodeLatency {
  /** No node is slow below this, and differences this small move no reads. */
  private static final long MARGIN_NANOS = MILLISECONDS.toNanos(10);

  private static final long SHARE_INTERVAL_NANOS = MILLISECONDS.toNanos(200);
  private static final double MIN_SHARE = 1.0 / 64;
  private static final double SHARE_GROWTH = 1.25;

  /** Whatever its share, a node that is not slow takes one read per interval. */
  private static final long MIN_RATE_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final long REFUSAL_NANOS = SECONDS.toNanos(1);
  private static final long REPORTED_REFUSAL_NANOS = SECONDS.toNanos(10);
  private static final long IDLE_NANOS = SECONDS.toNanos(1);

  private final TailLatency tail;
  private int pendingCount;
  private long lastSendNanoTime;

  /** The last reply, or the send that ended a time with nothing pending. */
  private long lastProgressNanoTime;

  private volatile long lastRefusalNanoTime;
  private volatile String lastRefusal = "";
  private long lastMinRateNanoTime;
  private boolean isSlowInInterval;
  private long penaltyNanos;
  private long shareChangeNanoTime;
  private double credit;
  private volatile double share = 1;

  NodeLatency(long nanoTime) {
    tail = new TailLatency(nanoTime);
    lastSendNanoTime = nanoTime - IDLE_NANOS;
    lastProgressNanoTime = lastSendNanoTime;
    lastRefusalNanoTime = nanoTime - REFUSAL_NANOS;
    lastMinRateNanoTime = lastSendNanoTime;
    shareChangeNanoTime = nanoTime;
  }

  /** Records the sending of a read that needs no wait for its cut. */
  public void recordSend(long now) {
    lastSendNanoTime = now;
    if (pendingCount++ == 0) {
      lastProgressNanoTime = now;
    }
  }

  /**
   * Records the end of such a read.
   *
   * @param isKeyLookup whether it returned the rows of a few keys; other latencies vary too much
   */
  public void recordReply(long sendNanoTime, boolean isKeyLookup, long now) {
    pendingCount--;
    lastProgressNanoTime = now;
    if (isKeyLookup) {
      tail.addSample(now - sendNanoTime, now);
    }
  }

  /** Records that the node refused any read as overloaded. */
  public void recordRefusal(String message, long now) {
    lastRefusal = message;
    lastRefusalNanoTime = now;
    tail.addSample(REFUSAL_NANOS, now);
  }

  /**
   * Records that a replica of the node cannot serve. If none has lately, the node is restarting.
   */
  public void recordUnusable(long now) {
    if (now - lastProgressNanoTime >= IDLE_NANOS) {
      share = MIN_SHARE;
      penaltyNanos = REFUSAL_NANOS;
      shareChangeNanoTime = now;
    }
  }

  public boolean hasRefusedRecently(long now) {
    return now - lastRefusalNanoTime < REFUSAL_NANOS;
  }

  /** Returns whether the node takes every read without a comparison. */
  public boolean isHealthy(long now) {
    return share == 1 && estimateNanos(now) <= MARGIN_NANOS;
  }

  /**
   * Returns the latency to expect if more reads went to this node. Until its share has recovered,
   * that is the latency which lowered it.
   *
   * @param defaultNanos stands in if there is no recent measurement
   */
  public long predictNanos(long defaultNanos, long now) {
    long predictedNanos = Math.max(estimateNanos(now), share < 1 ? penaltyNanos : 0);
    return tail.getNanos(now) > 0 ? predictedNanos : Math.max(predictedNanos, defaultNanos);
  }

  /** Returns whether this node takes a read that another would answer in {@code otherNanos}. */
  public boolean tryAdmit(long otherNanos, long now) {
    updateShare(otherNanos, now);
    if (isMuchSlower(getStallNanos(now), otherNanos)) {
      return false;
    }
    if (share == 1 || !isMuchSlower(penaltyNanos, otherNanos)) {
      return true;
    }
    boolean isSlow = isMuchSlower(tail.getNanos(now), otherNanos);
    credit += isSlow && share == MIN_SHARE ? 0 : share;
    if (credit >= 1) {
      credit--;
      return true;
    }
    if (isSlow || now - lastMinRateNanoTime < MIN_RATE_INTERVAL_NANOS) {
      return false;
    }
    lastMinRateNanoTime = now;
    return true;
  }

  public static boolean isMuchSlower(long latencyNanos, long otherNanos) {
    return latencyNanos - MARGIN_NANOS > otherNanos * 1.5;
  }

  private void updateShare(long otherNanos, long now) {
    long tailNanos = tail.getNanos(now);
    if (isMuchSlower(tailNanos, otherNanos)) {
      penaltyNanos = share == 1 ? tailNanos : Math.max(penaltyNanos, tailNanos);
      isSlowInInterval = true;
    }
    if (now - shareChangeNanoTime >= SHARE_INTERVAL_NANOS) {
      shareChangeNanoTime = now;
      share = Math.clamp(share * (isSlowInInterval ? 0.5 : SHARE_GROWTH), MIN_SHARE, 1);
      isSlowInInterval = false;
    }
  }

  private long estimateNanos(long now) {
    return Math.max(tail.getNanos(now), getStallNanos(now));
  }

  /** Returns for how long the queue has not moved. One or two pending reads may be long scans. */
  private long getStallNanos(long now) {
    return pendingCount > 2 ? now - lastProgressNanoTime : 0;
  }

  /** Returns whether the node gets so few reads that only a duplicate keeps its latency known. */
  public boolean isProbeDue(long now) {
    return pendingCount <= 2 && now - lastSendNanoTime >= PROBE_INTERVAL_NANOS;
  }

  /** Any thread may call it. The latency is 0 if there is no recent value. */
  RouterStatus.Node getStatus(long now) {
    boolean hasRefused = now - lastRefusalNanoTime < REPORTED_REFUSAL_NANOS;
    return new RouterStatus.Node(tail.getNanos(now), share, hasRefused ? lastRefusal : "");
  }
}
