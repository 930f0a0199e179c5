package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.router.routing.NodeLatency;
import io.cellgate.router.routing.ShardRoute;
import io.cellgate.router.routing.ShardRoute.Rank;
import io.cellgate.transport.Network;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One event loop's links to the replicas of one shard, and its choice among them. */
public final class ShardLinks {
  /** A primary serves at most one read at a cut per interval, so lag cannot move load onto it. */
  private static final long PRIMARY_READ_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  private static final long PRIMARY_READ_BURST_NANOS = SECONDS.toNanos(1);

  private static final long RESOLVE_WAIT_NANOS = SECONDS.toNanos(1);

  /** Assumed for a node in another site until it has been measured. */
  private static final long DEFAULT_REMOTE_LATENCY_NANOS = MILLISECONDS.toNanos(100);

  /** A replica, and this loop's link to it. */
  public record Member(ReplicaSpec spec, NodeLink link, NodeLatency latency, boolean isLocal) {}

  private final int shard;
  private final ClusterMonitor monitor;
  private final EventLoop loop;
  private final PrimaryWaitQueue primaryWaitQueue;
  private final Function<ReplicaSpec, Member> createMember;

  /**
   * In the order of the route. It never shrinks, so that the index of a running call stays valid.
   */
  private final List<Member> members = new ArrayList<>();

  private List<ReplicaSpec> specs = List.of();
  private long primaryBudgetNanoTime;

  ShardLinks(
      int shard,
      ClusterMonitor monitor,
      EventLoop loop,
      Network network,
      Function<String, NodeLatency> latencyByNodeId,
      Consumer<Request> onNotification) {
    this.shard = shard;
    this.monitor = monitor;
    this.loop = loop;
    this.createMember =
        spec ->
            new Member(
                spec,
                new NodeLink(spec.id(), loop, network, monitor.getClock(), onNotification),
                latencyByNodeId.apply(spec.nodeId()),
                spec.site().equals(monitor.getSite()));
    this.primaryWaitQueue = new PrimaryWaitQueue(loop, this::findCallablePrimary);
    this.primaryBudgetNanoTime = loop.nanoTime();
    getRoute();
  }

  /** Returns the newest route, and makes the links match its indexes. */
  @SuppressWarnings("ReferenceEquality") // The monitor keeps the list until the replicas change.
  private ShardRoute getRoute() {
    ShardRoute route = monitor.getRoute(shard);
    if (route.specs() != specs) {
      specs = route.specs();
      List<Member> current = specs.stream().map(this::findOrCreateMember).toList();
      members.subList(0, Math.min(members.size(), current.size())).clear();
      members.addAll(0, current);
    }
    return route;
  }

  private Member findOrCreateMember(ReplicaSpec spec) {
    return members.stream()
        .filter(member -> member.spec().equals(spec))
        .findFirst()
        .orElseGet(() -> createMember.apply(spec));
  }

  /** Returns the present replicas, by index. */
  public List<Member> getMembers() {
    int memberCount = getRoute().specs().size();
    return List.copyOf(members.subList(0, memberCount));
  }

  public Member getMember(int replicaIndex) {
    if (replicaIndex >= members.size()) {
      getRoute();
    }
    return members.get(replicaIndex);
  }

  public NodeLink getLink(int replicaIndex) {
    return getMember(replicaIndex).link();
  }

  public void sendToAll(Request request) {
    getMembers().forEach(member -> member.link().send(request));
  }

  /** {@code callback} gets whether every voter has resolved all commits up to {@code position}. */
  public void checkResolvedOnVoters(long position, Consumer<Boolean> callback) {
    List<Member> voters = getMembers().stream().limit(ShardRoute.VOTER_COUNT).toList();
    Request request =
        new CutRequest.WaitUntilResolved(
            new ReadOptions(position, ReadOptions.UNCHECKED, RESOLVE_WAIT_NANOS));
    ReplyCollector.collect(
        voters.size(),
        (index, onReply) -> voters.get(index).link().call(request, onReply),
        replies -> callback.accept(replies.stream().allMatch(Reply.Reached.class::isInstance)));
  }

  /** Sends {@code request} unless {@code replicaId} has left the shard. */
  public void sendTo(String replicaId, Request request) {
    getMembers().stream()
        .filter(member -> member.spec().id().equals(replicaId))
        .forEach(member -> member.link().send(request));
  }

  public @Nullable NodeLink findPrimary() {
    int primaryIndex = getRoute().primaryIndex();
    return primaryIndex < 0 ? null : getLink(primaryIndex);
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
    boolean isLost = monitor.isStalled(shard) && !getRoute().hasResponsivePrimary();
    return isLost ? null : primary;
  }

  /** Returns false if reports are only late, as after a pause of this router. */
  public boolean hasLostPrimary() {
    ShardRoute route = getRoute();
    return route.primaryIndex() < 0 && (monitor.isStalled(shard) || !route.isReadable());
  }

  Rank getRank(int replicaIndex, long position) {
    return getRoute().getRank(replicaIndex, position);
  }

  NodeLatency getLatency(int replicaIndex) {
    return getMember(replicaIndex).latency();
  }

  /**
   * Returns the replica for a read at {@code position} that is not in {@code excludedMask}, or -1:
   * the best in rank whose node is neither much slower than another nor still warming up.
   */
  public int chooseReplica(long position, int excludedMask, long now) {
    int bestIndex = findBestRanked(position, excludedMask);
    if (bestIndex < 0 || getLatency(bestIndex).isHealthy(now)) {
      return bestIndex;
    }
    int otherIndex = -1;
    long otherNanos = Long.MAX_VALUE;
    int seenMask = excludedMask | 1 << bestIndex;
    for (int index = findBestRanked(position, seenMask);
        index >= 0 && isCurrent(index, position);
        index = findBestRanked(position, seenMask)) {
      seenMask |= 1 << index;
      long predictedNanos =
          getLatency(index).predictNanos(isLocal(index) ? 0 : DEFAULT_REMOTE_LATENCY_NANOS, now);
      if (NodeLatency.isMuchSlower(otherNanos, predictedNanos)) {
        otherIndex = index;
        otherNanos = predictedNanos;
      }
    }
    return getLatency(bestIndex).tryAdmit(otherNanos, now) ? bestIndex : otherIndex;
  }

  /**
   * Returns a follower whose latency needs a sample at the cut {@code position}, or -1. While the
   * first in rank is healthy, the others need none.
   */
  int findProbeTarget(long position, long now) {
    int bestIndex = findBestRanked(position, 0);
    boolean isComparing = bestIndex >= 0 && !getLatency(bestIndex).isHealthy(now);
    for (int index = 0; index < specs.size(); index++) {
      Rank rank = getRank(index, position);
      if ((isComparing || index == bestIndex)
          && (rank == Rank.LOCAL_REPLICA || rank == Rank.REMOTE_REPLICA)
          && !getLink(index).isBackingOff()
          && getLatency(index).isProbeDue(now)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns whether a read at {@code position} would wait for nothing but the node itself. */
  boolean isAnsweredAtOnce(int replicaIndex, long position) {
    return position <= monitor.getSiteCut()
        && position <= getRoute().getReplica(replicaIndex).closedPosition();
  }

  /** Returns whether a read at {@code position} must wait until a primary advances the shard. */
  boolean isWaitingForPrimary(long position) {
    return monitor.isStalled(shard)
        && getRoute().replicas().stream().allMatch(replica -> replica.closedPosition() < position);
  }

  private boolean isCurrent(int replicaIndex, long position) {
    return getRank(replicaIndex, position).isBetterThan(Rank.LAGGING);
  }

  /** Returns the best replica by rank alone that is not in {@code excludedMask}, or -1. */
  public int findBestRanked(long position, int excludedMask) {
    ShardRoute route = getRoute();
    int bestIndex = -1;
    Rank bestRank = Rank.UNUSABLE;

    // From the last replica, which is the last to become primary, so reads keep a warm one in a
    // failover.
    for (int index = route.specs().size() - 1; index >= 0; index--) {
      Rank rank = route.getRank(index, position);
      if (rank == Rank.UNUSABLE && isLocal(index) && monitor.hasAllReports()) {
        getLatency(index).recordUnusable(loop.nanoTime());
      }
      if (rank == Rank.UNUSABLE
          || bestRank.isBetterThan(rank)
          || (excludedMask & (1 << index)) != 0
          || getLink(index).isBackingOff()
          || (rank.isPrimary() && !hasPrimaryBudget())) {
        continue;
      }
      // Reads stay on one replica, where they share packets and caches, unless its queue is longer.
      // That steers around a slow replica before any report shows it.
      if (rank != bestRank
          || getLink(index).getPendingCount() < getLink(bestIndex).getPendingCount() - 1) {
        bestIndex = index;
        bestRank = rank;
      }
    }
    return bestIndex;
  }

  boolean isLocal(int replicaIndex) {
    return getMember(replicaIndex).isLocal();
  }

  void chargePrimaryRead() {
    long debtNanos = Math.max(0, primaryBudgetNanoTime - loop.nanoTime());
    primaryBudgetNanoTime = loop.nanoTime() + debtNanos + PRIMARY_READ_INTERVAL_NANOS;
  }

  private boolean hasPrimaryBudget() {
    return primaryBudgetNanoTime - loop.nanoTime() < PRIMARY_READ_BURST_NANOS;
  }
}
