package io.cellgate.replication.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.position.PositionClock;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.ClosedPosition;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.replication.ShardConfiguration;
import io.cellgate.replication.consensus.Verification.Evidence;
import io.cellgate.replication.log.EntryLog;
import io.cellgate.replication.log.LogGap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The state of this replica that outlasts roles: its log, commit point, proofs and standing. */
public final class LocalReplica {
  /**
   * Shorter than the command's wait for a primary, so that no recovery starts after it has failed.
   */
  private static final long ACCEPTANCE_TIMEOUT_NANOS = SECONDS.toNanos(55);

  private static final int MAX_PENDING_PROOFS = 1024;
  private static final long MAX_ELIGIBLE_APPLY_LAG_NANOS = SECONDS.toNanos(2);

  final PeerTable peers;
  final int index;

  final EntryLog log;
  final PositionClock clock;
  final ConsensusHost host;
  final ReplicatedLog.Listener listener;

  /** Identifies this run of the process, or its part since the last suspected revert. */
  long incarnation;

  private record PendingProof(long time, long index) {}

  /** Entries of the current term's primary that were created after a proof time here. */
  private final Deque<PendingProof> pendingProofs = new ArrayDeque<>();

  private PendingProof lastProof = new PendingProof(Long.MIN_VALUE, 0);

  /** The first committed entry known to have been created after this process started. */
  private long verifyingIndex = Long.MAX_VALUE;

  /** Only {@link #applyEvent} changes it. */
  private Verification verification;

  /** The recovery epoch in which an operator accepted data loss, or -1. */
  private long lossEpoch = -1;

  private long acceptanceDeadline = Long.MIN_VALUE;
  private long minRecoveryEpoch;

  /** The last entry of the newest log that the operator saw. Its loss was not accepted. */
  private EntryId requiredLast = EntryId.NONE;

  private EntryId committed = EntryId.NONE;
  private ClosedPosition closed = ClosedPosition.NONE;

  /** What the primary of {@link #pendingTerm} has announced, although it may be uncommitted. */
  private ClosedPosition pendingClosed = ClosedPosition.NONE;

  private long pendingMatchIndex;
  private long pendingTerm;
  private long announcedIndex;
  private long appliedPosition;
  private long pulledIndex;
  private long missedNanos;
  private boolean draining;
  private final ShardConfiguration knownConfiguration;
  private Membership membership;

  /**
   * Creates the replica {@code spec}, which uses {@code knownVoters} until it has a configuration.
   */
  public LocalReplica(
      ReplicaSpec spec,
      List<ReplicaSpec> knownVoters,
      PeerTable peers,
      EntryLog log,
      PositionClock clock,
      ConsensusHost host,
      ReplicatedLog.Listener listener) {
    this.peers = peers;
    this.knownConfiguration = new ShardConfiguration(0, knownVoters, null);
    this.membership = new Membership(knownConfiguration, peers);
    this.index = peers.register(spec);
    this.incarnation = host.getRandom().nextLong();
    this.log = log;
    this.clock = clock;
    this.host = host;
    this.listener = listener;
    this.verification =
        new Verification.Trusted(
            log.isInitialized() ? RecoveryState.UNVERIFIED : RecoveryState.EMPTY);
    clock.observe(log.getLast().position());
  }

  /**
   * Returns the last configuration in the log, committed or not. It is the same object until that
   * changes.
   */
  @SuppressWarnings("ReferenceEquality")
  public Membership getMembership() {
    ShardConfiguration last = getConfigurationAt(log.getLast().index());
    if (last != membership.configuration) {
      membership = new Membership(last, peers);
    }
    return membership;
  }

  public ShardConfiguration getCommittedConfiguration() {
    return getConfigurationAt(committed.index());
  }

  boolean isConfigurationCommitted() {
    return getCommittedConfiguration().version() == getMembership().configuration.version();
  }

  private ShardConfiguration getConfigurationAt(long entryIndex) {
    return Objects.requireNonNullElse(log.findConfiguration(entryIndex), knownConfiguration);
  }

  /** Returns the nodes of the other voters. */
  public List<String> listPeerNodeIds() {
    return Arrays.stream(getMembership().voters)
        .filter(voter -> voter != index)
        .mapToObj(voter -> peers.getSpec(voter).nodeId())
        .toList();
  }

  /** Returns how many voters this replica reaches in both directions, itself included. */
  int countReachedVoters() {
    int count = 0;
    for (int voter : getMembership().voters) {
      count += reaches(voter) ? 1 : 0;
    }
    return count;
  }

  /** Returns whether this replica reaches a voter in each site. */
  boolean reachesAllSites() {
    return countReachedVoters() == getMembership().voters.length
        || listSites(this::reaches).containsAll(listSites(_ -> true));
  }

  boolean isOnlyVoterInSite() {
    return !listSites(voter -> voter != index).contains(peers.getSpec(index).site());
  }

  private boolean reaches(int replica) {
    return replica == index || host.isReachable(replica);
  }

  private List<String> listSites(IntPredicate voterFilter) {
    return Arrays.stream(getMembership().voters)
        .filter(voterFilter)
        .mapToObj(voter -> peers.getSpec(voter).site())
        .toList();
  }

  /**
   * Returns how this replica counts in the current term. Accepted loss counts only in a later
   * recovery epoch, so that no entry is discarded without a change of the epoch.
   */
  RecoveryState getRecoveryState() {
    return RecoveryEpoch.fromTerm(log.getTerm()) > lossEpoch ? getPreVoteState() : getDiskState();
  }

  /** Returns how this replica counts in a pre-vote, whose winner can start a recovery epoch. */
  RecoveryState getPreVoteState() {
    return lossEpoch >= 0 ? RecoveryState.LOSS_ACCEPTED : getDiskState();
  }

  /** Returns how this replica counts without an acceptance of data loss. */
  RecoveryState getDiskState() {
    return verification.diskState();
  }

  /** Returns whether an operator has accepted continuing from a log that ends at {@code last}. */
  boolean acceptsLossFor(EntryId last) {
    return lossEpoch >= 0 && EntryId.LOG_ORDER.compare(last, requiredLast) >= 0;
  }

  /**
   * Returns whether an operator lets this verified replica discard {@code commit} for a log that
   * ends at {@code last}. Its vote starts no recovery epoch, so that log must be in a later one. So
   * must {@link #requiredLast}: an abandoned log that the operator did not see can have any epoch.
   */
  boolean canDiscardCommit(EntryId commit, EntryId last) {
    return isVerified()
        && host.nanoTime() < acceptanceDeadline
        && EntryId.LOG_ORDER.compare(last, requiredLast) >= 0
        && RecoveryEpoch.fromTerm(requiredLast.term()) > RecoveryEpoch.fromTerm(commit.term());
  }

  /** Returns a suffix for the status if the recovery waits for a newer log than this replica's. */
  String describeRequiredLog() {
    return lossEpoch < 0 || acceptsLossFor(log.getLast())
        ? ""
        : "; the forced recovery needs a log that reaches index %d of term %d"
            .formatted(requiredLast.index(), requiredLast.term());
  }

  public Verification getVerification() {
    return verification;
  }

  /** Returns whether {@link #getDiskState} is {@link RecoveryState#VERIFIED}. */
  boolean isVerified() {
    return getDiskState() == RecoveryState.VERIFIED;
  }

  public boolean isSpare() {
    return getMembership().isSpare(index);
  }

  /** See {@link ReplicatedLog#isVotingSpare}. */
  public boolean isVotingSpare() {
    return isVerified() && isSpare() && getMembership().isVoter(index);
  }

  /** Applies {@code event} to the verification state, and ends what the new state invalidates. */
  public void applyEvent(Verification.Event event) {
    boolean wasVerified = isVerified();
    verification = verification.applyEvent(event);
    if (event instanceof Verification.AlarmRaised) {
      // A revert can restore an acceptance of data loss whose recovery has already ended.
      withdrawAcceptance();
    }
    if (isVerified() && !wasVerified) {
      lossEpoch = -1;
      log.markInitialized();
    }
  }

  /** Withdraws all trust in the disk, as a restart without a rollback-detection record does. */
  void startIncarnation() {
    incarnation = host.getRandom().nextLong();
    pendingProofs.clear();
    verifyingIndex = Long.MAX_VALUE;
    applyEvent(Evidence.INCARNATION_STARTED);
  }

  /** Converts the present monotonic time {@code now} to {@link PositionClock#getProofTime}. */
  long toProofTime(long now) {
    return now + missedNanos;
  }

  /** Reads the missed time, and returns a monotonic time that is not before that reading. */
  long readClock() {
    missedNanos = clock.getMissedNanos();
    return host.nanoTime();
  }

  /** See {@link ReplicatedLog#acceptDataLoss}. */
  public void acceptDataLoss(EntryId newestLast, long minEpoch) {
    acceptanceDeadline = host.nanoTime() + ACCEPTANCE_TIMEOUT_NANOS;
    requiredLast = newestLast;
    minRecoveryEpoch = minEpoch;
    if (!isVerified()) {
      lossEpoch = RecoveryEpoch.fromTerm(Math.max(log.getTerm(), newestLast.term()));
    }
  }

  /**
   * Returns the term of an election that discards entries. The acceptances of its voters suffice,
   * so this replica may have received no {@link #minRecoveryEpoch}.
   */
  long chooseRecoveryTerm() {
    long minEpoch = Math.max(minRecoveryEpoch, host.getGenerationEpoch());
    return RecoveryEpoch.chooseNextTerm(log.getTerm(), minEpoch, host.getRandom());
  }

  /** Ends an acceptance of data loss that has started no recovery epoch by its deadline. */
  void expireAcceptance(long now) {
    if (now >= acceptanceDeadline && RecoveryEpoch.fromTerm(log.getTerm()) <= lossEpoch) {
      withdrawAcceptance();
    }
  }

  private void withdrawAcceptance() {
    acceptanceDeadline = Long.MIN_VALUE;
    lossEpoch = -1;
  }

  public boolean isDraining() {
    return draining;
  }

  public void setDraining(boolean draining) {
    this.draining = draining;
  }

  /**
   * Returns whether this replica is willing to be primary, and could serve soon after an election.
   * For a learner this decides its promotion, which does not wait until a slow host recovers.
   */
  boolean isEligible() {
    return !draining
        && !hasGap()
        && !(host.isSlow() && getMembership().isVoter(index))
        && committed.position() - appliedPosition <= MAX_ELIGIBLE_APPLY_LAG_NANOS;
  }

  /** Returns whether this replica is eligible, and neither a learner nor about to be removed. */
  boolean canLead() {
    return isEligible() && getMembership().isLastingVoter(index);
  }

  public EntryId getCommitted() {
    return committed;
  }

  /** Like {@link #getCommitted}, but includes what an earlier process has recorded. */
  EntryId getKnownCommit() {
    EntryId recorded = log.getRecordedCommit();
    return recorded.index() > committed.index() ? recorded : committed;
  }

  /** Returns the last committed entry that the state machine can reach, which precedes any gap. */
  public EntryId getApplicable() {
    LogGap gap = log.findGap();
    return gap == null ? committed : gap.previous();
  }

  public boolean hasGap() {
    return log.findGap() != null;
  }

  /** Only committed entries are skipped. Consensus treats the end of a gap as the log's base. */
  void adoptSkippedCommit() {
    if (log.getContiguousBase().index() > committed.index()) {
      committed = log.getContiguousBase();
    }
  }

  /** Ends the log before its gap. This replica then counts as an empty disk. */
  void abandonGap() {
    log.abandonGap();
    committed = log.getLast();
    applyEvent(Evidence.GAP_ABANDONED);
    lastProof = new PendingProof(lastProof.time(), Math.min(lastProof.index(), committed.index()));
  }

  public ClosedPosition getClosedPosition() {
    return closed;
  }

  /**
   * Adopts the current primary's {@code offered} closed position, if its entry is committed. An
   * unverified replica adopts none: it may have lost the entries that refute a reverted primary's.
   */
  void offerClosedPosition(ClosedPosition offered) {
    if (!isVerified() || hasGap()) {
      return;
    }
    startPendingTerm();
    if (offered.index() <= pendingMatchIndex && offered.position() > pendingClosed.position()) {
      pendingClosed = offered;
    }
    if (offered.index() <= committed.index() && offered.position() > closed.position()) {
      closed = offered;
      listener.onClosedPosition();
    }
  }

  /**
   * Closes the positions up to the first uncommitted entry. A later primary keeps that entry, or
   * writes a lease above the committed one.
   *
   * @param matchIndex the log equals the current primary's through this index
   */
  void closeBelowNextEntry(long matchIndex) {
    startPendingTerm();
    pendingMatchIndex = matchIndex;
    long nextIndex = committed.index() + 1;
    if (nextIndex <= matchIndex && committed.term() == log.getTerm() && log.isInMemory(nextIndex)) {
      long position =
          Math.min(
              log.getEntry(nextIndex).position() - 1,
              committed.position() + ReplicatedLog.LEASE_NANOS);
      offerClosedPosition(new ClosedPosition(committed.index(), position));
    }
  }

  /** Makes the state machine look for entries to apply. */
  public void announceCommit() {
    listener.onCommit();
  }

  private void startPendingTerm() {
    if (pendingTerm != log.getTerm()) {
      pendingTerm = log.getTerm();
      pendingClosed = ClosedPosition.NONE;
      pendingMatchIndex = 0;
    }
  }

  /**
   * See {@link ReplicatedLog#findPendingEntries}. As in {@link #closeBelowNextEntry}, a later
   * primary keeps a prefix of these entries, and writes a lease above the committed one.
   */
  public @Nullable List<LogEntry> findPendingEntries(
      long appliedIndex, long position, int maxCount) {
    if (pendingTerm != log.getTerm()
        || committed.term() != pendingTerm
        || position > committed.position() + ReplicatedLog.LEASE_NANOS
        || !log.isInMemory(appliedIndex + 1)) {
      return null;
    }
    List<LogEntry> entries = new ArrayList<>();
    for (long entryIndex = appliedIndex + 1; entryIndex <= pendingMatchIndex; entryIndex++) {
      LogEntry entry = log.getEntry(entryIndex);
      if (entry.position() > position) {
        return entries;
      }
      if (entries.size() == maxCount) {
        return null;
      }
      entries.add(entry);
    }
    // A new Follower of the same term starts with a pendingMatchIndex below pendingClosed.
    boolean isClosed =
        (position <= pendingClosed.position() && pendingClosed.index() <= pendingMatchIndex)
            || (!entries.isEmpty() && entries.getLast().position() == position);
    return isClosed ? entries : null;
  }

  /** Returns a committed entry to the state machine, which thereby shows how far it has applied. */
  public LogEntry pullEntry(long entryIndex) {
    long applicableIndex = getApplicable().index();
    if (entryIndex > applicableIndex) {
      throw new IllegalArgumentException(
          "index %d is above the committed index %d".formatted(entryIndex, applicableIndex));
    }
    LogEntry entry = log.getEntry(entryIndex);
    appliedPosition = entry.position();
    pulledIndex = entryIndex;
    return entry;
  }

  /** Returns the index through which the state machine needs no cached entry. */
  long getReadIndex() {
    return log.isInMemory(pulledIndex + 1) ? pulledIndex : Long.MAX_VALUE;
  }

  /** Continues from {@code stored}, where the state machine stands at start or after a snapshot. */
  public void resumeAfter(EntryId stored, byte @Nullable [] storedConfiguration) {
    log.skipTo(stored);
    log.setStoredConfiguration(
        stored.index(),
        storedConfiguration == null ? null : ShardConfiguration.decode(storedConfiguration));
    clock.observe(stored.position());
    appliedPosition = stored.position();
    if (stored.index() > committed.index()) {
      committed = stored;
    }
    adoptSkippedCommit();
  }

  /** Records that the current primary created the entry {@code entryIndex} after {@code time}. */
  void addProof(long time, long entryIndex) {
    PendingProof latest = pendingProofs.isEmpty() ? lastProof : pendingProofs.getLast();
    if (time > latest.time() && entryIndex > latest.index()) {
      if (pendingProofs.size() == MAX_PENDING_PROOFS) {
        pendingProofs.removeLast();
      }
      pendingProofs.addLast(new PendingProof(time, entryIndex));
    }
  }

  /** Enters {@code term}, whose primary may replace the entries that pending proofs name. */
  void startTerm(long term) {
    log.setTerm(term);
    pendingProofs.clear();
  }

  /** Records that the current primary's log is committed through {@code commitIndex}. */
  void commitThrough(long commitIndex) {
    if (commitIndex > committed.index()) {
      committed = log.getId(commitIndex);
      log.recordCommit(committed);
    }
    while (!pendingProofs.isEmpty() && pendingProofs.getFirst().index() <= commitIndex) {
      lastProof = pendingProofs.removeFirst();
      verifyingIndex = Math.min(verifyingIndex, lastProof.index());
      if (!hasGap()) {
        listener.onFreshnessProof(lastProof.time(), lastProof.index());
      }
    }
    if (!isVerified() && log.getDurable().index() >= verifyingIndex) {
      // The disk must stop counting as empty first, or a power loss could find three empty ones.
      log.markInitialized();
      if (log.isInitialized()) {
        applyEvent(Evidence.DISK_IS_CURRENT);
      }
    }
    announceApplicable();
  }

  void announceApplicable() {
    long applicableIndex = getApplicable().index();
    if (applicableIndex > announcedIndex) {
      announcedIndex = applicableIndex;
      listener.onCommit();
    }
  }
}
