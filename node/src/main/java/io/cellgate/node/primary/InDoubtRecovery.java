package io.cellgate.node.primary;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.ShardState;
import io.cellgate.transport.Network;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrepareVotes;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.TransactionId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Supplier;

/**
 * Decides the transactions whose RESOLVE is overdue by asking their other participants.
 *
 * <p>A participant that no longer knows a transaction may have lost its PREPARE in a forced
 * recovery, after someone counted that vote. So the others first seal their votes, and abort only
 * once all have: from then on none can be the first to commit. See journal/forced-recovery.md.
 */
final class InDoubtRecovery {
  private static final long MIN_RETRY_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_RETRY_NANOS = SECONDS.toNanos(1);

  /**
   * Only a transaction's first participants ask all the others; the rest ask those for the
   * decision. Otherwise 256 participants would open 327,000 connections. See journal/scale.md.
   */
  private static final int DECIDER_COUNT = 2;

  /** Added to the timeout and the retry interval, since a wide commit is slower even if healthy. */
  private static final long DELAY_PER_EXTRA_PARTICIPANT_NANOS = MILLISECONDS.toNanos(4);

  /**
   * Shortens the timeout of an earlier term's PREPARE. Its RESOLVE is often lost during a transfer
   * of the primary role, and meanwhile it delays every site cut.
   */
  private static final int EARLIER_TERM_TIMEOUT_DIVISOR = 3;

  /** Older votes are asked for again, to avoid a commit of which a forced recovery lost a part. */
  private static final long MAX_VOTE_AGE_NANOS = SECONDS.toNanos(3);

  private static final class StatusQuery {
    final List<Integer> participants;

    /** Whether this shard's seal was applied before the query sent any request. */
    final boolean isSealed;

    PrepareVotes votes;
    long votesExpiryNanoTime;

    /** Doubles at each expiry, so that votes that always take long still decide. */
    long maxVoteAgeNanos = MAX_VOTE_AGE_NANOS;

    long nextAttemptNanoTime;
    boolean isFirstAttempt = true;

    /** The shards that the present attempt has yet to ask. */
    final SequencedSet<Integer> unaskedShards = new LinkedHashSet<>();

    StatusQuery(List<Integer> participants, boolean isSealed, long nextAttemptNanoTime) {
      this.isSealed = isSealed;
      this.participants = participants;
      this.votes = new PrepareVotes(participants);
      this.votesExpiryNanoTime = nextAttemptNanoTime + maxVoteAgeNanos;
      this.nextAttemptNanoTime = nextAttemptNanoTime;
    }

    /**
     * Starts a new attempt with no votes if the present ones are too old, and returns whether it
     * did.
     */
    boolean restartIfExpired(long now) {
      if (now - votesExpiryNanoTime < 0) {
        return false;
      }
      votes = new PrepareVotes(participants);
      maxVoteAgeNanos *= 2;
      votesExpiryNanoTime = now + maxVoteAgeNanos;
      unaskedShards.clear();
      nextAttemptNanoTime = now;
      return true;
    }
  }

  private final NodeContext context;
  private final Supplier<Topology> topology;
  private final Network network;
  private final CommitParticipant commits;
  private final long termStartPosition;
  private final Map<TransactionId, StatusQuery> statusQueries = new LinkedHashMap<>();
  private final RecoveryOrder queryOrder = new RecoveryOrder();
  private final Map<String, NodeLink> links = new LinkedHashMap<>();

  InDoubtRecovery(
      NodeContext context,
      Supplier<Topology> topology,
      Network network,
      CommitParticipant commits) {
    this.context = context;
    this.topology = topology;
    this.network = network;
    this.commits = commits;
    this.termStartPosition = context.state().getApplied().position();
  }

  void queryOverdueTransactions(RecoveryBudget.Share budget) {
    statusQueries.keySet().removeIf(id -> !commits.isUnresolved(id));
    List<ShardState.Prepared> overdue =
        context.state().getPrepared().stream()
            .takeWhile(prepared -> getAgeNanos(prepared) >= getTimeoutNanos(prepared))
            .toList();
    queryOrder.visitAll(
        overdue,
        budget,
        prepared -> {
          if (commits.isUnresolved(prepared.command().id())) {
            sendStatusQueries(prepared, getAgeNanos(prepared), budget);
          }
        });
    if (statusQueries.isEmpty()) {
      cancelQueries();
    }
  }

  /** Drops all answers, also those in flight. The next maintenance run starts the queries again. */
  void cancelQueries() {
    statusQueries.clear();
    links.values().forEach(NodeLink::close);
    links.clear();
  }

  private long getAgeNanos(ShardState.Prepared prepared) {
    return context.clock().getPosition() - prepared.intent().getPosition();
  }

  private long getTimeoutNanos(ShardState.Prepared prepared) {
    long timeoutNanos = context.limits().inDoubtTimeoutNanos();
    return prepared.intent().getPosition() < termStartPosition
        ? timeoutNanos / EARLIER_TERM_TIMEOUT_DIVISOR
        : timeoutNanos;
  }

  private void sendStatusQueries(
      ShardState.Prepared prepared, long ageNanos, RecoveryBudget.Share budget) {
    TransactionId id = prepared.command().id();
    long now = context.loop().nanoTime();
    List<Integer> participants = prepared.command().participants();
    List<Integer> deciders = participants.subList(0, Math.min(DECIDER_COUNT, participants.size()));
    long delayNanos = (participants.size() - deciders.size()) * DELAY_PER_EXTRA_PARTICIPANT_NANOS;
    boolean isSealed = context.state().isSealed(id);
    StatusQuery statusQuery = statusQueries.get(id);
    if (statusQuery == null || statusQuery.isSealed != isSealed) {
      statusQuery = new StatusQuery(participants, isSealed, now + delayNanos);
      statusQueries.put(id, statusQuery);
    }
    boolean isWide = participants.size() > deciders.size();
    if (statusQuery.unaskedShards.isEmpty()) {
      if (now - statusQuery.nextAttemptNanoTime < 0) {
        return;
      }
      recordOutcome(
          id, statusQuery, context.spec().shard(), requireNonNull(context.state().findOutcome(id)));
      // After a failover the other decider usually has the decision, so it is asked alone at first.
      boolean asksAll =
          isSealed
              || (deciders.contains(context.spec().shard())
                  && !(isWide && statusQuery.isFirstAttempt));
      // A decider that has voted can learn the outcome later, so every attempt asks it again.
      statusQuery.unaskedShards.addAll(deciders);
      if (asksAll) {
        statusQuery.unaskedShards.addAll(statusQuery.votes.getUndecidedShards());
      }
      statusQuery.unaskedShards.remove(context.spec().shard());
      statusQuery.isFirstAttempt = false;
    }
    int replicaCount = topology.get().getReplicas(context.spec().shard()).size();
    while (!statusQuery.unaskedShards.isEmpty() && (!isWide || budget.hasCapacity(replicaCount))) {
      int shard = statusQuery.unaskedShards.removeFirst();
      int oldLinkCount = links.size();
      askShard(id, statusQuery, shard);
      if (isWide) {
        budget.recordRequests(
            topology.get().getReplicas(shard).size(), links.size() - oldLinkCount);
      }
    }
    statusQuery.nextAttemptNanoTime =
        now + delayNanos + Math.clamp(ageNanos / 20, MIN_RETRY_NANOS, MAX_RETRY_NANOS);
  }

  /**
   * Asks all replicas at once: only the primary answers, and an unresponsive former one delays
   * nothing.
   */
  private void askShard(TransactionId id, StatusQuery statusQuery, int shard) {
    for (ReplicaSpec replica : topology.get().getReplicas(shard)) {
      getLink(replica.id())
          .call(
              statusQuery.isSealed
                  ? new PrimaryRequest.SealVote(id)
                  : new PrimaryRequest.GetTransactionStatus(id, true),
              reply -> {
                if (reply instanceof Outcome outcome) {
                  recordOutcome(id, statusQuery, shard, outcome);
                }
              });
    }
  }

  private void recordOutcome(
      TransactionId id, StatusQuery statusQuery, int shard, Outcome outcome) {
    // An answer to a request from before the seal may be older than the forced recovery.
    if (!statusQueries.containsKey(id) || statusQuery.isSealed != commits.isSealed(id)) {
      return;
    }
    if (statusQuery.isSealed && outcome.state() == Outcome.State.PREPARED) {
      // That shard has appended a RESOLVE, and answers with its outcome at a later attempt.
      return;
    }
    if (!statusQuery.isSealed && outcome.state() == Outcome.State.EXPIRED) {
      commits.sealVote(id);
      return;
    }
    statusQuery.votes.record(shard, outcome);
    Outcome decision = statusQuery.votes.getDecision();
    boolean isDecidedByVotes = decision != null && outcome.state() == Outcome.State.PREPARED;
    if (isDecidedByVotes && statusQuery.restartIfExpired(context.loop().nanoTime())) {
      return;
    }
    if (decision != null && commits.isUnresolved(id)) {
      // A commit is remembered until this shard's RESOLVE commits, so EXPIRED is not one.
      commits.resolve(
          id,
          decision.state() == Outcome.State.COMMITTED
              ? decision.position()
              : PrimaryRequest.Resolve.ABORTED);
      context.counters().getCounter("node_recovered_transactions_total").increment();
    }
  }

  private NodeLink getLink(String nodeId) {
    return links.computeIfAbsent(
        nodeId, _ -> new NodeLink(nodeId, context.loop(), network, context.clock(), _ -> {}));
  }
}
