package io.cellgate.node.primary;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.topology.NodeSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.node.service.NodeContext;
import io.cellgate.node.state.ShardState;
import io.cellgate.transport.Network;
import io.cellgate.transport.protocol.CommitTally;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Decides the transactions whose RESOLVE is overdue by asking their other participants. */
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

  /**
   * Per maintenance run, for transactions with more participants than deciders. Without these
   * limits a backlog of them stalls each new primary until it is deposed. See journal/scale.md.
   */
  private static final int MAX_WIDE_REQUESTS_PER_RUN = 1000;

  private static final int MAX_NEW_LINKS_PER_RUN = 100;

  private static final class Inquiry {
    final CommitTally tally;
    long nextAttemptNanoTime;
    boolean isFirstAttempt = true;

    /** The shards that the present attempt has yet to ask. */
    final Queue<Integer> unaskedShards = new ArrayDeque<>();

    Inquiry(CommitTally tally, long nextAttemptNanoTime) {
      this.tally = tally;
      this.nextAttemptNanoTime = nextAttemptNanoTime;
    }
  }

  private final NodeContext context;
  private final Topology topology;
  private final Network network;
  private final CommitLog commits;
  private final long termStartPosition;
  private final Map<TransactionId, Inquiry> inquiries = new LinkedHashMap<>();
  private final Map<String, NodeLink> links = new LinkedHashMap<>();
  private int wideRequestCount;
  private int newLinkCount;

  InDoubtRecovery(NodeContext context, Topology topology, Network network, CommitLog commits) {
    this.context = context;
    this.topology = topology;
    this.network = network;
    this.commits = commits;
    this.termStartPosition = context.state().getApplied().position();
  }

  void inquireOverdue() {
    wideRequestCount = 0;
    newLinkCount = 0;
    inquiries.keySet().removeIf(id -> !commits.isUnresolved(id));
    for (ShardState.Prepared prepared : context.state().getPrepared()) {
      long ageNanos = context.clock().getPosition() - prepared.intent().getPosition();
      if (ageNanos < getTimeoutNanos(prepared)) {
        break;
      }
      if (commits.isUnresolved(prepared.command().id())) {
        sendInquiries(prepared, ageNanos);
      }
    }
    if (inquiries.isEmpty()) {
      stop();
    }
  }

  void stop() {
    inquiries.clear();
    links.values().forEach(NodeLink::close);
    links.clear();
  }

  private long getTimeoutNanos(ShardState.Prepared prepared) {
    long timeoutNanos = context.limits().inDoubtTimeoutNanos();
    return prepared.intent().getPosition() < termStartPosition
        ? timeoutNanos / EARLIER_TERM_TIMEOUT_DIVISOR
        : timeoutNanos;
  }

  private void sendInquiries(ShardState.Prepared prepared, long ageNanos) {
    TransactionId id = prepared.command().id();
    long now = context.loop().nanoTime();
    List<Integer> participants = prepared.command().participants();
    List<Integer> deciders = participants.subList(0, Math.min(DECIDER_COUNT, participants.size()));
    long delayNanos = (participants.size() - deciders.size()) * DELAY_PER_EXTRA_PARTICIPANT_NANOS;
    Inquiry inquiry =
        inquiries.computeIfAbsent(
            id, _ -> new Inquiry(new CommitTally(participants), now + delayNanos));
    boolean isWide = participants.size() > deciders.size();
    if (inquiry.unaskedShards.isEmpty()) {
      if (now - inquiry.nextAttemptNanoTime < 0) {
        return;
      }
      recordOutcome(
          id,
          context.spec().shard(),
          new Outcome(Outcome.State.PREPARED, prepared.intent().getPosition()));
      // After a failover the other decider usually has the decision, so it is asked alone at first.
      boolean asksAll =
          deciders.contains(context.spec().shard()) && !(isWide && inquiry.isFirstAttempt);
      inquiry.unaskedShards.addAll(asksAll ? inquiry.tally.getUndecidedShards() : deciders);
      inquiry.isFirstAttempt = false;
    }
    while (!inquiry.unaskedShards.isEmpty() && (!isWide || hasWideBudget())) {
      int shard = inquiry.unaskedShards.remove();
      askShard(id, shard);
      if (isWide) {
        wideRequestCount += topology.getCopies(shard).size();
      }
    }
    inquiry.nextAttemptNanoTime =
        now + delayNanos + Math.clamp(ageNanos / 20, MIN_RETRY_NANOS, MAX_RETRY_NANOS);
  }

  private boolean hasWideBudget() {
    return wideRequestCount < MAX_WIDE_REQUESTS_PER_RUN && newLinkCount < MAX_NEW_LINKS_PER_RUN;
  }

  /** Asks all copies at once: only the primary answers, and a silent former one delays nothing. */
  private void askShard(TransactionId id, int shard) {
    for (NodeSpec copy : topology.getCopies(shard)) {
      if (!links.containsKey(copy.id())) {
        newLinkCount++;
      }
      getLink(copy.id())
          .call(
              new Request.Inquire(id, true),
              reply -> {
                if (reply instanceof Outcome outcome) {
                  recordOutcome(id, shard, outcome);
                }
              });
    }
  }

  private void recordOutcome(TransactionId id, int shard, Outcome outcome) {
    Inquiry inquiry = inquiries.get(id);
    if (inquiry == null) {
      return;
    }
    inquiry.tally.record(shard, outcome);
    Outcome decision = inquiry.tally.getDecision();
    if (decision != null && commits.isUnresolved(id)) {
      // A commit is remembered until this shard's RESOLVE commits, so FORGOTTEN is not one.
      commits.resolve(
          id,
          decision.state() == Outcome.State.COMMITTED
              ? decision.position()
              : Request.Resolve.ABORTED);
      context.counters().getCounter("node_recovered_transactions_total").increment();
    }
  }

  private NodeLink getLink(String nodeId) {
    return links.computeIfAbsent(
        nodeId, _ -> new NodeLink(nodeId, context.loop(), network, context.clock(), _ -> {}));
  }
}
