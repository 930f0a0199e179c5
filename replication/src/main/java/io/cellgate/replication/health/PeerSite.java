package io.cellgate.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.runtime.ThreadSafe;
import io.cellgate.replication.peer.NodeRoutes;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that all peer nodes of another site have gone silent. It pings them only when their other
 * messages pause, and only while that site's primaries write, so it costs a busy cluster no message
 * and an idle one no timer. See journal/early-election.md.
 */
public final class PeerSite {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerSite.class);
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final long WATCH_NANOS = SECONDS.toNanos(2);

  /** A response may be late by the larger of this and {@link #JITTER_FACTOR} times the jitter. */
  private static final long MIN_MARGIN_NANOS = MILLISECONDS.toNanos(70);

  private static final int JITTER_FACTOR = 2;

  private final String name;
  private final EventLoop loop;
  private final NodeRoutes routes;
  private final JitterEstimate jitter;
  private final Runnable onSilence;

  /** Partitions add to it only under the lock of the {@link HealthMonitor}. */
  @ThreadSafe private final Map<String, PeerNode> nodesById = new LinkedHashMap<>();

  private boolean isCheckScheduled;
  private boolean hasNewMessage;
  private boolean isUnresponsive;
  private long remainingWatchNanos;
  private long checkNanoTime;

  /** The checks since the last message. Counting them leaves out the stalls of this process. */
  private int emptyCheckCount;

  PeerSite(
      String name, EventLoop loop, NodeRoutes routes, JitterEstimate jitter, Runnable onSilence) {
    this.name = name;
    this.loop = loop;
    this.routes = routes;
    this.jitter = jitter;
    this.onSilence = onSilence;
  }

  void addNode(String nodeId, PeerNode node) {
    nodesById.put(nodeId, node);
  }

  public boolean isUnresponsive() {
    return isUnresponsive;
  }

  /** Records any message from a node of this site. */
  public void recordMessage() {
    hasNewMessage = true;
    if (emptyCheckCount > 0) {
      // A silence that has ended raises the timeout too, so a flapping link causes few elections.
      jitter.addSample(getPingAgeNanos() - getRoundTripNanos());
      emptyCheckCount = 0;
      isUnresponsive = false;
    }
  }

  /** Records that a primary of this site has sent a write. */
  public void recordWrite() {
    remainingWatchNanos = WATCH_NANOS;
    scheduleCheck();
  }

  private void scheduleCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      checkNanoTime = loop.nanoTime() + CHECK_INTERVAL_NANOS;
      // After a stall, messages that have already arrived must be handled first.
      loop.schedule(CHECK_INTERVAL_NANOS, () -> loop.executeAfterIo(this::checkSilence));
    }
  }

  private void checkSilence() {
    isCheckScheduled = false;
    jitter.addSample(loop.nanoTime() - checkNanoTime);
    emptyCheckCount = hasNewMessage ? 0 : emptyCheckCount + 1;
    hasNewMessage = false;
    remainingWatchNanos -= CHECK_INTERVAL_NANOS;
    if (emptyCheckCount == 1) {
      nodesById.keySet().forEach(nodeId -> routes.sendTo(nodeId, Ping.REQUEST));
    }
    if (emptyCheckCount > 1 && getPingAgeNanos() >= getTimeoutNanos()) {
      LOGGER.info(
          "No node of site {} has answered within {} ms",
          name,
          NANOSECONDS.toMillis(getPingAgeNanos()));
      isUnresponsive = true;
      onSilence.run();
    } else if (remainingWatchNanos > 0 || emptyCheckCount > 0) {
      scheduleCheck();
    }
  }

  private long getPingAgeNanos() {
    return (emptyCheckCount - 1) * CHECK_INTERVAL_NANOS;
  }

  private long getTimeoutNanos() {
    return getRoundTripNanos() + Math.max(MIN_MARGIN_NANOS, JITTER_FACTOR * jitter.getPeakNanos());
  }

  private long getRoundTripNanos() {
    return nodesById.values().stream()
        .mapToLong(PeerNode::getBaseRoundTripNanos)
        .min()
        .orElseThrow();
  }
}
