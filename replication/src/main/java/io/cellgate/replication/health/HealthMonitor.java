package io.cellgate.replication.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.runtime.ThreadSafe;
import io.cellgate.replication.log.SharedLog;
import io.cellgate.replication.peer.NodeRoutes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures a node's disk, event loop and links, and exchanges the results with its peer nodes. One
 * per node. It only steers primaries and bulk data, and no promise depends on it.
 */
public final class HealthMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);
  static final long INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  private final EventLoop loop;
  private final NodeRoutes routes;
  private final SharedLog log;
  private final BackgroundThrottle throttle;
  private final long incarnation;
  private final LongAdder slowCount;
  @ThreadSafe private final Map<String, PeerNode> peersById = new LinkedHashMap<>();
  @ThreadSafe private final Map<String, PeerSite> sitesByName = new LinkedHashMap<>();
  private final JitterEstimate jitter = new JitterEstimate();
  private final Runnable onSilence;
  private final SmoothedDelay diskDelay = new SmoothedDelay();
  private final SmoothedDelay loopDelay = new SmoothedDelay();
  private final SlowHostDetector detector;
  private long networkDelayNanos;
  private long dueTime;
  private long lastLateNanos;

  /**
   * Creates a monitor.
   *
   * @param onSilentSite runs when {@link PeerSite#isUnresponsive} has become true
   */
  public HealthMonitor(
      EventLoop loop, NodeRoutes routes, SharedLog log, Runnable onSilentSite, Counters counters) {
    LongAdder silenceCount = counters.getCounter("replication_silent_site_detections_total");
    this.onSilence =
        () -> {
          silenceCount.increment();
          onSilentSite.run();
        };
    this.loop = loop;
    this.routes = routes;
    this.log = log;
    this.throttle = new BackgroundThrottle(loop, counters);
    this.incarnation = loop.getRandom().nextLong();
    this.slowCount = counters.getCounter("replication_slow_host_detections_total");
    this.detector = new SlowHostDetector(loop.nanoTime());
  }

  public void start() {
    dueTime = loop.nanoTime() + INTERVAL_NANOS;
    loop.schedule(INTERVAL_NANOS, this::runCheck);
  }

  public synchronized PeerNode getPeer(String nodeId) {
    return peersById.computeIfAbsent(nodeId, _ -> new PeerNode(throttle, loop.nanoTime()));
  }

  /** Returns the site {@code name}, and records that it has the peer node {@code nodeId}. */
  public synchronized PeerSite getSite(String name, String nodeId) {
    PeerSite site =
        sitesByName.computeIfAbsent(name, _ -> new PeerSite(name, loop, routes, jitter, onSilence));
    site.addNode(nodeId, getPeer(nodeId));
    return site;
  }

  public BackgroundThrottle getThrottle() {
    return throttle;
  }

  public boolean isSlow() {
    return detector.isSlow();
  }

  /** Returns the delays of this node if it is slow, and otherwise an empty string. */
  public String describeSlowness() {
    return isSlow()
        ? "slow host: log syncs take %d ms, the event loop is %d ms late, and the network adds %d ms"
            .formatted(
                NANOSECONDS.toMillis(diskDelay.getNanos()),
                NANOSECONDS.toMillis(loopDelay.getNanos()),
                NANOSECONDS.toMillis(networkDelayNanos))
        : "";
  }

  public void recordReport(String nodeId, HealthReport report) {
    getPeer(nodeId).recordReport(report, incarnation, loopDelay.getNanos(), loop.nanoTime());
  }

  private void runCheck() {
    long now = loop.nanoTime();
    loopDelay.addSample(now - dueTime);
    jitter.decayPeak();
    jitter.addSample(now - dueTime);
    diskDelay.addSample(log.getWriteNanos());
    long maxSampleNanos = Math.max(loopDelay.pollMaxSampleNanos(), diskDelay.pollMaxSampleNanos());
    List<HealthReport> reports = new ArrayList<>();
    List<Long> excessNanos = new ArrayList<>();
    for (PeerNode peer : peersById.values()) {
      peer.checkSilence(now);
      long roundTripSampleNanos = peer.excessRoundTrip.pollMaxSampleNanos();
      HealthReport report = peer.findCurrentReport();
      if (report != null) {
        reports.add(report);
        if (!report.slow()) {
          // A round trip includes the lateness of both event loops.
          long loopNanos = loopDelay.getNanos() + report.loopDelayNanos();
          excessNanos.add(Math.max(0, peer.excessRoundTrip.getNanos() - loopNanos));
          maxSampleNanos = Math.max(maxSampleNanos, roundTripSampleNanos);
          jitter.addSample(peer.excessRoundTrip.getNanos());
        }
      }
    }
    networkDelayNanos = excessNanos.isEmpty() ? 0 : computeNetworkDelay(excessNanos);
    long delayNanos = diskDelay.getNanos() + loopDelay.getNanos() + networkDelayNanos;
    boolean wasSlow = isSlow();
    // One pause counts little, however long it is. Pauses in a row count in full.
    long lateNanos = Math.max(0, now - dueTime);
    long runNanos = INTERVAL_NANOS + Math.min(lateNanos, 2 * lastLateNanos);
    lastLateNanos = lateNanos;
    detector.update(delayNanos, maxSampleNanos, reports, runNanos, now);
    if (isSlow() && !wasSlow) {
      slowCount.increment();
      LOGGER.warn("This node gives up its primaries as a {}", describeSlowness());
    } else if (wasSlow && !isSlow()) {
      LOGGER.info("This node is no longer slow");
    }
    throttle.updateShare(log.getWriteNanos(), reports.stream().anyMatch(HealthReport::congested));
    boolean backlogged = log.isBacklogged();
    Map<Integer, Long> indexes = log.listCommitIndexes();
    routes.sendToAll(nodeId -> createReport(getPeer(nodeId), delayNanos, backlogged, indexes, now));
    start();
  }

  /**
   * The lower median leaves out the links that are slow because of the other end. A slow node uses
   * the mean, since packet loss affects few of its links at a time once it has no primaries.
   */
  private long computeNetworkDelay(List<Long> excessNanos) {
    if (isSlow()) {
      return excessNanos.stream().mapToLong(Long::longValue).sum() / excessNanos.size();
    }
    excessNanos.sort(null);
    return excessNanos.get((excessNanos.size() - 1) / 2);
  }

  private HealthReport createReport(
      PeerNode peer, long delayNanos, boolean backlogged, Map<Integer, Long> indexes, long now) {
    return new HealthReport(
        incarnation,
        now,
        peer.createEcho(now),
        delayNanos,
        loopDelay.getNanos(),
        peer.getBaseRoundTripNanos(),
        isSlow(),
        throttle.isCongested(),
        backlogged,
        indexes);
  }
}
