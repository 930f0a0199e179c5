package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.router.routing.ShardRoute;
import io.cellgate.router.routing.ShardRoute.Rank;
import io.cellgate.transport.Network;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Request;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One event loop's links to the replicas of one shard, and its choice among them. */
public final class ShardLinks {
  /** A primary serves at most one read at a cut per interval, so lag cannot move load onto it. */
  private static final long PRIMARY_READ_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private static final long PRIMARY_READ_BURST_NANOS = SECONDS.toNanos(1);

  private final int shard;
  private final ClusterMonitor monitor;
  private final EventLoop loop;
  private final List<NodeLink> links;
  private final int localMask;
  private final PrimaryWaitQueue primaryWaitQueue;
  private long primaryBudgetNanoTime;

  ShardLinks(
      int shard,
      ClusterMonitor monitor,
      EventLoop loop,
      Network network,
      Consumer<Request> onNotification) {
    this.shard = shard;
    this.monitor = monitor;
    this.loop = loop;
    this.links =
        monitor.getTopology().getReplicas(shard).stream()
            .map(replica ->
                new NodeLink(replica.id(), loop, network, monitor.getClock(), onNotification))
            .toList();
    this.localMask = getSiteMask(monitor.getSite());
    this.primaryWaitQueue = new PrimaryWaitQueue(loop, this::findCallablePrimary);
    this.primaryBudgetNanoTime = loop.nanoTime();
  }

  public NodeLink getLink(int replicaIndex) {
    return links.get(replicaIndex);
  }

  public @Nullable NodeLink findPrimary() {
    int primaryIndex = monitor.getRoute(shard).primaryIndex();
    return primaryIndex < 0 ? null : links.get(primaryIndex);
  }

  /** Returns null if no primary is known, or if a call to it would fail without being sent. */
  public @Nullable NodeLink findCallablePrimary() {
    NodeLink primary = findPrimary();
    return primary == null || primary.isBackingOff() ? null : primary;
  }

  public PrimaryWaitQueue getPrimaryWaitQueue() {
    return primaryWaitQueue;
  }

  /**
   * Like {@link #findPrimary}, but null if it is futile to ask that replica. Missing reports alone
   * do not show that, since its site's tracker may be down.
   */
  @Nullable NodeLink findResponsivePrimary() {
    NodeLink primary = findCallablePrimary();
    boolean isLost = monitor.isStalled(shard) && !monitor.getRoute(shard).hasResponsivePrimary();
    return isLost ? null : primary;
  }

  /** Returns false if reports are only late, as after a pause of this router. */
  public boolean hasLostPrimary() {
    ShardRoute route = monitor.getRoute(shard);
    return route.primaryIndex() < 0
        && (monitor.isStalled(shard)
            || route.replicas().stream().allMatch(ShardRoute.Replica.UNUSABLE::equals));
  }

  Rank getRank(int replicaIndex, long position) {
    return monitor.getRoute(shard).getRank(replicaIndex, position);
  }

  /**
   * Returns the best replica for a read at {@code position} that is not in {@code excludedMask}, or
   * -1.
   */
  int chooseReplica(long position, int excludedMask) {
    ShardRoute route = monitor.getRoute(shard);
    int bestIndex = -1;
    Rank bestRank = Rank.UNUSABLE;

    // From the last replica, which is the last to become primary, so reads keep a warm one in a
    // failover.
    for (int index = links.size() - 1; index >= 0; index--) {
      Rank rank = route.getRank(index, position);
      if (rank == Rank.UNUSABLE
          || bestRank.isBetterThan(rank)
          || (excludedMask & (1 << index)) != 0
          || links.get(index).isBackingOff()
          || (rank.isPrimary() && !hasPrimaryBudget())) {
        continue;
      }
      // Reads stay on one replica, where they share packets and caches, unless its queue is longer.
      // That steers around a slow replica before any report shows it.
      if (rank != bestRank
          || links.get(index).getPendingCount() < links.get(bestIndex).getPendingCount() - 1) {
        bestIndex = index;
        bestRank = rank;
      }
    }
    return bestIndex;
  }

  boolean isLocal(int replicaIndex) {
    return (localMask & (1 << replicaIndex)) != 0;
  }

  int getPrimaryMask() {
    int primaryIndex = monitor.getRoute(shard).primaryIndex();
    return primaryIndex < 0 ? 0 : 1 << primaryIndex;
  }

  /** Returns a mask of the replicas in the site of {@code replicaIndex}. */
  int getSiteMask(int replicaIndex) {
    return getSiteMask(monitor.getTopology().getReplicas(shard).get(replicaIndex).site());
  }

  private int getSiteMask(String site) {
    List<ReplicaSpec> replicas = monitor.getTopology().getReplicas(shard);
    return IntStream.range(0, replicas.size())
        .filter(index -> replicas.get(index).site().equals(site))
        .map(index -> 1 << index)
        .sum();
  }

  void chargePrimaryRead() {
    long debtNanos = Math.max(0, primaryBudgetNanoTime - loop.nanoTime());
    primaryBudgetNanoTime = loop.nanoTime() + debtNanos + PRIMARY_READ_INTERVAL_NANOS;
  }

  private boolean hasPrimaryBudget() {
    return primaryBudgetNanoTime - loop.nanoTime() < PRIMARY_READ_BURST_NANOS;
  }
}
