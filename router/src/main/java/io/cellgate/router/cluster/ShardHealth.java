package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.topology.NodeSpec;
import io.cellgate.router.cluster.ShardRoute.Rank;
import io.cellgate.transport.Connection;
import io.cellgate.transport.protocol.CopyReport;
import java.util.ArrayList;
import java.util.List;

/** Turns the reports of one shard's copies into its route and its limit on the site cut. */
final class ShardHealth {
  /** Nodes report at least every 200 ms, and to each tracker at least every 300 ms. */
  private static final long SILENT_AFTER_NANOS = MILLISECONDS.toNanos(400);

  private static final long LAG_THRESHOLD_NANOS = MILLISECONDS.toNanos(150);

  /** After a failover every follower is briefly far behind, which must not send reads elsewhere. */
  private static final long LAG_GRACE_NANOS = MILLISECONDS.toNanos(200);

  /**
   * A site's only copy hands the primary role on within this time, so it keeps the site's reads.
   */
  private static final long ONLY_COPY_PRIMARY_GRACE_NANOS = SECONDS.toNanos(5);

  private static final class CopyState {
    final boolean local;
    CopyReport report = CopyReport.DOWN;
    boolean reportedDown;
    boolean isReportedPrimary;
    long reportNanoTime;
    long lastCurrentNanoTime;
    long primaryGraceEndNanoTime;

    CopyState(boolean local, long nanoTime) {
      this.local = local;
      this.reportNanoTime = nanoTime;
      this.lastCurrentNanoTime = nanoTime;
      this.primaryGraceEndNanoTime = nanoTime;
    }
  }

  private final List<CopyState> copies;
  private final boolean hasOneLocalCopy;
  private long closedPosition;
  private long resolvedPosition;
  private long resolvedOnAnyCopy;

  ShardHealth(List<NodeSpec> specs, String site, long nanoTime) {
    copies = specs.stream().map(spec -> new CopyState(spec.site().equals(site), nanoTime)).toList();
    hasOneLocalCopy = copies.stream().filter(copy -> copy.local).count() == 1;
  }

  void record(int copyIndex, CopyReport report, long nanoTime) {
    CopyState copy = copies.get(copyIndex);
    // With two trackers, the slower one repeats older reports, or has lost its own connection.
    if (report.closedPosition() < copy.report.closedPosition()
        && nanoTime - copy.reportNanoTime < LAG_GRACE_NANOS) {
      return;
    }
    copy.report = report;
    copy.reportedDown = report.equals(CopyReport.DOWN);
    copy.isReportedPrimary = report.primaryIndex() == copyIndex;
    copy.reportNanoTime = nanoTime;
    resolvedOnAnyCopy = Math.max(resolvedOnAnyCopy, report.resolvedPosition());
  }

  /** Returns the highest closed position among the copies that would serve this site's reads. */
  long getClosedPosition() {
    return closedPosition;
  }

  /** Returns the highest cut that those copies serve without any wait. */
  long getResolvedPosition() {
    return resolvedPosition;
  }

  long getResolvedOnAnyCopy() {
    return resolvedOnAnyCopy;
  }

  ShardRoute computeRoute(long now) {
    long term = -1;
    int primaryIndex = -1;
    long highestClosed = 0;
    for (CopyState copy : copies) {
      CopyReport report = copy.report;
      if (now - copy.reportNanoTime < SILENT_AFTER_NANOS) {
        highestClosed = Math.max(highestClosed, report.closedPosition());
        if (report.term() > term || (report.term() == term && primaryIndex < 0)) {
          term = report.term();
          primaryIndex = report.primaryIndex();
        }
      }
    }
    List<ShardRoute.Copy> ranked = new ArrayList<>(copies.size());
    for (int index = 0; index < copies.size(); index++) {
      CopyState copy = copies.get(index);
      if (highestClosed - copy.report.closedPosition() <= LAG_THRESHOLD_NANOS) {
        copy.lastCurrentNanoTime = now;
      }
      if (hasOneLocalCopy && copy.local && index != primaryIndex && copy.report.readable()) {
        copy.primaryGraceEndNanoTime = now + ONLY_COPY_PRIMARY_GRACE_NANOS;
      }
      ranked.add(
          rankCopy(copy, index == primaryIndex && now - copy.primaryGraceEndNanoTime >= 0, now));
    }
    if (!updatePositions(ranked, Rank.LOCAL_REPLICA_AFTER_WAIT)) {
      updatePositions(ranked, Rank.REMOTE_PRIMARY);
    }
    return new ShardRoute(
        primaryIndex >= 0 && isDown(copies.get(primaryIndex), now) ? -1 : primaryIndex, ranked);
  }

  /**
   * Returns the index of a copy that went silent as the primary and has a successor in {@code
   * route}, or -1. Each such copy is returned once.
   */
  int pollReplacedPrimary(ShardRoute route, long now) {
    for (int index = 0; index < copies.size() && route.primaryIndex() >= 0; index++) {
      CopyState copy = copies.get(index);
      if (copy.isReportedPrimary
          && now - copy.reportNanoTime >= SILENT_AFTER_NANOS
          && copy.report.term() < copies.get(route.primaryIndex()).report.term()) {
        copy.isReportedPrimary = false;
        return index;
      }
    }
    return -1;
  }

  private static boolean isDown(CopyState copy, long now) {
    // The tracker repeats DOWN at each reconnection, so an old one only means that it is gone too.
    return copy.reportedDown && now - copy.reportNanoTime < SILENT_AFTER_NANOS;
  }

  private static ShardRoute.Copy rankCopy(CopyState copy, boolean primary, long now) {
    long silenceNanos = now - copy.reportNanoTime;
    long position = copy.report.closedPosition();
    if (!copy.report.readable() || silenceNanos > Connection.SILENCE_TIMEOUT_NANOS) {
      return ShardRoute.Copy.UNUSABLE;
    }
    if (silenceNanos >= SILENT_AFTER_NANOS) {
      return new ShardRoute.Copy(position, Rank.SILENT, Rank.SILENT);
    }
    if (primary) {
      Rank rank = copy.local ? Rank.LOCAL_PRIMARY : Rank.REMOTE_PRIMARY;
      return new ShardRoute.Copy(position, rank, rank);
    }
    Rank rankIfCurrent =
        copy.local ? Rank.LOCAL_REPLICA_AFTER_WAIT : Rank.REMOTE_REPLICA_AFTER_WAIT;
    return new ShardRoute.Copy(
        position,
        copy.local ? Rank.LOCAL_REPLICA : Rank.REMOTE_REPLICA,
        now - copy.lastCurrentNanoTime > LAG_GRACE_NANOS ? Rank.LAGGING : rankIfCurrent);
  }

  /** Takes the positions from the copies ranked up to {@code worstRank}; false if there is none. */
  private boolean updatePositions(List<ShardRoute.Copy> ranked, Rank worstRank) {
    boolean found = false;
    for (int index = 0; index < copies.size(); index++) {
      if (!worstRank.isBetterThan(ranked.get(index).rankIfBehind())) {
        found = true;
        closedPosition = Math.max(closedPosition, copies.get(index).report.closedPosition());
        resolvedPosition = Math.max(resolvedPosition, copies.get(index).report.resolvedPosition());
      }
    }
    return found;
  }
}
