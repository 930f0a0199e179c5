package io.cellgate.node.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.node.service.NodeContext;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.ShardConfiguration.MoveKind;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one holder of each replicated cut in every site. Each holder lists the cuts of its peers
 * every few seconds, and offers its cut to a site that lacks it. Holders do not coordinate: they
 * rank the candidates alike, and an offer is idempotent. The same rounds drive a {@link
 * CutHandover}. See journal/lost-holders.md.
 */
final class HolderMonitor {

  /** A peer that has not answered by then counts as unreachable in this round. */
  private static final long ROUND_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** While copies run, or a move waits for them. A replica receives one cut in each round. */
  private static final long ACTIVE_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** While a learner refuses the offers, as when its node is copying the cut of another shard. */
  private static final long HANDOVER_INTERVAL_NANOS = SECONDS.toNanos(1);

  private final NodeContext context;
  private final Supplier<Topology> topology;
  private final RetainedSnapshots cuts;

  private final PeerReadLinks links;
  private final CutRecorder recorder;
  private final CutPublisher publisher;

  /** The replies of the running round, or null between rounds. */
  private @Nullable Map<ReplicaSpec, Reply> replies;

  /** That of the latest round, which asks its members. */
  private ShardConfiguration configuration = new ShardConfiguration(-1, List.of(), null);

  private long configurationStartNanoTime;
  private long roundStartNanoTime;
  private long lastIdleNanoTime;
  private boolean hasAcceptedOffer;
  private boolean isAwaitingPromotion;

  /** Whether this replica is the primary of a shard whose cuts' holders it must record. */
  private boolean isRecordingHolders;

  /** The version of the configuration whose learner may vote, or -1. */
  private long promotableVersion = -1;

  /** Until this time, the learner counts as caught up. The log asks about no other. */
  private long caughtUpEndNanoTime = Long.MIN_VALUE;

  HolderMonitor(
      NodeContext context,
      Supplier<Topology> topology,
      RetainedSnapshots cuts,
      PeerReadLinks links,
      CutRecorder recorder,
      CutPublisher publisher) {
    this.recorder = recorder;
    this.publisher = publisher;
    this.context = context;
    this.topology = topology;
    this.cuts = cuts;
    this.links = links;
    this.roundStartNanoTime = context.loop().nanoTime();
    this.lastIdleNanoTime = roundStartNanoTime;
  }

  boolean permitsPromotion(long configurationVersion) {
    caughtUpEndNanoTime = context.loop().nanoTime() + 2 * ROUND_TIMEOUT_NANOS;
    return promotableVersion == configurationVersion;
  }

  /** Returns whether no round is due until this replica gets a cut or leads a move. */
  boolean isIdle() {
    return !isAwaitingPromotion && !isRecordingHolders && cuts.getMonitoredCuts().isEmpty();
  }

  /** {@code getOwnList} returns this replica's answer to {@link SnapshotRequest.ListSnapshots}. */
  void runMaintenance(boolean primary, Supplier<Reply.SnapshotList> getOwnList) {
    isAwaitingPromotion = primary && isPromotionNear(context.log().getCommittedConfiguration());
    isRecordingHolders = primary && !recorder.listLiveRecords().isEmpty();
    if (!isAwaitingPromotion) {
      promotableVersion = -1;
    }
    long elapsedNanos = context.loop().nanoTime() - roundStartNanoTime;
    Map<ReplicaSpec, Reply> current = replies;
    if (isIdle()) {
      // The links are about to close, which would pass for unreachable peers.
      replies = null;
      lastIdleNanoTime = context.loop().nanoTime();
    } else if (current == null) {
      ShardConfiguration next = findConfiguration();
      if (isRoundDue(next, elapsedNanos)) {
        startRound(next);
      }
    } else if (hasAllReplies(current) || elapsedNanos >= ROUND_TIMEOUT_NANOS) {
      replies = null;
      current.put(context.spec(), getOwnList.get());
      finishRound(current);
    }
  }

  private boolean isRoundDue(ShardConfiguration next, long elapsedNanos) {
    boolean isActive = isAwaitingPromotion || hasAcceptedOffer;
    long intervalNanos =
        isActive || !next.equals(configuration) ? ACTIVE_INTERVAL_NANOS : getCheckIntervalNanos();
    long delayNanos =
        isActive || next.hasMove(MoveKind.COPY) ? 0 : RetainedSnapshot.getCheckDelayNanos(context);
    return elapsedNanos >= intervalNanos + delayNanos
        && context.loop().nanoTime() - lastIdleNanoTime >= delayNanos;
  }

  private long getCheckIntervalNanos() {
    return isPromotionNear(configuration)
        ? HANDOVER_INTERVAL_NANOS
        : RetainedSnapshot.getCheckIntervalNanos(cuts.getMonitoredCuts());
  }

  /**
   * The log of a retired replica ends with its own removal at the latest, so it goes by the
   * topology.
   */
  private ShardConfiguration findConfiguration() {
    return isRetired()
        ? new ShardConfiguration(
            -1, listMembers().stream().limit(ShardConfiguration.VOTER_COUNT).toList(), null)
        : context.log().getCommittedConfiguration();
  }

  boolean isRetired() {
    return !listMembers().contains(context.spec());
  }

  private List<ReplicaSpec> listMembers() {
    return topology.get().getReplicas(context.spec().shard());
  }

  /** A spare takes no cuts, since the voter that it replaces stays a member. */
  private static boolean hasLearner(ShardConfiguration configuration) {
    return configuration.move() != null
        && !configuration.isJoint()
        && !configuration.hasMove(MoveKind.SPARE);
  }

  /** The learner of a {@link MoveKind#RETURN} can be silent for hours. */
  private boolean isPromotionNear(ShardConfiguration candidate) {
    return hasLearner(candidate)
        && (candidate.hasMove(MoveKind.COPY) || context.loop().nanoTime() < caughtUpEndNanoTime);
  }

  private void finishRound(Map<ReplicaSpec, Reply> current) {
    if (isRecordingHolders) {
      recorder.recordHolders(current);
    }
    if (hasMajorityOfLists(current)) {
      cuts.replicateNamedCuts();
    }
    SplitCuts splitCuts = new SplitCuts(configuration.voters(), current);
    for (RetainedSnapshot cut : cuts.getReplicatedCuts()) {
      Collection<List<ReplicaSpec>> candidatesBySite =
          new HolderPlacement(cut.getId(), configuration.voters(), current)
              .findCandidatesBySite(context.spec());
      candidatesBySite.forEach(candidates -> offerCut(cut, candidates));
      if (candidatesBySite.isEmpty() && !context.spec().equals(context.log().findPrimary())) {
        offerCut(cut, splitCuts.findCandidates(cut.getId()));
      }
    }
    if (hasLearner(configuration)) {
      CutHandover handover = new CutHandover(configuration, current);
      cuts.getMonitoredCuts().stream()
          .filter(cut -> handover.isCopyDue(cut.getId()))
          .forEach(cut -> offerCut(cut, List.of(handover.getLearner())));
      boolean isPermitted =
          handover.permitsPromotion(context.loop().nanoTime() - configurationStartNanoTime);
      promotableVersion = isPermitted ? configuration.version() : -1;
    }
  }

  private boolean hasAllReplies(Map<ReplicaSpec, Reply> current) {
    return configuration.getMembers().stream()
        .allMatch(member -> member.equals(context.spec()) || current.containsKey(member));
  }

  private boolean hasMajorityOfLists(Map<ReplicaSpec, Reply> current) {
    List<ReplicaSpec> voters = configuration.voters();
    return voters.stream().map(current::get).filter(Reply.SnapshotList.class::isInstance).count()
        > voters.size() / 2;
  }

  private void startRound(ShardConfiguration next) {
    if (!next.equals(configuration)) {
      configuration = next;
      configurationStartNanoTime = context.loop().nanoTime();
    }
    hasAcceptedOffer = false;
    Map<ReplicaSpec, Reply> current = new HashMap<>();
    replies = current;
    roundStartNanoTime = context.loop().nanoTime();
    for (ReplicaSpec replica : configuration.getMembers()) {
      if (!replica.equals(context.spec())) {
        links.callPeer(
            replica.id(),
            new SnapshotRequest.ListSnapshots(),
            reply -> {
              current.put(replica, reply);
              if (reply instanceof Reply.SnapshotList list) {
                cuts.reconcileNamedCuts(list);
                publisher.adoptNames(list);
              }
            });
        cuts.getUnrenewedExportCuts().forEach(cut -> checkRelease(cut, replica));
        if (replica.equals(context.log().findPrimary())) {
          // The primary records each named cut that is offered to it.
          cuts.getMonitoredCuts().stream()
              .filter(recorder::isUnrecorded)
              .forEach(cut -> checkRelease(cut, replica));
        }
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
          } else {
            hasAcceptedOffer |= reply instanceof Reply.Reached;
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
    cuts.renew(new SnapshotRequest.RenewSnapshot(cut.getId(), 0, true));
  }
}
