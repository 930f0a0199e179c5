package io.cellgate.replication.consensus;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.replication.EntryId;
import io.cellgate.replication.consensus.RaftMessage.LogRequest;
import io.cellgate.replication.consensus.RaftMessage.LogResponse;
import io.cellgate.replication.log.EntryLog;

/**
 * Extends the log of an emptied or unverified replica from a {@link LogSource} while there is no
 * primary, so that the shard's newest writes are in two sites again. The effect is that of delayed
 * appends which are never acknowledged: nothing is committed, and the replica counts as before. It
 * replaces entries only if the source has a commit of a later term than any of them. Every later
 * primary has that commit, and so lacks what the source lacks of the earlier terms.
 */
final class LogFetcher {
  /** An election that can succeed ends sooner, and the source has heard from all its peers. */
  private static final long START_DELAY_NANOS = SECONDS.toNanos(3);

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);

  private final LocalReplica replica;
  private final EntryLog log;
  private long nextRequestTime;

  LogFetcher(LocalReplica replica, long now) {
    this.replica = replica;
    this.log = replica.log;
    onPrimaryMessage(now);
  }

  void onPrimaryMessage(long now) {
    nextRequestTime = now + START_DELAY_NANOS;
  }

  /** Candidates repeat their pre-votes while there is no primary, so retries need no timer. */
  void onPreVote(int candidate, EntryId candidateLast, long now) {
    if (now >= nextRequestTime && EntryId.LOG_ORDER.compare(candidateLast, log.getLast()) > 0) {
      sendRequest(candidate, log.getLast(), now);
    }
  }

  /** The caller has checked that this replica knows no primary. */
  void onResponse(int source, LogResponse response, long now) {
    if (!canFetch() || response.term() != log.getTerm()) {
      return;
    }
    EntryId previous = response.previous();
    if (previous.equals(log.getLast())) {
      appendEntries(source, response, now);
    } else if (response.committedTerm() > log.getLast().term()) {
      replaceSuffix(source, response, now);
    }
  }

  private void replaceSuffix(int source, LogResponse response, long now) {
    EntryId previous = response.previous();
    EntryId first = response.entries().getFirst().getId();
    long index = log.findLastIndex(previous.term(), previous.index());
    if (index < Math.max(replica.getKnownCommit().index(), log.getBase().index())
        || log.hasForkAt(previous)) {
      return;
    }
    if (!log.hasEntry(previous)) {
      sendRequest(source, log.getId(index), now);
    } else if (!log.hasEntry(first)
        && !ForkedBranch.isReplacedBy(log, first, response.termStarts())) {
      log.truncateAbove(index);
      appendEntries(source, response, now);
    }
  }

  private void appendEntries(int source, LogResponse response, long now) {
    log.adoptTermStarts(response.termStarts());
    response.entries().forEach(log::append);
    sendRequest(source, log.getLast(), now);
  }

  private void sendRequest(int source, EntryId last, long now) {
    if (canFetch()
        && log.getUnsyncedBytes() < FollowerProgress.MAX_IN_FLIGHT_BYTES
        && !log.isNodeBacklogFull()) {
      // The jitter keeps a retry from always following the pre-vote of the same candidate.
      nextRequestTime = now + replica.host.getRandom().nextLong(RETRY_DELAY_NANOS);
      replica.host.send(source, new LogRequest(log.getTerm(), last));
    }
  }

  /** After an acceptance of data loss, the log must stay what the operator has seen. */
  private boolean canFetch() {
    RecoveryState state = replica.getPreVoteState();
    return state == RecoveryState.EMPTY || state == RecoveryState.UNVERIFIED;
  }
}
