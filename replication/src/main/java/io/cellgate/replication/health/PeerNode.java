package io.cellgate.replication.health;

import static io.cellgate.replication.health.HealthMonitor.INTERVAL_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a node knows of another node, and of the link between them. */
public final class PeerNode {
  private static final long SILENCE_MARGIN_NANOS = MILLISECONDS.toNanos(700);
  private static final long MAX_BASE_ROUND_TRIP_NANOS = SECONDS.toNanos(10);

  /** The base rises by a millisecond a minute, so that it follows a lasting change of the route. */
  private static final int BASE_DRIFT_DIVISOR = 60_000;

  /** A link that fails twice within this time is flapping. */
  private static final long FLAP_WINDOW_NANOS = SECONDS.toNanos(30);

  /** A flapping link counts as failed until it has worked for this long. */
  private static final long FLAP_HOLD_NANOS = SECONDS.toNanos(15);

  /** After this, the last report of a slow peer no longer explains its silence. */
  private static final long MAX_SLOW_SILENCE_NANOS = SECONDS.toNanos(5);

  final SmoothedDelay excessRoundTrip = new SmoothedDelay();
  private final BulkPacer pacer;
  private @Nullable HealthReport report;
  private long reportTime;

  /** By shard, the highest stored index that the peer had reported before one of its restarts. */
  private final Map<Integer, Long> indexesBeforeRestart = new HashMap<>();

  private long echoedSendTime;
  private long baseRoundTripNanos = MAX_BASE_ROUND_TRIP_NANOS;
  private long lastRoundTripNanos = MAX_BASE_ROUND_TRIP_NANOS;
  private long secondLastRoundTripNanos = MAX_BASE_ROUND_TRIP_NANOS;

  /** The time since the last new echo in which this process ran. */
  private long silenceNanos;

  private boolean responsive;
  private long flapWindowEnd;
  private long flapHoldEnd;
  private boolean flapping;

  PeerNode(BackgroundThrottle throttle, long now) {
    pacer = new BulkPacer(throttle, now);
    echoedSendTime = now;
    reportTime = now;
    flapWindowEnd = now;
  }

  public BulkPacer getPacer() {
    return pacer;
  }

  /**
   * Returns whether messages pass in both directions, and have for some time. A slow peer counts as
   * reachable for longer: each node would lose it at other times, and primaries would move among
   * them.
   */
  public boolean isReachable() {
    return (responsive && !flapping) || (isSlow() && silenceNanos < MAX_SLOW_SILENCE_NANOS);
  }

  public boolean isSlow() {
    return report != null && report.slow();
  }

  public boolean hasReported() {
    return report != null;
  }

  /** Returns the time since the last report, or else since this process learned of the peer. */
  public long getReportAgeNanos(long now) {
    return now - reportTime;
  }

  /** Returns the last committed entry of {@code shard} that the peer is known to store, or 0. */
  public long getStoredIndex(int shard) {
    return report == null ? 0 : report.storedIndexes().getOrDefault(shard, 0L);
  }

  /**
   * Returns whether the peer has restarted with less of {@code shard}, and still lacks some of it.
   */
  public boolean hasLostEntries(int shard) {
    return getStoredIndex(shard) < indexesBeforeRestart.getOrDefault(shard, 0L);
  }

  /** Returns the peer's last report, or null unless it answers. */
  @Nullable HealthReport findCurrentReport() {
    return responsive ? report : null;
  }

  long getBaseRoundTripNanos() {
    return baseRoundTripNanos;
  }

  HealthReport.@Nullable Echo createEcho(long now) {
    return report == null
        ? null
        : new HealthReport.Echo(report.incarnation(), report.sendTime(), now - reportTime);
  }

  /** {@code incarnation} and {@code loopDelayNanos} are those of this node. */
  void recordReport(HealthReport received, long incarnation, long loopDelayNanos, long now) {
    if (report != null && report.incarnation() != received.incarnation()) {
      report
          .storedIndexes()
          .forEach((shard, index) -> indexesBeforeRestart.merge(shard, index, Math::max));
      // A restart says nothing about the link.
      flapping = false;
      flapWindowEnd = now;
    }
    report = received;
    pacer.setPeerBacklogged(received.backlogged());
    reportTime = now;
    HealthReport.Echo echo = received.echo();
    if (echo == null || echo.incarnation() != incarnation) {
      return;
    }
    if (echo.sendTime() <= echoedSendTime) {
      // Two reports of the peer can fall between two of this node.
      silenceNanos = echo.holdNanos() < INTERVAL_NANOS * 5 / 4 ? 0 : silenceNanos;
      return;
    }
    echoedSendTime = echo.sendTime();
    silenceNanos = 0;
    responsive = true;
    long roundTripNanos = Math.max(0, now - echo.sendTime() - echo.holdNanos());
    updateBaseRoundTrip(roundTripNanos, received.baseRoundTripNanos());
    excessRoundTrip.addSample(roundTripNanos - baseRoundTripNanos);
    pacer.recordRoundTrip(roundTripNanos, loopDelayNanos + received.loopDelayNanos(), now);
  }

  /**
   * A suspension of this machine shortens the round trips that span it, so only three in a row
   * lower the base. {@code peerBaseNanos} outlasts a restart of this node on a link that is already
   * slow.
   */
  private void updateBaseRoundTrip(long roundTripNanos, long peerBaseNanos) {
    long confirmedNanos =
        Math.max(roundTripNanos, Math.max(lastRoundTripNanos, secondLastRoundTripNanos));
    baseRoundTripNanos = Math.min(confirmedNanos, Math.min(baseRoundTripNanos, peerBaseNanos));
    secondLastRoundTripNanos = lastRoundTripNanos;
    lastRoundTripNanos = roundTripNanos;
  }

  /** Must be called once per interval, so that a pause of this process is no silence. */
  void checkSilence(long now) {
    baseRoundTripNanos += INTERVAL_NANOS / BASE_DRIFT_DIVISOR;
    silenceNanos += INTERVAL_NANOS;
    long timeoutNanos = INTERVAL_NANOS + SILENCE_MARGIN_NANOS + 2 * excessRoundTrip.getNanos();
    if (responsive && silenceNanos > timeoutNanos) {
      responsive = false;
      flapping |= now < flapWindowEnd;
      flapWindowEnd = now + FLAP_WINDOW_NANOS;
    }
    if (!responsive) {
      flapHoldEnd = now + FLAP_HOLD_NANOS;
    }
    flapping &= now < flapHoldEnd;
  }
}
