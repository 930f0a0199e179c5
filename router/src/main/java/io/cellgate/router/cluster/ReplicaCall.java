package io.cellgate.router.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.NodeFailureCounter;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.router.routing.ShardRoute.Rank;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One pinned request to whichever replica of a shard can answer it, with failover and hedging. */
public final class ReplicaCall {
  /** How long a read may wait for its cut. It outlasts a failover. */
  public static final long TIMEOUT_NANOS = SECONDS.toNanos(4);

  private static final long MIN_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final long MAX_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /**
   * The limit while a replica holds the request. Thousands of reads may be waiting for a position.
   */
  private static final long MAX_OUTSTANDING_CHECK_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** A hedge goes to another site only after this, since the answer costs a round trip anyway. */
  private static final long REMOTE_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(150);

  /** A primary gives the replicas of an idle shard a new freshness proof every 500 ms. */
  private static final long PROOF_WAIT_NANOS = SECONDS.toNanos(1);

  /** Enough to reconnect to a node that still runs, but not for one that crashed to restart. */
  private static final long RECONNECT_WAIT_NANOS = SECONDS.toNanos(1);

  /** The {@link ReadOptions} of a batch, and the time at which the batch began. */
  public record Target(
      long position,
      long maxStalenessNanos,
      long startNanoTime,
      long statementAgeNanos,
      long uncertaintyLimit) {
    public Target(long position, long maxStalenessNanos, long startNanoTime) {
      this(position, maxStalenessNanos, startNanoTime, 0, 0);
    }

    public Target withoutFreshnessCheck() {
      return new Target(position, ReadOptions.UNCHECKED, startNanoTime, 0, uncertaintyLimit);
    }

    /** Returns the target of a later batch of the same statement. */
    public Target withStartTime(long nanoTime) {
      return new Target(
          position,
          maxStalenessNanos,
          nanoTime,
          maxStalenessNanos == ReadOptions.UNCHECKED
              ? 0
              : statementAgeNanos + nanoTime - startNanoTime,
          uncertaintyLimit);
    }

    public Target withUncertaintyLimit(long limit) {
      return limit == uncertaintyLimit
          ? this
          : new Target(position, maxStalenessNanos, startNanoTime, statementAgeNanos, limit);
    }
  }

  /** Receives the final reply and the index of the replica that gave it, or -1. */
  @FunctionalInterface
  public interface Listener {
    void onReply(Reply reply, int replicaIndex);
  }

  private final ClusterClient client;
  private final int shard;
  private final ShardLinks links;
  private final Target target;
  private final Function<ReadOptions, Request> createRequest;
  private final int excludedMask;
  private @Nullable Listener listener;
  private Listener lateListener = (_, _) -> {};

  /** The replicas that were sent the request and have not answered, or that refused it. */
  private int triedMask;

  private int outstandingCount;
  private int latestReplicaIndex;
  private @Nullable Reply refusal;
  private @Nullable NodeFailureCounter nodeFailures;

  /**
   * The replicas whose connections closed during the read. Once {@link #nodeFailures} is exhausted,
   * one more request may go to one of them, until the elapsed time is {@link #reconnectEndNanos}.
   */
  private int disconnectedMask;

  private long reconnectEndNanos;
  private boolean isCutFixed;
  private boolean isRead;
  private boolean isCountedAsWaiting;

  public ReplicaCall(
      ClusterClient client,
      int shard,
      Target target,
      int excludedMask,
      Function<ReadOptions, Request> createRequest,
      Listener listener) {
    this.client = client;
    this.shard = shard;
    this.links = client.getLinks(shard);
    this.target = target;
    this.excludedMask = excludedMask;
    this.createRequest = createRequest;
    this.listener = listener;
  }

  public void start() {
    client.getRetryBudget().recordRequest();
    client.getSlowCalls().watch(this);
    int replicaIndex = chooseUntriedReplica();
    if (replicaIndex >= 0) {
      sendRequest(replicaIndex);
    }
  }

  /**
   * Starts a call whose cut can no longer move. A replica that has just caught up holds only new
   * freshness proofs and finds a recent cut too old, so the others are asked too.
   */
  public void startAtFixedCut() {
    isCutFixed = true;
    start();
  }

  /**
   * Starts a call whose request leaves state on each replica that it reaches, even after the end.
   * If {@code newIsCutFixed}, it fails over like {@link #startAtFixedCut}.
   */
  public void startWithLateListener(boolean newIsCutFixed, Listener newLateListener) {
    isCutFixed = newIsCutFixed;
    lateListener = newLateListener;
    start();
  }

  boolean isPending() {
    return listener != null;
  }

  /**
   * Sends the request to one more replica if the present one has become a poor choice, or is slow.
   */
  void checkProgress() {
    if (!isPending()) {
      return;
    }
    if (isRead && !isCountedAsWaiting && links.isWaitingForPrimary(target.position())) {
      isCountedAsWaiting = true;
      client.getMetrics().readsWaitingForPrimary().increment();
    }
    long elapsedNanos = getElapsedNanos();
    if (outstandingCount == 0) {
      failOver();
    } else if (elapsedNanos < TIMEOUT_NANOS) {
      int replicaIndex = chooseUntriedReplica();
      if (replicaIndex >= 0
          && shouldHedge(links.getRank(replicaIndex, target.position()), elapsedNanos)) {
        client.getMetrics().hedges().increment();
        sendRequest(replicaIndex);
      }
    }
    if (isPending()) {
      client
          .getSlowCalls()
          .scheduleCheck(
              this,
              Math.clamp(
                  elapsedNanos / 2,
                  MIN_CHECK_INTERVAL_NANOS,
                  outstandingCount > 0
                      ? MAX_OUTSTANDING_CHECK_INTERVAL_NANOS
                      : MAX_CHECK_INTERVAL_NANOS));
    }
  }

  private boolean shouldHedge(Rank alternative, long elapsedNanos) {
    Rank current = links.getRank(latestReplicaIndex, target.position());
    if (!current.isBetterThan(Rank.LAGGING)) {
      return alternative.isBetterThan(current);
    }
    // Nodes report at different times, so a neighbor has usually reached what the current one has.
    boolean answersAtOnce =
        alternative == Rank.LOCAL_REPLICA
            || (current == Rank.LOCAL_REPLICA && alternative == Rank.LOCAL_REPLICA_AFTER_WAIT)
            || (elapsedNanos >= REMOTE_HEDGE_DELAY_NANOS && alternative == Rank.REMOTE_REPLICA);
    return answersAtOnce
        && outstandingCount == 1
        && client.getRetryBudget().tryWithdrawHedge(elapsedNanos);
  }

  private void sendRequest(int replicaIndex) {
    if (hasExhaustedNodes()) {
      disconnectedMask = 0;
    }
    triedMask |= 1 << replicaIndex;
    outstandingCount++;
    latestReplicaIndex = replicaIndex;
    if (links.getRank(replicaIndex, target.position()).isPrimary()) {
      links.chargePrimaryRead();
    }
    // The bound counts from the start of the batch, so that a retry needs no newer proof.
    long now = client.getLoop().nanoTime();
    long elapsedNanos = now - target.startNanoTime();
    long maxStalenessNanos =
        target.maxStalenessNanos() == ReadOptions.UNCHECKED
            ? ReadOptions.UNCHECKED
            : target.maxStalenessNanos() + elapsedNanos;
    ReadOptions options =
        new ReadOptions(
            target.position(),
            maxStalenessNanos,
            Math.max(0, TIMEOUT_NANOS - elapsedNanos),
            target.statementAgeNanos(),
            target.uncertaintyLimit());
    Request request = createRequest.apply(options);
    isRead = request instanceof CutRequest.Read;
    boolean isTimed = isRead && isAnsweredAtOnce(replicaIndex);
    if (isTimed) {
      links.getLatency(replicaIndex).recordSend(now);
    }
    Consumer<Reply> callback =
        reply -> {
          if (isRead) {
            client.getProber().recordReply(links.getLatency(replicaIndex), isTimed, now, reply);
            client.getProber().considerProbe(links, reply, createRequest);
          }
          if (isRead && reply instanceof Reply.Unavailable(boolean wasSent) && wasSent) {
            recordNodeFailure(replicaIndex, now);
          }
          onReply(reply, replicaIndex);
        };
    if (maxStalenessNanos == ReadOptions.UNCHECKED) {
      links.getLink(replicaIndex).call(request, callback);
    } else if (request instanceof CutRequest.Read read) {
      client
          .getClockChecks()
          .callBesideCheck(links.getMember(replicaIndex), read, isTimed, callback);
    } else {
      client.getClockChecks().callAfterCheck(links.getLink(replicaIndex), request, callback);
    }
  }

  private void recordNodeFailure(int replicaIndex, long sendNanoTime) {
    if (nodeFailures == null) {
      nodeFailures = new NodeFailureCounter();
    }
    if (!nodeFailures.isExhausted()) {
      disconnectedMask |= 1 << replicaIndex;
      reconnectEndNanos = getElapsedNanos() + RECONNECT_WAIT_NANOS;
    }
    ReplicaSpec replica = links.getMember(replicaIndex).spec();
    nodeFailures.recordFailure(
        replica.nodeId(), replica.site(), sendNanoTime, client.getLoop().nanoTime());
    if (nodeFailures.isExhausted()) {
      refusal =
          new Reply.Failed(
              ClusterError.NOT_FRESH, "Refused: shard " + shard + " " + NodeFailureCounter.CAUSE);
    }
  }

  /** A strong read or a tight bound on staleness can wait for the primary at any cut. */
  private boolean isAnsweredAtOnce(int replicaIndex) {
    return target.uncertaintyLimit() == 0
        && target.maxStalenessNanos() == Cluster.MAX_STALENESS_NANOS
        && links.isAnsweredAtOnce(replicaIndex, target.position());
  }

  private void onReply(Reply reply, int replicaIndex) {
    outstandingCount--;
    if (!isPending()) {
      lateListener.onReply(reply, replicaIndex);
      return;
    }
    if (reply instanceof Reply.Unavailable) {
      triedMask &= ~(1 << replicaIndex);
    } else if (reply instanceof Reply.Failed failed
        && (failed.error().hasCode(ClusterError.NOT_FRESH)
            || failed.error().hasCode(ClusterError.OVERLOADED))) {
      refusal = failed;
    } else if (isCutFixed && reply instanceof Reply.TooOld) {
      refusal = reply;
    } else {
      finishCall(reply, replicaIndex);
      return;
    }
    if (outstandingCount == 0) {
      failOver();
    }
  }

  /**
   * With no request outstanding: tries another replica, gives up, or leaves it to the next check.
   */
  private void failOver() {
    int replicaIndex = chooseUntriedReplica();
    boolean overloaded =
        refusal instanceof Reply.Failed(DatabaseException error)
            && error.hasCode(ClusterError.OVERLOADED);
    if (getElapsedNanos() >= TIMEOUT_NANOS) {
      refuseCall();
    } else if (replicaIndex >= 0) {
      if (!overloaded
          || (links.getRank(replicaIndex, target.position()).isBetterThan(Rank.LAGGING)
              && mayRetryAfterOverload(replicaIndex))) {
        sendRequest(replicaIndex);
      } else {
        refuseCall();
      }
    } else if (isAwaitingProof()) {
      triedMask = 0;
    } else if (!isAwaitingReconnection() && (refusal != null || client.isUnreadable(shard))) {
      refuseCall();
    }
  }

  /**
   * A forward step of the wall clocks expires all freshness proofs of a shard that still has its
   * primary. A shard without a quorum loses its primary long before its proofs expire.
   */
  private boolean isAwaitingProof() {
    return getElapsedNanos() < PROOF_WAIT_NANOS
        && !hasExhaustedNodes()
        && links.findPrimary() != null
        && (refusal == null
            || (refusal instanceof Reply.Failed(DatabaseException error)
                && error.hasCode(ClusterError.NOT_FRESH)));
  }

  /** A connection also closes if either of its ends lacks CPU, and then the read is harmless. */
  private boolean isAwaitingReconnection() {
    return hasExhaustedNodes() && disconnectedMask != 0 && getElapsedNanos() < reconnectEndNanos;
  }

  private boolean hasExhaustedNodes() {
    return nodeFailures != null && nodeFailures.isExhausted();
  }

  /**
   * One slow disk can refuse most of a site's reads, which is far more than the retry budget. But
   * if another site refuses reads too, asking it would only delay the refusal by a round trip.
   */
  private boolean mayRetryAfterOverload(int replicaIndex) {
    return !links.getLatency(replicaIndex).hasRefusedRecently(client.getLoop().nanoTime())
        || (links.isLocal(replicaIndex) && client.getRetryBudget().tryWithdraw());
  }

  private void refuseCall() {
    finishCall(
        refusal != null
            ? refusal
            : new Reply.Failed(
                ClusterError.NOT_FRESH,
                "Refused: no reachable replica of shard " + shard + " is fresh enough"),
        -1);
  }

  private void finishCall(Reply reply, int replicaIndex) {
    Listener finished = requireNonNull(listener);
    listener = null;

    finished.onReply(reply, replicaIndex);
  }

  private int chooseUntriedReplica() {
    int skippedMask = triedMask | excludedMask;
    if (hasExhaustedNodes()) {
      if (!isAwaitingReconnection()) {
        return -1;
      }
      skippedMask |= ~disconnectedMask;
    }
    return links.chooseReplica(target.position(), skippedMask, client.getLoop().nanoTime());
  }

  private long getElapsedNanos() {
    return client.getLoop().nanoTime() - target.startNanoTime();
  }
}
