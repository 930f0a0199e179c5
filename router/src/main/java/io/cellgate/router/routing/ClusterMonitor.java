package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.RouterSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.router.routing.ShardRoute.Rank;
import io.cellgate.transport.Network;
import io.cellgate.transport.protocol.ReplicaReport;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A router's knowledge of the cluster: each shard's route, and the site cut. It runs on one event
 * loop, and any thread can read its results. Errors here cause refusals, never wrong answers.
 */
public final class ClusterMonitor {
  /** Long enough for a failover, and short enough for other shards to stay within 5 s. */
  private static final long MAX_HOLD_BACK_NANOS = MILLISECONDS.toNanos(3500);

  private static final long UPDATE_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** Trackers publish only new reports, so a starting router learns of the replicas one by one. */
  private static final long FIRST_REPORTS_NANOS = MILLISECONDS.toNanos(1000);

  private static final long MIN_PAUSE_NANOS = MILLISECONDS.toNanos(1000);

  private static final int UPDATES_PER_BROADCAST = 25;

  /** Runs on the monitor's loop when a silent primary has a successor. */
  @FunctionalInterface
  public interface FailoverListener {
    void onPrimaryReplaced(int shard, int replicaIndex);
  }

  private final RouterSpec spec;
  private final HostDirectory hosts;
  private final EventLoop loop;
  private final PositionClock clock;
  private final Counters counters;
  private final List<ShardHealth> shards;

  private final SiteTracker tracker;
  private final List<TrackerSubscriptions> siteSubscriptions;
  private final List<FailoverListener> failoverListeners = new CopyOnWriteArrayList<>();
  private final List<Runnable> dataLossListeners = new CopyOnWriteArrayList<>();
  private final Queue<Runnable> updateTasks = new ConcurrentLinkedQueue<>();
  private final NodeLatencies nodeLatencies = new NodeLatencies();
  private final RecoveryDetector recoveryDetector;
  private final AvailabilityDetector availability;
  private final CutDelayLog delayLog = new CutDelayLog();
  private final RecentWrites recentWrites;
  private final HoldPolicy holdPolicy;
  private final ReadMetrics readMetrics;
  private long updateCount;
  private long lastUpdateNanoTime;
  private long firstReportNanoTime;
  private volatile boolean reachesNodes = true;
  private volatile Topology topology;
  private volatile List<ShardRoute> routes;
  private volatile long siteCut;
  private volatile long lowestClosedPosition;
  private volatile long failoverLimit = Long.MAX_VALUE;

  /**
   * Off by default. When on, a read waits until every shard has closed a write before it raises its
   * cut there, so no read stalls behind a shard that has just failed. Without a fault, reads of
   * just-written keys then wait for the slowest shard. Turn it on if latency in a failover matters
   * more than latency otherwise. See journal/read-your-writes.md.
   */
  private volatile boolean isRaisingWhenClosed = Boolean.getBoolean("cellgate.raiseWhenClosed");

  private volatile boolean hasAllReports;
  private volatile boolean isRecovering;
  private volatile long resolveDelayNanos;

  /** {@code hostByProcessId} names the machine of a process. Any thread may call it. */
  public ClusterMonitor(
      Topology topology,
      RouterSpec spec,
      UnaryOperator<String> hostByProcessId,
      EventLoop loop,
      Network network,
      PositionClock clock,
      Counters counters) {
    this.topology = topology;
    this.spec = spec;
    this.hosts =
        new HostDirectory(
            spec.id(), id -> hostByProcessId.apply(topology.getProcessId(id)), loop.nanoTime());
    this.loop = loop;
    this.clock = clock;
    this.counters = counters;
    this.shards =
        IntStream.range(0, topology.getShardCount())
            .mapToObj(shard -> new ShardHealth(topology, shard, spec.site(), loop.nanoTime()))
            .toList();

    this.routes = computeRoutes();
    this.readMetrics = new ReadMetrics(shards.size());
    this.recentWrites = new RecentWrites(shards.size());
    this.holdPolicy = new HoldPolicy(loop.nanoTime());
    this.availability = new AvailabilityDetector(loop.nanoTime());
    this.recoveryDetector = new RecoveryDetector(topology, spec.site(), loop.nanoTime());
    this.tracker =
        new SiteTracker(
            topology,
            spec,
            loop,
            network,
            clock,
            createReportListener(false),
            this::raiseClosedPosition);
    this.siteSubscriptions =
        topology.getSites().stream()
            .map(site ->
                new TrackerSubscriptions(
                    site,
                    spec,
                    shards.size(),
                    loop,
                    network,
                    clock,
                    createReportListener(true),
                    this::raiseClosedPosition))
            .toList();
    updateSubscriptions();
    loop.schedule(UPDATE_INTERVAL_NANOS, this::updateRoutes);
  }

  /**
   * Follows added and removed replicas and routers, from the next update. Runs on the monitor's
   * loop.
   */
  public void setTopology(Topology newTopology) {
    topology = newTopology;
    shards.forEach(shard -> shard.setTopology(newTopology, loop.nanoTime()));
    recoveryDetector.setTopology(newTopology);
    updateSubscriptions();
  }

  private void updateSubscriptions() {
    tracker.setTopology(topology);
    siteSubscriptions.forEach(subscriptions -> subscriptions.setTopology(topology));
  }

  public RouterStatus getStatus() {
    long cut = siteCut;
    List<RouterStatus.Shard> statuses =
        IntStream.range(0, shards.size()).mapToObj(this::getShardStatus).toList();
    List<String> avoidedReplicaIds = routes.stream().flatMap(this::streamAvoidedLocalIds).toList();
    return new RouterStatus(
        cut,
        clock.getPosition() - cut,
        statuses,
        avoidedReplicaIds,
        nodeLatencies.getStatuses(loop.nanoTime()),
        readMetrics.getStaleness());
  }

  /** Injects a fault: RESOLVE follows a decision only after {@code delayNanos}. 0 removes it. */
  public void setResolveDelay(long delayNanos) {
    resolveDelayNanos = delayNanos;
  }

  public void addFailoverListener(FailoverListener listener) {
    failoverListeners.add(listener);
  }

  /** Runs {@code listener} on the monitor's loop whenever a shard's recovery epoch rises. */
  public void addDataLossListener(Runnable listener) {
    dataLossListeners.add(listener);
  }

  /** Runs {@code task} once on the monitor's loop, when it has next updated its positions. */
  public void runAfterNextUpdate(Runnable task) {
    updateTasks.add(task);
  }

  public ReadMetrics getReadMetrics() {
    return readMetrics;
  }

  public NodeLatencies getNodeLatencies() {
    return nodeLatencies;
  }

  public long getResolveDelayNanos() {
    return resolveDelayNanos;
  }

  /** Returns the highest cut that this site reads without waiting. It never decreases. */
  public long getSiteCut() {
    return siteCut;
  }

  public HoldPolicy getHoldPolicy() {
    return holdPolicy;
  }

  public RecentWrites getRecentWrites() {
    return recentWrites;
  }

  /**
   * Returns the highest cut that no shard without a primary would stall, or {@link Long#MAX_VALUE}.
   * A shard that the site cut has left behind does not count.
   */
  public long getFailoverLimit() {
    return failoverLimit;
  }

  /** Returns whether the replicas of {@code shard} report, but have stopped advancing. */
  public boolean isStalled(int shard) {
    return shards.get(shard).isStalled();
  }

  /** Returns a position that this site has closed on every shard, except those far behind. */
  public long getLowestClosedPosition() {
    return lowestClosedPosition;
  }

  public boolean isRaisingWhenClosed() {
    return isRaisingWhenClosed;
  }

  public void setRaisingWhenClosed(boolean isEnabled) {
    isRaisingWhenClosed = isEnabled;
  }

  /** Returns whether reports have arrived for so long that every running replica has sent one. */
  public boolean hasAllReports() {
    return hasAllReports;
  }

  /** Returns why this router cannot serve clients, or an empty string. */
  public String getAvailabilityProblem() {
    return recentWrites.hasStartCut() ? availability.getProblem() : AvailabilityDetector.STARTING;
  }

  public boolean isRecovering() {
    return isRecovering;
  }

  /** See {@link io.cellgate.core.shard.Cluster#isCutOff}. */
  public boolean isCutOff() {
    return availability.isCutOff() || !reachesNodes;
  }

  /** Records whether the router's own connections reach any node, which routes cannot show. */
  public void setReachesNodes(boolean reachesNodes) {
    this.reachesNodes = reachesNodes;
  }

  public ShardRoute getRoute(int shard) {
    return routes.get(shard);
  }

  public Topology getTopology() {
    return topology;
  }

  public HostDirectory getHosts() {
    return hosts;
  }

  public String getSite() {
    return spec.site();
  }

  public PositionClock getClock() {
    return clock;
  }

  public Counters getCounters() {
    return counters;
  }

  private RouterStatus.Shard getShardStatus(int shard) {
    long closedPosition = shards.get(shard).getClosedPosition();
    return new RouterStatus.Shard(
        getRoute(shard).primaryIndex() >= 0 && getRoute(shard).isReadable(),
        closedPosition == 0 ? -1 : Math.max(0, clock.getPosition() - closedPosition),
        readMetrics.getRefusalCounts(shard));
  }

  private Stream<String> streamAvoidedLocalIds(ShardRoute route) {
    return IntStream.range(0, route.specs().size())
        .filter(index -> !route.getReplica(index).rankIfBehind().isBetterThan(Rank.LAGGING))
        .mapToObj(route.specs()::get)
        .filter(replica -> replica.site().equals(spec.site()))
        .map(ReplicaSpec::id);
  }

  private SiteTracker.ReportListener createReportListener(boolean isRelayed) {
    return (shard, replicaNumber, report) ->
        shards.get(shard).record(replicaNumber, report, isRelayed, loop.nanoTime());
  }

  private void updateRoutes() {
    loop.schedule(UPDATE_INTERVAL_NANOS, this::updateRoutes);
    updateHasAllReports();
    siteSubscriptions.forEach(TrackerSubscriptions::checkTrackers);
    List<ShardRoute> previousRoutes = routes;
    routes = computeRoutes();
    hosts.updateRequiredHostCount(routes, spec.site(), loop.nanoTime());
    hosts.extendConfirmation(routes, loop.nanoTime());
    siteCut = computeSiteCut();
    holdPolicy.updateDecision(lastUpdateNanoTime);
    updateWriteLimits();
    isRecovering = recoveryDetector.checkRecovery(routes, loop.nanoTime());
    availability.update(
        (int) routes.stream().filter(ShardRoute::isReadable).count(),
        routes.size(),
        hasAllReports,
        computeIsolationNanos(),
        lastUpdateNanoTime);
    runUpdateTasks();
    reportFailovers();
    reportDataLoss(previousRoutes);
    tracker.publish();
    if (updateCount++ % UPDATES_PER_BROADCAST == 0) {
      tracker.broadcastClock();
      siteSubscriptions.forEach(TrackerSubscriptions::broadcastClock);
    }
  }

  /** Returns for how long no node of another site has reported. */
  private long computeIsolationNanos() {
    long nanos = lastUpdateNanoTime - firstReportNanoTime;
    for (TrackerSubscriptions subscriptions : siteSubscriptions) {
      if (subscriptions.isRemote()) {
        nanos = Math.min(nanos, lastUpdateNanoTime - subscriptions.getLastReportNanoTime());
      }
    }

    return nanos;
  }

  /**
   * After a pause of this process every replica looks unresponsive, so it starts again as a new
   * router.
   */
  private void updateHasAllReports() {
    long now = loop.nanoTime();
    if (siteCut == 0 || now - lastUpdateNanoTime > MIN_PAUSE_NANOS) {
      firstReportNanoTime = now;
    }
    lastUpdateNanoTime = now;
    hasAllReports = now - firstReportNanoTime >= FIRST_REPORTS_NANOS;
  }

  private void raiseClosedPosition(long position) {
    if (position > lowestClosedPosition) {
      lowestClosedPosition = position;
      runUpdateTasks();
    }
  }

  private void runUpdateTasks() {
    for (int count = updateTasks.size(); count > 0; count--) {
      updateTasks.remove().run();
    }
  }

  private long getLeadingPosition() {
    return shards.stream().mapToLong(ShardHealth::getClosedPosition).max().orElseThrow();
  }

  private void updateWriteLimits() {
    long lowestAwaited = getLeadingPosition() - ReplicaReport.MAX_HOLD_NANOS;
    long lowestClosed = Long.MAX_VALUE;
    long limit = Long.MAX_VALUE;
    for (int shard = 0; shard < shards.size(); shard++) {
      ShardHealth health = shards.get(shard);
      health.checkStall();
      if (health.getClosedPosition() >= siteCut) {
        if (health.getClosedPosition() >= lowestAwaited) {
          lowestClosed = Math.min(lowestClosed, health.getClosedPosition());
        }
        limit =
            health.isInFailover(lastUpdateNanoTime)
                ? Math.min(limit, health.getClosedPosition())
                : limit;
      }
    }
    failoverLimit = limit;
    raiseClosedPosition(lowestClosed);
  }

  private void reportFailovers() {
    long now = loop.nanoTime();
    for (int shard = 0; shard < shards.size(); shard++) {
      int replicaIndex = shards.get(shard).pollReplacedPrimary(getRoute(shard), now);
      if (replicaIndex >= 0) {
        for (FailoverListener listener : failoverListeners) {
          listener.onPrimaryReplaced(shard, replicaIndex);
        }
      }
    }
  }

  private void reportDataLoss(List<ShardRoute> previousRoutes) {
    if (IntStream.range(0, shards.size())
        .anyMatch(
            shard -> getRoute(shard).recoveryEpoch() > previousRoutes.get(shard).recoveryEpoch())) {
      dataLossListeners.forEach(Runnable::run);
    }
  }

  private List<ShardRoute> computeRoutes() {
    long now = loop.nanoTime();
    return shards.stream().map(shard -> shard.computeRoute(now)).toList();
  }

  private long computeSiteCut() {
    // Measured from the leading shard, not the clock: a site that is cut off keeps its last cut.
    long leadingPosition = getLeadingPosition();
    long lowestAllowed = leadingPosition - MAX_HOLD_BACK_NANOS;
    long cut = leadingPosition;
    int slowestShard = 0;
    int lowestShard = 0;
    for (int shard = 0; shard < shards.size(); shard++) {
      ShardHealth health = shards.get(shard);
      long position =
          health.getResolvedPosition() >= lowestAllowed
              ? health.getResolvedPosition()
              : health.getClosedPosition();
      if (position > 0 && position < lowestAllowed) {
        delayLog.recordExclusion(shard, leadingPosition - position);
      }
      if (position >= lowestAllowed && position < cut) {
        cut = position;
        slowestShard = shard;
      }
      if (health.getClosedPosition() < shards.get(lowestShard).getClosedPosition()) {
        lowestShard = shard;
      }
    }
    delayLog.recordDelay(
        slowestShard, leadingPosition - cut, shards.get(slowestShard).getClosedPosition() - cut);
    long lowestPosition = shards.get(lowestShard).getClosedPosition();
    if (lowestPosition > 0) {
      delayLog.recordLag(lowestShard, leadingPosition - lowestPosition);
    }
    return Math.max(siteCut, cut);
  }
}
