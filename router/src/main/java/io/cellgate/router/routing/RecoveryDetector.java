package io.cellgate.router.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.topology.Topology;
import io.cellgate.router.routing.ShardRoute.Rank;
import java.util.Arrays;
import java.util.List;

/**
 * Detects the periods in which a site has more load or less capacity than usual: a site is down or
 * has just returned, a replica has just stopped or started, or a primary has just changed.
 */
final class RecoveryDetector {
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** A shorter silence of a site's replicas is a stall, which overload itself can cause. */
  private static final int CHECKS_PER_CHANGE = 5;

  /** Long enough for clients to move back, and for restarted JVMs to compile their code. */
  private static final long RECOVERY_NANOS = SECONDS.toNanos(60);

  /** For a new primary to compile its write path, or another site's reads to come and go. */
  private static final long SHORT_RECOVERY_NANOS = SECONDS.toNanos(15);

  /** By shard and replica, the index of its site. */
  private final int[][] siteIndexes;

  private final int localSiteIndex;

  /** By site. A router starts with none reachable, so its own start is a recovery too. */
  private final boolean[] isReachable;

  private final int[] differingCheckCounts;
  private long unusableLocalReplicaCount;
  private long unusableRemoteReplicaCount;
  private int[] primaryIndexes = {};
  private long nextCheckNanoTime;
  private long recoveryEndNanoTime;

  RecoveryDetector(Topology topology, String localSite, long nanoTime) {
    List<String> sites = topology.getSites();
    this.siteIndexes = new int[topology.getShardCount()][];
    setTopology(topology);
    this.localSiteIndex = sites.indexOf(localSite);
    this.isReachable = new boolean[topology.getSites().size()];
    this.differingCheckCounts = new int[isReachable.length];
    this.nextCheckNanoTime = nanoTime;
    this.recoveryEndNanoTime = nanoTime;
  }

  void setTopology(Topology topology) {
    List<String> sites = topology.getSites();
    // An incoming replica is unusable while it copies, which is no fault.
    Arrays.setAll(
        siteIndexes,
        shard ->
            topology.getReplicas(shard).stream()
                .limit(topology.getInitialReplicas(shard).size())
                .mapToInt(replica -> sites.indexOf(replica.site()))
                .toArray());
  }

  /** Examines {@code routes}, and returns whether such a period is in progress. */
  boolean checkRecovery(List<ShardRoute> routes, long now) {
    int[] margins = computeReachableMargins(routes);
    if (now - nextCheckNanoTime >= 0) {
      nextCheckNanoTime = now + CHECK_INTERVAL_NANOS;
      checkReplicas(routes, now);
      checkSites(margins, now);
    }
    // A lost site's clients can arrive before its loss is confirmed.
    return now - recoveryEndNanoTime < 0 || Arrays.stream(margins).anyMatch(margin -> margin < 0);
  }

  private void checkReplicas(List<ShardRoute> routes, long now) {
    long localCount = countUnusableReplicas(routes, true);
    long remoteCount = countUnusableReplicas(routes, false);
    int[] indexes = routes.stream().mapToInt(ShardRoute::primaryIndex).toArray();
    if (localCount != unusableLocalReplicaCount) {
      extendRecovery(now + RECOVERY_NANOS);
    } else if (remoteCount != unusableRemoteReplicaCount
        || !Arrays.equals(indexes, primaryIndexes)) {
      extendRecovery(now + SHORT_RECOVERY_NANOS);
    }
    unusableLocalReplicaCount = localCount;
    unusableRemoteReplicaCount = remoteCount;
    primaryIndexes = indexes;
  }

  private void checkSites(int[] margins, long now) {
    for (int site = 0; site < margins.length; site++) {
      if ((margins[site] >= 0) == isReachable[site]) {
        differingCheckCounts[site] = 0;
      } else if (++differingCheckCounts[site] == CHECKS_PER_CHANGE) {
        differingCheckCounts[site] = 0;
        isReachable[site] = !isReachable[site];
      }
      if (!isReachable[site]) {
        extendRecovery(now + RECOVERY_NANOS);
      }
    }
  }

  private void extendRecovery(long endNanoTime) {
    if (endNanoTime - recoveryEndNanoTime > 0) {
      recoveryEndNanoTime = endNanoTime;
    }
  }

  private long countUnusableReplicas(List<ShardRoute> routes, boolean isLocal) {
    long count = 0;
    for (int shard = 0; shard < routes.size(); shard++) {
      for (int index = 0; index < siteIndexes[shard].length; index++) {
        if ((siteIndexes[shard][index] == localSiteIndex) == isLocal
            && routes.get(shard).getRank(index, 0) == Rank.UNUSABLE) {
          count++;
        }
      }
    }
    return count;
  }

  /** Returns, by site, the number of reachable replicas less the number of other replicas. */
  private int[] computeReachableMargins(List<ShardRoute> routes) {
    int[] margins = new int[isReachable.length];
    for (int shard = 0; shard < routes.size(); shard++) {
      for (int index = 0; index < siteIndexes[shard].length; index++) {
        margins[siteIndexes[shard][index]] +=
            routes.get(shard).getRank(index, 0).isBetterThan(Rank.UNRESPONSIVE) ? 1 : -1;
      }
    }
    return margins;
  }
}
