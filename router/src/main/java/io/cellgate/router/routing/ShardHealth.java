package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.router.routing.ShardRoute.Rank;
import io.cellgate.transport.Connection;
import io.cellgate.transport.protocol.ReplicaReport;
import java.util.ArrayList;
import java.util.List;

/** Turns the reports of one shard's replicas into its route and its limit on the site cut. */
final class ShardHealth {
  /** Nodes report at least every 200 ms, and to each tracker at least every 300 ms. */
  private static final long UNRESPONSIVE_AFTER_NANOS = MILLISECONDS.toNanos(400);

  private static final long LAG_THRESHOLD_NANOS = MILLISECONDS.toNanos(150);

  /** After a failover every follower is briefly far behind, which must not send reads elsewhere. */
  private static final long LAG_GRACE_NANOS = MILLISECONDS.toNanos(200);

  /**
   * A site's only replica hands the primary role on within this time, so it keeps the site's reads.
   */
  private static final long ONLY_REPLICA_PRIMARY_GRACE_NANOS = SECONDS.toNanos(5);

  /**
   * Two idle intervals. A primary that only looks silent, as its tracker is down, advances more.
   */
  private static final long FAILOVER_STALL_NANOS = MILLISECONDS.toNanos(200);

  /** A stall that lasts longer is no ordinary election. */
  private static final long MAX_FAILOVER_STALL_NANOS = MILLISECONDS.toNanos(1500);

  /** The longest interval between the reports of a node that makes no progress. */
  private static final long LIVE_PRIMARY_REPORT_AGE_NANOS = MILLISECONDS.toNanos(200);

  private static final class ReplicaState {
    final long number;
    final boolean local;
    ReplicaReport report = ReplicaReport.DOWN;
    boolean reportedDown;
    boolean isReportedPrimary;

    /** Whether this router's own connection to the replica is the one that failed. */
    boolean isDownForThisRouter;

    /** The time of its last report, or of the first DOWN after that. */
    long lastContactNanoTime;

    long reportNanoTime;
    long lastCurrentNanoTime;
    long primaryGraceEndNanoTime;

    ReplicaState(long number, boolean local, long nanoTime) {
      this.number = number;
      this.local = local;
      this.reportNanoTime = nanoTime;
      this.lastCurrentNanoTime = nanoTime;
      this.primaryGraceEndNanoTime = nanoTime;
    }
  }

  private final int shard;
  private final String site;
  private List<ReplicaSpec> specs = List.of();
  private List<ReplicaState> replicas = List.of();
  private boolean hasOneLocalReplica;
  private long closedPosition;
  private long resolvedPosition;
  private long recoveryEpoch;
  private long receivedPosition;
  private long lastAdvanceNanoTime;
  private long lastReportNanoTime;
  private volatile boolean isStalled;

  ShardHealth(Topology topology, int shard, String site, long nanoTime) {
    this.shard = shard;
    this.site = site;
    lastAdvanceNanoTime = nanoTime;
    lastReportNanoTime = nanoTime;
    setTopology(topology, nanoTime);
  }

  /** Adopts the shard's replicas in {@code topology}, and keeps the reports of those that stay. */
  void setTopology(Topology topology, long nanoTime) {
    if (specs.equals(topology.getReplicas(shard))) {
      return;
    }
    specs = topology.getReplicas(shard);
    List<ReplicaState> states = new ArrayList<>();
    for (ReplicaSpec spec : specs) {
      long number = topology.getReplicaNumber(spec);
      int index = findIndex(number);
      states.add(
          index >= 0
              ? replicas.get(index)
              : new ReplicaState(number, spec.site().equals(site), nanoTime));
    }
    replicas = states;
    hasOneLocalReplica = getVoters().stream().filter(replica -> replica.local).count() == 1;
  }

  private List<ReplicaState> getVoters() {
    return replicas.subList(0, Math.min(replicas.size(), ShardRoute.VOTER_COUNT));
  }

  private int findIndex(long replicaNumber) {
    for (int index = 0; index < replicas.size(); index++) {
      if (replicas.get(index).number == replicaNumber) {
        return index;
      }
    }
    return -1;
  }

  /**
   * Ignores the report of a replica that is not in the topology.
   *
   * @param isRelayed false for a report of this router's own tracker
   */
  void record(long replicaNumber, ReplicaReport report, boolean isRelayed, long nanoTime) {
    int replicaIndex = findIndex(replicaNumber);
    if (replicaIndex < 0) {
      return;
    }
    ReplicaState replica = replicas.get(replicaIndex);
    recoveryEpoch = Math.max(recoveryEpoch, report.recoveryEpoch());
    // With two trackers, the slower one repeats older reports, or has lost its own connection.
    if (report.closedPosition() < replica.report.closedPosition()
        && nanoTime - replica.reportNanoTime < LAG_GRACE_NANOS) {
      return;
    }
    if (!replica.reportedDown) {
      replica.lastContactNanoTime = nanoTime;
      replica.isDownForThisRouter = false;
    }
    replica.report = report;
    replica.reportedDown = report.equals(ReplicaReport.DOWN);
    replica.isDownForThisRouter |= replica.reportedDown && !isRelayed;
    replica.isReportedPrimary = report.primaryNumber() == replicaNumber;
    replica.reportNanoTime = nanoTime;
    if (!replica.reportedDown) {
      lastReportNanoTime = nanoTime;
    }
    if (report.receivedPosition() > receivedPosition) {
      receivedPosition = report.receivedPosition();
      lastAdvanceNanoTime = nanoTime;
    }
  }

  /** Returns the highest closed position among the replicas that would serve this site's reads. */
  long getClosedPosition() {
    return closedPosition;
  }

  /** Returns the highest cut that those replicas serve without any wait. */
  long getResolvedPosition() {
    return resolvedPosition;
  }

  /**
   * Returns whether replicas report, but none receives anything from a primary. Any thread may call
   * it.
   */
  boolean isStalled() {
    return isStalled;
  }

  /**
   * Returns whether the shard seems to have lost its primary recently. Unlike {@link #isStalled},
   * this waits for no further report, since a wrong guess only delays acknowledgements. A shard
   * whose primary still reports is only slow, and can stall again after every entry.
   */
  boolean isInFailover(long now) {
    long stallNanos = now - lastAdvanceNanoTime;
    return stallNanos >= FAILOVER_STALL_NANOS
        && stallNanos < MAX_FAILOVER_STALL_NANOS
        && replicas.stream()
            .noneMatch(replica ->
                replica.isReportedPrimary
                    && now - replica.reportNanoTime < LIVE_PRIMARY_REPORT_AGE_NANOS);
  }

  /** Updates {@link #isStalled}. */
  void checkStall() {
    // Up to the last report: a router that hears nothing, as after a pause, knows of no stall.
    isStalled = lastReportNanoTime - lastAdvanceNanoTime >= FAILOVER_STALL_NANOS;
  }

  ShardRoute computeRoute(long now) {
    long term = -1;
    int primaryIndex = -1;
    long highestClosed = 0;
    for (ReplicaState replica : replicas) {
      ReplicaReport report = replica.report;
      if (now - replica.reportNanoTime < UNRESPONSIVE_AFTER_NANOS) {
        highestClosed = Math.max(highestClosed, report.closedPosition());
        // A candidate that is cut off has the highest term, and deposes nobody.
        if (report.primaryNumber() >= 0 && report.term() > term && !isSuperseded(report)) {
          term = report.term();
          primaryIndex = findIndex(report.primaryNumber());
        }
      }
    }
    List<ShardRoute.Replica> ranked = new ArrayList<>(replicas.size());
    for (int index = 0; index < replicas.size(); index++) {
      ReplicaState replica = replicas.get(index);
      if (highestClosed - replica.report.closedPosition() <= LAG_THRESHOLD_NANOS) {
        replica.lastCurrentNanoTime = now;
      }
      if (hasOneLocalReplica
          && replica.local
          && index != primaryIndex
          && replica.report.readable()) {
        replica.primaryGraceEndNanoTime = now + ONLY_REPLICA_PRIMARY_GRACE_NANOS;
      }
      ranked.add(
          rankReplica(
              replica, index == primaryIndex && now - replica.primaryGraceEndNanoTime >= 0, now));
    }
    if (!updatePositions(ranked, Rank.LOCAL_REPLICA_AFTER_WAIT)) {
      updatePositions(ranked, Rank.REMOTE_PRIMARY);
    }
    return new ShardRoute(
        primaryIndex >= 0 && isDown(replicas.get(primaryIndex), now) ? -1 : primaryIndex,
        ranked,
        specs,
        recoveryEpoch);
  }

  /**
   * Returns the index of a replica that went silent as the primary and has a successor in {@code
   * route}, or -1. Each such replica is returned once.
   */
  int pollReplacedPrimary(ShardRoute route, long now) {
    for (int index = 0; index < replicas.size() && route.primaryIndex() >= 0; index++) {
      ReplicaState replica = replicas.get(index);
      if (replica.isReportedPrimary
          && now - replica.reportNanoTime >= UNRESPONSIVE_AFTER_NANOS
          && replica.report.term() < replicas.get(route.primaryIndex()).report.term()) {
        replica.isReportedPrimary = false;
        return index;
      }
    }
    return -1;
  }

  /** Returns whether the followers still received from {@code primary} after its reports ended. */
  private boolean hasOutlivedItsReports(ReplicaState primary) {
    return lastAdvanceNanoTime - primary.lastContactNanoTime > FAILOVER_STALL_NANOS;
  }

  private boolean isDown(ReplicaState replica, long now) {
    // If the followers still receive from it, only the link of another router has failed.
    if (!replica.isDownForThisRouter && !isStalled && hasOutlivedItsReports(replica)) {
      return false;
    }
    // The tracker repeats DOWN at each reconnection, so an old one only means that it is gone too.
    return replica.reportedDown && now - replica.reportNanoTime < UNRESPONSIVE_AFTER_NANOS;
  }

  /** Replicas that have missed a forced recovery can be a quorum, whose writes are discarded. */
  private boolean isSuperseded(ReplicaReport report) {
    return report.recoveryEpoch() < recoveryEpoch;
  }

  private ShardRoute.Replica rankReplica(ReplicaState replica, boolean primary, long now) {
    long unresponsiveNanos = now - replica.reportNanoTime;
    long position = replica.report.closedPosition();
    if (!replica.report.readable()
        || isSuperseded(replica.report)
        || unresponsiveNanos > Connection.LIVENESS_TIMEOUT_NANOS) {
      return ShardRoute.Replica.UNUSABLE;
    }
    if (unresponsiveNanos >= UNRESPONSIVE_AFTER_NANOS) {
      return new ShardRoute.Replica(position, Rank.UNRESPONSIVE, Rank.UNRESPONSIVE);
    }
    if (primary) {
      Rank rank = replica.local ? Rank.LOCAL_PRIMARY : Rank.REMOTE_PRIMARY;
      return new ShardRoute.Replica(position, rank, rank);
    }
    Rank rankIfCurrent =
        replica.local ? Rank.LOCAL_REPLICA_AFTER_WAIT : Rank.REMOTE_REPLICA_AFTER_WAIT;
    return new ShardRoute.Replica(
        position,
        replica.local ? Rank.LOCAL_REPLICA : Rank.REMOTE_REPLICA,
        now - replica.lastCurrentNanoTime > LAG_GRACE_NANOS ? Rank.LAGGING : rankIfCurrent);
  }

  /**
   * Takes the positions from the replicas ranked up to {@code worstRank}; false if there is none.
   */
  private boolean updatePositions(List<ShardRoute.Replica> ranked, Rank worstRank) {
    boolean found = false;
    for (int index = 0; index < replicas.size(); index++) {
      if (!worstRank.isBetterThan(ranked.get(index).rankIfBehind())) {
        found = true;
        closedPosition = Math.max(closedPosition, replicas.get(index).report.closedPosition());
        resolvedPosition =
            Math.max(resolvedPosition, replicas.get(index).report.resolvedPosition());
      }
    }
    return found;
  }
}
