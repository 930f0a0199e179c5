package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.topology.NodeSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.router.cluster.ShardRoute.Rank;
import java.util.List;

/**
 * Detects the periods in which a site has more load or less capacity than usual: a site is down or
 * has just returned, or a copy in this site has just stopped or started.
 */
final class RecoveryDetector {
  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** A shorter silence of a site's copies is a stall, which overload itself can cause. */
  private static final int CHECKS_PER_CHANGE = 5;

  /** Long enough for clients to move back, and for restarted JVMs to compile their code. */
  private static final long RECOVERY_NANOS = SECONDS.toNanos(60);

  private final Topology topology;
  private final String localSite;

  /** By site. A router starts with none reachable, so its own start is a recovery too. */
  private final boolean[] isReachable;

  private final int[] differingCheckCounts;
  private long unusableLocalCopyCount;
  private long nextCheckNanoTime;
  private long recoveryEndNanoTime;

  RecoveryDetector(Topology topology, String localSite, long nanoTime) {
    this.topology = topology;
    this.localSite = localSite;
    this.isReachable = new boolean[topology.getSites().size()];
    this.differingCheckCounts = new int[isReachable.length];
    this.nextCheckNanoTime = nanoTime;
    this.recoveryEndNanoTime = nanoTime;
  }

  /** Examines {@code routes}, and returns whether such a period is in progress. */
  boolean checkRecovery(List<ShardRoute> routes, long now) {
    if (now - nextCheckNanoTime >= 0) {
      nextCheckNanoTime = now + CHECK_INTERVAL_NANOS;
      long unusableCount = countUnusableLocalCopies(routes);
      if (unusableCount != unusableLocalCopyCount) {
        unusableLocalCopyCount = unusableCount;
        recoveryEndNanoTime = now + RECOVERY_NANOS;
      }
      int[] margins = computeReachableMargins(routes);
      for (int site = 0; site < margins.length; site++) {
        if ((margins[site] >= 0) == isReachable[site]) {
          differingCheckCounts[site] = 0;
        } else if (++differingCheckCounts[site] == CHECKS_PER_CHANGE) {
          differingCheckCounts[site] = 0;
          isReachable[site] = !isReachable[site];
        }
        if (!isReachable[site]) {
          recoveryEndNanoTime = now + RECOVERY_NANOS;
        }
      }
    }
    return now - recoveryEndNanoTime < 0;
  }

  private long countUnusableLocalCopies(List<ShardRoute> routes) {
    long count = 0;
    for (int shard = 0; shard < routes.size(); shard++) {
      List<NodeSpec> copies = topology.getCopies(shard);
      for (int index = 0; index < copies.size(); index++) {
        if (copies.get(index).site().equals(localSite)
            && routes.get(shard).getRank(index, 0) == Rank.UNUSABLE) {
          count++;
        }
      }
    }
    return count;
  }

  /** Returns, by site, the number of reachable copies less the number of other copies. */
  private int[] computeReachableMargins(List<ShardRoute> routes) {
    int[] margins = new int[isReachable.length];
    for (int shard = 0; shard < routes.size(); shard++) {
      List<NodeSpec> copies = topology.getCopies(shard);
      for (int index = 0; index < copies.size(); index++) {
        margins[topology.getSites().indexOf(copies.get(index).site())] +=
            routes.get(shard).getRank(index, 0).isBetterThan(Rank.SILENT) ? 1 : -1;
      }
    }
    return margins;
  }
}
