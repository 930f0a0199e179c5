package io.cellgate.node.read;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.service.NodeContext;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one holder of each replicated cut in every site. Each holder lists the cuts of its peers
 * every few seconds, and offers its cut to a site that lacks it. Holders do not coordinate: they
 * rank the candidates alike, and an offer is idempotent. See journal/lost-holders.md.
 */
final class HolderMonitor {

  /** A peer that has not answered by then counts as unreachable in this round. */
  private static final long ROUND_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final NodeContext context;
  private final RetainedSnapshots cuts;

  private final PeerLinks links;

  /** The replies of the running round, or null between rounds. */
  private @Nullable Map<ReplicaSpec, Reply> replies;

  /**
   * The voters that the round asks. A removed replica is none of them, so its cuts get a new
   * holder.
   */
  private List<ReplicaSpec> replicas = List.of();

  private long roundStartNanoTime;

  HolderMonitor(NodeContext context, RetainedSnapshots cuts, PeerLinks links) {
    this.context = context;
    this.cuts = cuts;

    this.links = links;
    this.roundStartNanoTime = context.loop().nanoTime();
  }

  /** {@code getOwnList} returns this replica's answer to {@link Request.ListSnapshots}. */
  void runMaintenance(Supplier<Reply.SnapshotList> getOwnList) {
    long elapsedNanos = context.loop().nanoTime() - roundStartNanoTime;
    Map<ReplicaSpec, Reply> current = replies;
    if (current == null) {
      List<RetainedSnapshot> monitored = cuts.getMonitoredCuts();
      if (!monitored.isEmpty()
          && elapsedNanos >= RetainedSnapshot.getCheckIntervalNanos(monitored)) {
        startRound();
      }
    } else if (hasAllReplies(current) || elapsedNanos >= ROUND_TIMEOUT_NANOS) {
      replies = null;
      current.put(context.spec(), getOwnList.get());
      if (hasMajorityOfLists(current)) {
        cuts.replicateNamedCuts();
      }
      for (RetainedSnapshot cut : cuts.getReplicatedCuts()) {
        new HolderPlacement(cut.getId(), replicas, current)
            .findCandidatesBySite(context.spec())
            .forEach(candidates -> offerCut(cut, candidates));
      }
    }
  }

  private boolean hasAllReplies(Map<ReplicaSpec, Reply> current) {
    return current.size() == replicas.size() - (replicas.contains(context.spec()) ? 1 : 0);
  }

  private boolean hasMajorityOfLists(Map<ReplicaSpec, Reply> current) {
    return replicas.stream().map(current::get).filter(Reply.SnapshotList.class::isInstance).count()
        > replicas.size() / 2;
  }

  private void startRound() {
    replicas = context.log().getCommittedConfiguration().voters();
    Map<ReplicaSpec, Reply> current = new HashMap<>();
    replies = current;
    roundStartNanoTime = context.loop().nanoTime();
    for (ReplicaSpec replica : replicas) {
      if (!replica.equals(context.spec())) {
        links.callPeer(
            replica.id(),
            new Request.ListSnapshots(),
            reply -> {
              current.put(replica, reply);
              if (reply instanceof Reply.SnapshotList list) {
                cuts.reconcileNamedCuts(list);
              }
            });
        cuts.getUnrenewedExportCuts().forEach(cut -> checkRelease(cut, replica));
      }
    }
  }

  /** Offers {@code cut} to each of {@code candidates} in turn, until one does not refuse it. */
  private void offerCut(RetainedSnapshot cut, List<ReplicaSpec> candidates) {
    if (candidates.isEmpty()) {
      return;
    }
    links.callPeer(
        candidates.getFirst().id(),
        cut.createOffer(context.spec().id(), context.loop().nanoTime()),
        reply -> {
          if (isRelease(reply)) {
            releaseCut(cut);
          } else if (reply instanceof Reply.Failed) {
            offerCut(cut, candidates.subList(1, candidates.size()));
          }
        });
  }

  /** An offer with no lease starts no copy, and is refused if the owner has released the cut. */
  private void checkRelease(RetainedSnapshot cut, ReplicaSpec peer) {
    links.callPeer(
        peer.id(),
        cut.createOffer(context.spec().id(), cut.expiryNanoTime),
        reply -> {
          if (isRelease(reply)) {
            releaseCut(cut);
          }
        });
  }

  private static boolean isRelease(Reply reply) {
    return reply instanceof Reply.Failed(DatabaseException error)
        && error.hasCode(ClusterError.SNAPSHOT_UNAVAILABLE);
  }

  /** Catches up on a release that this replica missed while it was unreachable or stopped. */
  private void releaseCut(RetainedSnapshot cut) {
    cuts.renew(new Request.RenewSnapshot(cut.getId(), 0, true));
  }
}
