package io.cellgate.replication.consensus;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Counters;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.ReplicatedLog;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.replication.consensus.RaftMessage.Acknowledgement;
import io.cellgate.replication.consensus.RaftMessage.Append;
import io.cellgate.replication.consensus.RaftMessage.NewerTerm;
import io.cellgate.replication.consensus.RaftMessage.ProgressRequest;
import io.cellgate.replication.consensus.RaftMessage.Rejection;
import io.cellgate.replication.consensus.RaftMessage.TakeOver;
import io.cellgate.replication.consensus.RaftMessage.VoteKind;
import io.cellgate.replication.consensus.RaftMessage.VoteRequest;
import io.cellgate.replication.consensus.RaftMessage.VoteResponse;
import io.cellgate.replication.log.EntryLog;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raft for one copy, with no thread, timer, socket or write of its own. It owns the transitions
 * between roles: {@link Primary}, {@link Follower}, or neither while {@link Election} seeks a
 * primary.
 *
 * <p>The caller runs {@link #poll} after any other call, after the log's durable state advances,
 * and at the time that the last poll returned.
 */
public final class Consensus {
  private static final Logger LOGGER = LoggerFactory.getLogger(Consensus.class);

  private static final long MAX_STALL_EXTENSION_NANOS = SECONDS.toNanos(2);

  private final LocalCopy copy;
  private final EntryLog log;
  private final ConsensusHost host;
  private final ReplicationOptions options;
  private final Election election;
  private final LongAdder electionCount;
  private final LongAdder transferCount;
  private @Nullable Primary primary;
  private @Nullable Follower follower;

  public Consensus(LocalCopy copy, ReplicationOptions options, Counters counters) {
    this.copy = copy;
    this.log = copy.log;
    this.host = copy.host;
    this.options = options;
    boolean newCluster = log.getTerm() == 0 && log.isInitialized();
    this.election = new Election(copy, newCluster, host.nanoTime());
    this.electionCount = counters.getCounter("replication_elections_won_total");
    this.transferCount = counters.getCounter("replication_primary_transfers_total");
  }

  public void onMessage(int sender, RaftMessage message) {
    long now = host.nanoTime();
    switch (message) {
      case Append append -> onAppend(sender, append, now);
      case Acknowledgement acknowledgement -> {
        if (primary != null && acknowledgement.term() == log.getTerm()) {
          primary.onAcknowledgement(sender, acknowledgement, now);
        }
      }
      case Rejection rejection -> {
        if (primary != null && rejection.term() == log.getTerm()) {
          primary.onRejection(sender, rejection, now);
        }
      }
      case NewerTerm newer -> observeTerm(newer.term(), now);
      case VoteRequest request -> onVoteRequest(sender, request, now);
      case VoteResponse response -> {
        observeTerm(response.term(), now);
        election.onVoteResponse(sender, response);
      }
      case TakeOver takeOver -> {
        if (takeOver.term() == log.getTerm() && takeOver.last().equals(log.getLast())) {
          follower = null;
          election.startVote(log.getTerm() + 1, VoteKind.TRANSFER, now);
        }
      }
      case ProgressRequest request -> {
        if (primary != null) {
          primary.requestProgress(request.position(), request.needsEntry());
        }
      }
    }
  }

  private void onAppend(int sender, Append append, long now) {
    if (append.term() < log.getTerm()) {
      host.send(sender, new NewerTerm(log.getTerm()));
      return;
    }
    observeTerm(append.term(), now);
    if (getPrimaryIndex() >= 0 && getPrimaryIndex() != sender) {
      throw new IllegalStateException(
          "copies %d and %d are both primary of term %d"
              .formatted(getPrimaryIndex(), sender, append.term()));
    }
    if (follower == null) {
      follower = new Follower(copy, sender);
    }
    follower.onAppend(append, now);
    election.promiseLease(sender, now);
  }

  private void onVoteRequest(int candidate, VoteRequest request, long now) {
    if (primary != null || election.isBoundByLease(request.kind(), now)) {
      election.deny(candidate, request);
    } else if (request.kind() == VoteKind.PRE_VOTE) {
      election.onPreVoteRequest(candidate, request, now);
    } else {
      observeTerm(request.term(), now);
      election.onVoteRequest(candidate, request);
    }
  }

  private void observeTerm(long term, long now) {
    if (term > log.getTerm()) {
      stepDown("another copy is in term " + term, now);
      follower = null;
      election.startTerm(term);
    }
  }

  private void stepDown(String reason, long now) {
    if (primary != null) {
      LOGGER.info("{} steps down in term {}: {}", getCopyId(copy.index), log.getTerm(), reason);
      primary.cancelSnapshots();
      primary = null;
      election.awaitTimeout(copy.index, now);
      copy.listener.onDeposed();
    }
  }

  /**
   * Reports that this process did not run for {@code stallNanos}, which says nothing about the
   * other copies. A large entry stalls all of them together. Leases are not extended.
   */
  public void onStall(long stallNanos) {
    long extensionNanos = Math.min(stallNanos, MAX_STALL_EXTENSION_NANOS);
    if (primary != null) {
      primary.extendQuorumDeadline(extensionNanos);
    } else if (follower != null) {
      election.extendDeadline(extensionNanos);
    }
  }

  /** Does everything that is due, and returns the time of the next poll. */
  public long poll() {
    long now = host.nanoTime();
    if (log.isCacheFull()) {
      log.releaseThrough(
          Math.min(
              copy.getReadIndex(), primary == null ? Long.MAX_VALUE : primary.getReadIndex(now)));
    }
    if (primary == null) {
      pollAsReplica(now);
    }
    if (primary != null) {
      long deadline = primary.poll(now);
      if (!giveUpRole(primary, now)) {
        return deadline;
      }
    }
    return election.getDeadline();
  }

  private void pollAsReplica(long now) {
    if (follower != null && now < election.getDeadline()) {
      follower.poll(now);
    } else {
      follower = null;
    }
    VoteKind victory = election.poll(now);
    if (victory == null) {
      return;
    }
    // The last primary may have served snapshots up to a lease above its last commit. After a
    // transfer they are below its clock, which arrived with its TakeOver.
    if (victory != VoteKind.TRANSFER) {
      copy.clock.observe(log.getLast().position() + ReplicatedLog.LEASE_NANOS);
    }
    LOGGER.info("{} is primary of term {}", getCopyId(copy.index), log.getTerm());
    electionCount.increment();
    primary = new Primary(copy, options, victory == VoteKind.TRANSFER, now);
    copy.listener.onElected(log.getTerm(), primary.firstIndex);
  }

  /** Steps down or hands over if there is a reason to, and returns whether it did. */
  private boolean giveUpRole(Primary role, long now) {
    boolean blockedByDisk = role.isBlockedByOwnDisk();
    int successor = role.successorPolicy.chooseSuccessor(blockedByDisk, now);
    if (successor >= 0 && (blockedByDisk || copy.listener.prepareTransfer())) {
      stepDown("handing over to " + getCopyId(successor), now);
      transferCount.increment();
      host.send(successor, new TakeOver(log.getTerm(), log.getLast()));
    } else if (blockedByDisk) {
      stepDown("its log writes have stalled", now);
    } else if (role.hasLostQuorum(now)) {
      stepDown("no quorum has answered", now);
    }
    return primary == null;
  }

  private String getCopyId(int index) {
    return copy.copyIds.get(index);
  }

  public LogEntry append(byte[] payload) {
    if (primary == null) {
      throw new IllegalStateException("append on a copy that is not primary");
    }
    return primary.append(payload, host.nanoTime());
  }

  public void requestProgress(long position, boolean needsEntry) {
    if (primary != null) {
      primary.requestProgress(position, needsEntry);
    } else if (follower != null) {
      follower.requestProgress(position, needsEntry);
    }
  }

  public void transferPrimary(int copyIndex) {
    Objects.checkIndex(copyIndex, copy.getCopyCount());
    if (primary != null && copyIndex != copy.index) {
      primary.successorPolicy.requestTransfer(copyIndex, host.nanoTime());
    }
  }

  public void compactThrough(long storedIndex) {
    log.compact(
        storedIndex, primary == null ? Long.MAX_VALUE : primary.getNeededIndex(host.nanoTime()));
  }

  /** Returns whether the log's newest entries should not be written until a later poll. */
  public boolean isHoldingBatch() {
    return primary != null && primary.isHoldingBatch();
  }

  public boolean hasLease() {
    return primary != null && primary.hasLease(host.nanoTime());
  }

  public int getPrimaryIndex() {
    if (primary != null) {
      return copy.index;
    }
    return follower == null ? -1 : follower.primaryIndex;
  }

  /** Returns whether an image that ends at {@code last}, sent in {@code term}, may be installed. */
  public boolean acceptsSnapshot(long term, EntryId last) {
    return primary == null
        && term == log.getTerm()
        && log.isTermDurable()
        && last.index() > copy.getCommitted().index();
  }

  /** Returns why this copy or its shard makes no progress, or an empty string. */
  public String describeProblem() {
    if (getPrimaryIndex() < 0) {
      return "no primary: " + election.describeCopies();
    }
    if (primary != null && primary.isCommitStalled(host.nanoTime())) {
      return "cannot commit: too few copies are syncing new entries";
    }
    return copy.isVerified() ? "" : "catching up: this copy " + copy.getStanding().description;
  }
}
