package io.cellgate.replication.consensus;

import static io.cellgate.replication.EntryId.LOG_ORDER;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.HistoryComparison;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.consensus.RaftMessage.VoteKind;
import io.cellgate.replication.consensus.RaftMessage.VoteRequest;
import io.cellgate.replication.consensus.RaftMessage.VoteResponse;
import io.cellgate.replication.log.EntryLog;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** This replica as voter and as candidate. journal/failover-timing.md explains the timings. */
final class Election {
  private static final long TIMEOUT_NANOS = ReplicatedLog.LEASE_NANOS + MILLISECONDS.toNanos(50);
  private static final long TIMEOUT_STAGGER_NANOS = MILLISECONDS.toNanos(100);
  private static final long INELIGIBLE_DELAY_NANOS = MILLISECONDS.toNanos(400);
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(200);
  private static final long RETRY_STAGGER_NANOS = MILLISECONDS.toNanos(40);
  private static final long JITTER_NANOS = MILLISECONDS.toNanos(40);
  private static final long YIELD_NANOS = MILLISECONDS.toNanos(300);
  private static final long EARLY_STAGGER_NANOS = MILLISECONDS.toNanos(50);

  /**
   * A lease, plus the drift by which a router's clock can understate a suspension of its holder.
   */
  private static final long PROMISE_NANOS = ReplicatedLog.LEASE_NANOS + MILLISECONDS.toNanos(100);

  /** Without it, one campaign could collect its votes across the reverts of two voters. */
  private static final long VOTE_LIFETIME_NANOS = SECONDS.toNanos(10);

  private final LocalReplica replica;
  private final EntryLog log;

  /** The previous process may have promised a lease that lasts until this time. */
  private final long restartLeaseExpiry;

  /**
   * What each replica last said in a vote response or an acknowledgement, for {@link
   * #describeReplicas}.
   */
  private final Map<Integer, RecoveryState> reportedRecoveryStates = new HashMap<>();

  private final Map<Integer, Long> reportedIncarnations = new HashMap<>();

  /** By voter, how this log relates to the commit in its last response, for the status. */
  private final Map<Integer, HistoryComparison> comparisons = new TreeMap<>();

  /** Whether a candidate's log was in a later recovery epoch than this one, for the status. */
  private boolean missedRecovery;

  private long promisedLeaseExpiry = Long.MIN_VALUE;
  private long deadline;
  private int lastPrimary = -1;

  /** The primary or candidate for which {@link #deadline} waits, or -1. */
  private int awaitedReplica = -1;

  /** No primary relies for its lease on this replica, or on its voters, after this time. */
  private long promiseEnd;

  /** By candidate, the pre-votes that a lease forbade. The candidate may notice a failure first. */
  private final Map<Integer, DeniedRequest> deniedPreVotes = new TreeMap<>();

  /** The term of the last pre-vote that this replica granted. */
  private long preVotedTerm = -1;

  /** True at start too. No vote is repeated, since a candidate's disk may have been rolled back. */
  private boolean votedInTerm = true;

  /** Whether this replica has delayed its next campaign for another candidate. It does so once. */
  private boolean hasDeferredCampaign;

  /**
   * One round of requests and its answers.
   *
   * @param incarnations names, by replica, the processes that ran before the campaign began
   * @param unconfirmedVoters the verified voters whose commits this log is not known to contain
   * @param expiry the proof time from which its votes are void
   */
  private record Campaign(
      VoteRequest request,
      Quorum grants,
      Map<Integer, Long> incarnations,
      BitSet unconfirmedVoters,
      long expiry) {}

  private record Grant(int candidate, VoteResponse response) {}

  private record DeniedRequest(VoteRequest request, long time) {}

  /** A won election. Before {@code deferralEnd}, an earlier primary may still have a lease. */
  record Victory(boolean transferred, long deferralEnd) {}

  private @Nullable Campaign preVote;

  /** Stays open during later pre-votes, so that slow disks or links still complete an election. */
  private @Nullable Campaign vote;

  /** A vote that waits for its term to be durable. */
  private @Nullable Grant unsentGrant;

  Election(LocalReplica replica, boolean newCluster, long now) {
    this.replica = replica;
    this.log = replica.log;
    this.restartLeaseExpiry = newCluster ? now : now + ReplicatedLog.LEASE_NANOS;
    this.promiseEnd = newCluster ? now : now + PROMISE_NANOS;
    this.deadline = newCluster && getRank(replica.index) == 0 ? now : now + computeTimeout();
  }

  /** Enters a newer term, in which this replica has not voted. */
  void startTerm(long term) {
    replica.startTerm(term);
    votedInTerm = false;
    preVote = null;
    vote = null;
    unsentGrant = null;
  }

  /** Forgets all campaigns and votes, which a revert may have made outdated. */
  void startIncarnation() {
    votedInTerm = true;
    preVote = null;
    vote = null;
    unsentGrant = null;
  }

  /** Promises the current primary that no successor with this vote writes within a lease length. */
  void promiseLease(int primary, long now) {
    promisedLeaseExpiry = now + ReplicatedLog.LEASE_NANOS;
    promiseEnd = now + PROMISE_NANOS;
    comparisons.clear();
    missedRecovery = false;
    awaitTimeout(primary, now);
  }

  /** Ends any campaign, and starts none before an election timeout without {@code primary}. */
  void awaitTimeout(int primary, long now) {
    lastPrimary = primary;
    awaitedReplica = primary;
    votedInTerm = true;
    hasDeferredCampaign = false;
    preVote = null;
    vote = null;
    deadline = now + computeTimeout();
  }

  /** Stops waiting for a primary or a candidate that has probably failed. */
  void checkAwaitedReplica(long now) {
    if (!isSuspected(awaitedReplica) || isBoundByLease(now)) {
      return;
    }
    awaitedReplica = -1;
    hasDeferredCampaign = false;
    long rank =
        IntStream.of(replica.getMembership().voters)
            .filter(voter -> getRank(voter) < getRank(replica.index) && !isSuspected(voter))
            .count();
    deadline = Math.min(deadline, now + getIneligibleDelay() + rank * EARLY_STAGGER_NANOS);
    deniedPreVotes.forEach((candidate, denied) -> {
      if (now - denied.time() < RETRY_NANOS) {
        onPreVoteRequest(candidate, denied.request(), now);
      }
    });
    deniedPreVotes.clear();
  }

  private boolean isSuspected(int peer) {
    return peer >= 0 && peer != replica.index && replica.host.isSuspected(peer);
  }

  void recordDeniedRequest(int candidate, VoteRequest request, long now) {
    if (request.kind() == VoteKind.PRE_VOTE) {
      deniedPreVotes.put(candidate, new DeniedRequest(request, now));
    }
  }

  private long computeTimeout() {
    return TIMEOUT_NANOS + getIneligibleDelay() + computeStagger(TIMEOUT_STAGGER_NANOS);
  }

  private long getIneligibleDelay() {
    return replica.canLead() && !replica.host.isDiskStalled() ? 0 : INELIGIBLE_DELAY_NANOS;
  }

  private long computeStagger(long stepNanos) {
    int ownRank = getRank(replica.index);
    int rank = lastPrimary >= 0 && getRank(lastPrimary) < ownRank ? ownRank - 1 : ownRank;
    return rank * stepNanos + replica.host.getRandom().nextLong(JITTER_NANOS);
  }

  private int getRank(int replicaIndex) {
    return replica.getMembership().getRank(replicaIndex);
  }

  /**
   * A learner, and a replica whose removal may be uncommitted, can have the only log that wins an
   * election. They campaign without counting themselves.
   */
  private boolean mayCampaign() {
    return replica.getMembership().findMemberIndex(replica.index) >= 0
        || !replica.isConfigurationCommitted();
  }

  void extendDeadline(long nanos) {
    deadline += nanos;
  }

  long getDeadline() {
    return deadline;
  }

  /**
   * Returns whether a primary that is probably running forbids granting {@code request}. A granted
   * pre-vote stands although the primary has returned, since the candidate's new term deposes it.
   */
  boolean isBoundByLease(VoteRequest request, long now) {
    boolean isExempt =
        request.kind() == VoteKind.TRANSFER
            || (request.kind() == VoteKind.VOTE && request.term() == preVotedTerm);
    return isExempt ? now < restartLeaseExpiry : isBoundByLease(now);
  }

  private boolean isBoundByLease(long now) {
    return now < restartLeaseExpiry || (now < promisedLeaseExpiry && !isSuspected(lastPrimary));
  }

  void deny(int candidate, VoteRequest request) {
    replica.host.send(candidate, createResponse(request, /* granted= */ false));
  }

  private VoteResponse createResponse(VoteRequest request, boolean granted) {
    RecoveryState state = getRecoveryState(request);
    if (!granted) {
      return new VoteResponse(log.getTerm(), request, granted, state, replica.incarnation);
    }
    EntryId committed = replica.getKnownCommit();
    if (replica.canDiscardCommit(committed, request.last())) {
      committed = EntryId.NONE;
    }
    return new VoteResponse(
        log.getTerm(),
        request,
        granted,
        state,
        replica.incarnation,
        committed,
        log.getTermStarts(),
        log.getLast(),
        Math.max(0, promiseEnd - replica.host.nanoTime()));
  }

  /** Returns how this replica's vote counts for {@code request}, which may be its own. */
  private RecoveryState getRecoveryState(VoteRequest request) {
    if (!replica.acceptsLossFor(request.last())) {
      return replica.getDiskState();
    }
    return request.kind() == VoteKind.PRE_VOTE
        ? replica.getPreVoteState()
        : replica.getRecoveryState();
  }

  void onPreVoteRequest(int candidate, VoteRequest request, long now) {
    int logOrder = LOG_ORDER.compare(request.last(), log.getLast());
    missedRecovery |=
        RecoveryEpoch.fromTerm(request.last().term())
            > RecoveryEpoch.fromTerm(log.getLast().term());
    // While a term is being synced, its election is still in progress.
    boolean granted =
        acceptsLog(request.last()) && request.term() > log.getTerm() && log.isTermDurable();
    replica.host.send(candidate, createResponse(request, granted));
    if (granted) {
      preVotedTerm = request.term();
    }
    if (hasDeferredCampaign) {
      return;
    }
    if (granted
        && (preVote == null || logOrder > 0 || getRank(candidate) < getRank(replica.index))) {
      hasDeferredCampaign = true;
      awaitedReplica = candidate;
      preVote = null;
      deadline = Math.max(deadline, now + YIELD_NANOS);
    } else if (logOrder < 0
        && !divergesFromMajority()
        && preVote == null
        && vote == null
        && !replica.host.isSlow()) {
      // When every survivor's vote is needed, only the longest log can win.
      deadline = now;
    }
  }

  /** Handles a request whose term is not above this replica's, and returns whether it grants it. */
  boolean onVoteRequest(int candidate, VoteRequest request) {
    boolean granted = request.term() == log.getTerm() && !votedInTerm && acceptsLog(request.last());
    if (granted) {
      votedInTerm = true;
      unsentGrant = new Grant(candidate, createResponse(request, /* granted= */ true));
    } else {
      deny(candidate, request);
    }
    return granted;
  }

  /**
   * Neither branch of a fork is the newer one. The candidate counts such a vote as an empty disk.
   */
  private boolean acceptsLog(EntryId candidateLast) {
    return LOG_ORDER.compare(candidateLast, log.getLast()) >= 0
        || (candidateLast.term() == log.getLast().term() && log.hasForkAt(candidateLast));
  }

  void recordRecoveryState(int peer, RecoveryState recoveryState) {
    // Each acknowledgement repeats it, and a store would dirty a card for the collector.
    if (reportedRecoveryStates.get(peer) != recoveryState) {
      reportedRecoveryStates.put(peer, recoveryState);
    }
  }

  void onVoteResponse(int voter, VoteResponse response, long now) {
    promiseEnd = Math.max(promiseEnd, now + Math.min(response.promiseNanos(), PROMISE_NANOS));
    reportedRecoveryStates.put(voter, response.recoveryState());
    reportedIncarnations.put(voter, response.incarnation());
    boolean lacksCommit =
        log.getTermStarts().excludesEntry(response.committed(), response.termStarts())
            || log.hasForkAt(response.committed());
    boolean isOnOtherBranch =
        response.last().term() == log.getLast().term() && !log.mayContain(response.last());
    boolean hasCommit =
        !lacksCommit && log.getTermStarts().coversIndex(response.committed().index());
    boolean contradicts =
        response.recoveryState() != RecoveryState.LOSS_ACCEPTED && (lacksCommit || isOnOtherBranch);
    // A log lists no terms between a snapshot and the next append.
    boolean isInLastTerm = !lacksCommit && response.committed().term() == log.getLast().term();
    // The entries can reach further back than the listed terms, as in a converted log.
    boolean isContained =
        hasCommit || isInLastTerm || (!lacksCommit && log.hasEntry(response.committed()));
    if (contradicts) {
      comparisons.put(voter, HistoryComparison.DIVERGES);
    } else {
      comparisons.put(
          voter,
          response.granted() && isContained
              ? HistoryComparison.CONTAINS
              : HistoryComparison.UNKNOWN);
    }
    boolean isPreVote = response.request().kind() == VoteKind.PRE_VOTE;
    Campaign campaign = isPreVote ? preVote : vote;
    if (!response.granted() || campaign == null || !campaign.request().equals(response.request())) {
      return;
    }
    if (response.recoveryState() == RecoveryState.VERIFIED && !hasCommit) {
      campaign.unconfirmedVoters().set(voter);
    }
    // Such a voter can follow this log only from an empty disk. At most two miss a forced recovery.
    RecoveryState countedState = contradicts ? RecoveryState.EMPTY : response.recoveryState();
    // Otherwise successive restores of old disks could add up to the votes of all replicas.
    boolean ranBeforeCampaign =
        Objects.equals(campaign.incarnations().get(voter), response.incarnation());
    if (isPreVote || ranBeforeCampaign || response.recoveryState().countsTowardMajority()) {
      campaign.grants().set(voter, countedState, 0);
    }
  }

  /** Advances the election. Returns how this replica has won the current term, or null. */
  @Nullable Victory poll(long now) {
    if (unsentGrant != null && log.isTermDurable()) {
      replica.host.send(unsentGrant.candidate(), unsentGrant.response());
      awaitTimeout(lastPrimary, now);
      awaitedReplica = unsentGrant.candidate();
      unsentGrant = null;
      hasDeferredCampaign = true;
    }
    if (vote != null && replica.toProofTime(now) >= vote.expiry()) {
      vote = null;
    }
    if (vote != null && log.isTermDurable() && hasQuorum(vote)) {
      boolean transferred = vote.request().kind() == VoteKind.TRANSFER;
      awaitTimeout(replica.index, now);
      // A TimeoutNow is a LeaseRelease too.
      return new Victory(transferred, transferred ? now : computeDeferralEnd(now));
    }
    if (now >= deadline) {
      scheduleRetry(now);
      hasDeferredCampaign = false;
      if (log.isTermDurable() && !replica.host.isDiskStalled() && mayCampaign()) {
        preVote = startCampaign(log.getTerm() + 1, VoteKind.PRE_VOTE, now);
      }
    }
    if (preVote != null && hasWonPreVote(preVote)) {
      long term =
          preVote.grants().includes(RecoveryState.LOSS_ACCEPTED)
              ? replica.chooseRecoveryTerm()
              : log.getTerm() + 1;
      startVote(term, VoteKind.VOTE, now);
    }
    return null;
  }

  /**
   * Every lease rests on the promise of one of the voters. Earlier primaries may also have closed,
   * and served, positions up to a lease above the last entry.
   */
  private long computeDeferralEnd(long now) {
    long positionLimit = log.getLast().position() + ReplicatedLog.LEASE_NANOS;
    long waitNanos = positionLimit - replica.clock.getPosition();
    // The process can stall between two clock readings, so the monotonic one comes last.
    return Math.max(promiseEnd, waitNanos > 0 ? replica.host.nanoTime() + waitNanos : now);
  }

  /**
   * A restored log may have left the shard's history before the first term that it lists. A
   * majority of verified replicas can elect one of themselves instead.
   */
  private boolean hasQuorum(Campaign campaign) {
    return campaign.grants().getValue() != Quorum.NONE
        && (replica.isVerified()
            || !replica
                .getMembership()
                .isMajorityOfAnyHalf(campaign.unconfirmedVoters()::get, /* extraCount= */ 0));
  }

  private boolean hasWonPreVote(Campaign campaign) {
    if (!hasQuorum(campaign)) {
      return false;
    }
    Quorum grants = campaign.grants();
    if (grants.includes(RecoveryState.LOSS_ACCEPTED)) {
      // Empty replicas must not outvote a running replica that has data.
      return IntStream.of(replica.getMembership().voters)
          .allMatch(voter -> grants.hasValue(voter) || !replica.host.isConnected(voter));
    }
    // A new cluster's first election needs every replica, so the preferred one may as well win it.
    return log.getTerm() > 0 || getRank(replica.index) == 0;
  }

  /**
   * Requests votes while the term is being synced. This replica does not win before it is durable.
   */
  void startVote(long term, VoteKind kind, long now) {
    startTerm(term);
    votedInTerm = true;
    scheduleRetry(now);
    vote = startCampaign(term, kind, now);
  }

  private void scheduleRetry(long now) {
    long delayNanos = divergesFromMajority() ? TIMEOUT_NANOS : RETRY_NANOS;
    deadline = now + delayNanos + computeStagger(RETRY_STAGGER_NANOS);
  }

  /** Such a candidate cannot win, and each of its requests can end another's campaign. */
  private boolean divergesFromMajority() {
    return replica
        .getMembership()
        .isMajorityOfAnyHalf(
            voter -> comparisons.get(voter) == HistoryComparison.DIVERGES, /* extraCount= */ 0);
  }

  private Campaign startCampaign(long term, VoteKind kind, long now) {
    VoteRequest request = new VoteRequest(term, kind, replica.incarnation, log.getLast());
    Quorum grants = new Quorum(replica.getMembership());
    for (int voter : replica.getMembership().voters) {
      if (voter == replica.index) {
        grants.set(voter, getRecoveryState(request), 0);
      } else {
        replica.host.send(voter, request);
      }
    }
    long expiry = replica.toProofTime(now) + VOTE_LIFETIME_NANOS;
    return new Campaign(request, grants, Map.copyOf(reportedIncarnations), new BitSet(), expiry);
  }

  /**
   * Returns whether {@code voter} may copy this log. If the histories differ, or only a forced
   * recovery can restart the shard, a copy could undo the operator's choice of a history.
   */
  boolean canServeLog(int voter) {
    RecoveryState ownState = replica.getPreVoteState();
    return (ownState == RecoveryState.VERIFIED || ownState == RecoveryState.UNVERIFIED)
        && !missedRecovery
        && (reportedRecoveryStates.get(voter) == RecoveryState.EMPTY
            ? comparisons.containsKey(voter)
            : comparisons.get(voter) == HistoryComparison.CONTAINS)
        && !comparisons.containsValue(HistoryComparison.DIVERGES)
        && !reportedRecoveryStates.containsValue(RecoveryState.LOSS_ACCEPTED)
        && !replica
            .getMembership()
            .isMajorityOfAnyHalf(
                peer -> reportedRecoveryStates.get(peer) == RecoveryState.EMPTY,
                /* extraCount= */ 0);
  }

  /** Describes the quorum rule, and each replica as this one last saw it. */
  String describeReplicas() {
    int replicaCount = ShardConfiguration.VOTER_COUNT;
    int majority = Quorum.getMajority(replicaCount);
    String rule =
        "a quorum is %d verified replicas, or all %d with at most %d empty disks; "
            .formatted(majority, replicaCount, replicaCount - majority);
    reportedRecoveryStates.put(replica.index, replica.getPreVoteState());
    StringJoiner description = new StringJoiner(", ", rule, "");
    for (int index : replica.getMembership().voters) {
      RecoveryState recoveryState = reportedRecoveryStates.get(index);
      String state = recoveryState == null ? "has not answered" : recoveryState.description;
      if (comparisons.get(index) == HistoryComparison.DIVERGES) {
        state = "has committed another history";
      }
      boolean reachable = index == replica.index || replica.host.isConnected(index);
      description.add(
          replica.peers.getSpec(index).id() + " " + (reachable ? state : "is unreachable"));
    }
    String historyRule =
        missedRecovery || comparisons.containsValue(HistoryComparison.DIVERGES)
            ? "; a replica with commits that the newest log lacks counts as an empty disk"
            : "";
    StringJoiner containedReplicas =
        new StringJoiner(", ", "; this log has the commits of ", "").setEmptyValue("");
    getComparisons().entrySet().stream()
        .filter(entry -> entry.getValue() == HistoryComparison.CONTAINS)
        .forEach(entry -> containedReplicas.add(entry.getKey()));
    return description.toString() + containedReplicas + historyRule + replica.describeRequiredLog();
  }

  /** Returns, by replica id, how this log relates to the commits of the connected voters. */
  Map<String, HistoryComparison> getComparisons() {
    Map<String, HistoryComparison> comparisonsById = new LinkedHashMap<>();
    comparisons.forEach((voter, comparison) -> {
      if (replica.host.isConnected(voter)) {
        comparisonsById.put(replica.peers.getSpec(voter).id(), comparison);
      }
    });
    return comparisonsById;
  }
}
