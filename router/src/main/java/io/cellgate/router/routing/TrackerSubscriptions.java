package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.topology.RouterSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.transport.Network;
import io.cellgate.transport.protocol.ReplicaReport;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A router's subscriptions to the trackers of one site. While those relay no report of a running
 * node, it subscribes to the site's nodes too, so that no router depends on another.
 */
final class TrackerSubscriptions {
  /** A tracker that reaches any node publishes at least every 300 ms. */
  private static final long TRACKER_TIMEOUT_NANOS = SECONDS.toNanos(1);

  private final String site;
  private final RouterSpec router;
  private final EventLoop loop;
  private final PositionClock clock;
  private final SiteTracker.ReportListener listener;
  private final Subscriptions trackers;
  private final Subscriptions nodes;

  /** Empty if this router is a tracker of the site, whose {@link SiteTracker} has the nodes. */
  private List<String> nodeIds = List.of();

  private boolean isSubscribedToNodes;
  private long lastRelayNanoTime;
  private long lastReportNanoTime;

  /**
   * @param onClosedPosition receives the closed position of each tracker's message
   */
  TrackerSubscriptions(
      String site,
      RouterSpec router,
      int shardCount,
      EventLoop loop,
      Network network,
      PositionClock clock,
      SiteTracker.ReportListener listener,
      LongConsumer onClosedPosition) {
    this.site = site;
    this.router = router;
    this.loop = loop;
    this.clock = clock;
    this.listener = listener;
    this.lastRelayNanoTime = loop.nanoTime();
    this.lastReportNanoTime = lastRelayNanoTime;
    this.trackers =
        new Subscriptions(id ->
            new Subscription(
                id,
                loop,
                network,
                batch ->
                    onClosedPosition.accept(
                        SiteTracker.readBatch(batch, shardCount, clock, this::recordRelayedReport)),
                () -> {}));
    this.nodes =
        new Subscriptions(id ->
            new Subscription(
                id,
                loop,
                network,
                batch -> SiteTracker.readBatch(batch, shardCount, clock, this::recordReport),
                () -> {}));
  }

  void setTopology(Topology topology) {
    List<RouterSpec> siteTrackers = topology.getTrackers(site);
    trackers.setPeers(
        siteTrackers.stream().map(RouterSpec::id).filter(id -> !id.equals(router.id())).toList());
    nodeIds = siteTrackers.contains(router) ? List.of() : topology.getNodeIds(site);
    updateNodeSubscriptions();
  }

  /** Subscribes to the nodes after the timeout, and unsubscribes once a tracker relays again. */
  void checkTrackers() {
    boolean areTrackersSilent = loop.nanoTime() - lastRelayNanoTime >= TRACKER_TIMEOUT_NANOS;
    if (areTrackersSilent != isSubscribedToNodes) {
      isSubscribedToNodes = areTrackersSilent;
      updateNodeSubscriptions();
    }
  }

  /** See {@link SiteTracker#broadcastClock}. */
  void broadcastClock() {
    nodes.sendToAll(writer -> writer.writeLong(clock.getPosition()));
  }

  boolean isRemote() {
    return !site.equals(router.site());
  }

  /** Returns when a report of a running node last arrived, relayed or not. */
  long getLastReportNanoTime() {
    return lastReportNanoTime;
  }

  private void updateNodeSubscriptions() {
    nodes.setPeers(isSubscribedToNodes ? nodeIds : List.of());
  }

  private void recordRelayedReport(int shard, long replicaNumber, ReplicaReport report) {
    if (report.equals(ReplicaReport.DOWN)) {
      listener.onReport(shard, replicaNumber, report);
    } else {
      recordReport(shard, replicaNumber, report);
      lastRelayNanoTime = lastReportNanoTime;
    }
  }

  private void recordReport(int shard, long replicaNumber, ReplicaReport report) {
    lastReportNanoTime = loop.nanoTime();
    listener.onReport(shard, replicaNumber, report);
  }
}
