package io.cellgate.router.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.router.cluster.ShardRoute.Rank;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One pinned request to whichever copy of a shard can answer it, with failover and hedging. */
final class CopyCall {
  /** How long a read may wait for its cut. It outlasts a failover. */
  static final long TIMEOUT_NANOS = SECONDS.toNanos(4);

  private static final long MIN_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final long MAX_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** The limit while a copy holds the request. Thousands of reads may be waiting for a position. */
  private static final long MAX_OUTSTANDING_CHECK_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** A hedge goes to another site only after this, since the answer costs a round trip anyway. */
  private static final long REMOTE_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(150);

  /** The cut of a batch, its staleness bound and the time at which the batch began. */
  record Target(long position, long maxStalenessNanos, long startNanoTime) {
    Target withoutFreshnessCheck() {
      return new Target(position, Request.Pin.UNCHECKED, startNanoTime);
    }
  }

  /** Receives the final reply and the index of the copy that gave it, or -1. */
  @FunctionalInterface
  interface Listener {
    void onReply(Reply reply, int copyIndex);
  }

  private final ClusterClient client;
  private final int shard;
  private final ShardLinks links;
  private final Target target;
  private final Function<Request.Pin, Request> createRequest;
  private final int excludedMask;
  private @Nullable Listener listener;
  private Listener lateListener = (_, _) -> {};

  /** The copies that were sent the request and have not answered, or that refused it. */
  private int triedMask;

  private int outstandingCount;
  private int latestCopyIndex;
  private @Nullable Reply refusal;
  private boolean isCutFixed;

  CopyCall(
      ClusterClient client,
      int shard,
      Target target,
      int excludedMask,
      Function<Request.Pin, Request> createRequest,
      Listener listener) {
    this.client = client;
    this.shard = shard;
    this.links = client.getLinks(shard);
    this.target = target;
    this.excludedMask = excludedMask;
    this.createRequest = createRequest;
    this.listener = listener;
  }

  void start() {
    client.getRetryBudget().recordRequest();
    client.getSlowCalls().watch(this);
    int copyIndex = chooseUntriedCopy();
    if (copyIndex >= 0) {
      sendRequest(copyIndex);
    }
  }

  /**
   * Starts a call whose cut can no longer move. A copy that has just caught up holds only new
   * freshness proofs and finds a recent cut too old, so the others are asked too.
   */
  void startAtFixedCut() {
    isCutFixed = true;
    start();
  }

  /** Starts a call whose request leaves state on each copy that it reaches, even after the end. */
  void startWithLateListener(Listener newLateListener) {
    lateListener = newLateListener;
    start();
  }

  boolean isPending() {
    return listener != null;
  }

  /** Sends the request to one more copy if the present one has become a poor choice, or is slow. */
  void checkProgress() {
    if (!isPending()) {
      return;
    }
    long elapsedNanos = getElapsedNanos();
    if (outstandingCount == 0) {
      failOver();
    } else if (elapsedNanos < TIMEOUT_NANOS) {
      int copyIndex = chooseUntriedCopy();
      if (copyIndex >= 0
          && shouldHedge(links.getRank(copyIndex, target.position()), elapsedNanos)) {
        client.getMetrics().hedges().increment();
        sendRequest(copyIndex);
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
    Rank current = links.getRank(latestCopyIndex, target.position());
    if (!current.isBetterThan(Rank.LAGGING)) {
      return alternative.isBetterThan(current);
    }
    boolean answersAtOnce =
        alternative == Rank.LOCAL_REPLICA
            || (elapsedNanos >= REMOTE_HEDGE_DELAY_NANOS && alternative == Rank.REMOTE_REPLICA);
    return answersAtOnce
        && outstandingCount == 1
        && client.getRetryBudget().tryWithdrawHedge(elapsedNanos);
  }

  private void sendRequest(int copyIndex) {
    triedMask |= 1 << copyIndex;
    outstandingCount++;
    latestCopyIndex = copyIndex;
    if (links.getRank(copyIndex, target.position()).isPrimary()) {
      links.chargePrimaryRead();
    }
    // The bound counts from the start of the batch, so that a retry needs no newer proof.
    long elapsedNanos = getElapsedNanos();
    long maxStalenessNanos =
        target.maxStalenessNanos() == Request.Pin.UNCHECKED
            ? Request.Pin.UNCHECKED
            : target.maxStalenessNanos() + elapsedNanos;
    Request.Pin pin =
        new Request.Pin(
            target.position(), maxStalenessNanos, Math.max(0, TIMEOUT_NANOS - elapsedNanos));
    links.getLink(copyIndex).call(createRequest.apply(pin), reply -> onReply(reply, copyIndex));
  }

  private void onReply(Reply reply, int copyIndex) {
    outstandingCount--;
    if (!isPending()) {
      lateListener.onReply(reply, copyIndex);
      return;
    }
    if (reply instanceof Reply.Unavailable) {
      triedMask &= ~(1 << copyIndex);
    } else if (reply instanceof Reply.Failed failed
        && (failed.error().hasCode(ClusterError.NOT_FRESH)
            || failed.error().hasCode(ClusterError.OVERLOADED))) {
      refusal = failed;
      if (failed.error().hasCode(ClusterError.OVERLOADED) && client.isRecovering()) {
        // The copy's backlog is expected to drain, so the next check may ask it again.
        triedMask &= ~(1 << copyIndex);
        return;
      }
    } else if (isCutFixed && reply instanceof Reply.TooOld) {
      refusal = reply;
    } else {
      finishCall(reply, copyIndex);
      return;
    }
    if (outstandingCount == 0) {
      failOver();
    }
  }

  /** With no request outstanding: tries another copy, gives up, or leaves it to the next check. */
  private void failOver() {
    int copyIndex = chooseUntriedCopy();
    boolean overloaded =
        refusal instanceof Reply.Failed(DatabaseException error)
            && error.hasCode(ClusterError.OVERLOADED);
    if (getElapsedNanos() >= TIMEOUT_NANOS
        || (copyIndex < 0 && (refusal != null || client.isUnreadable(shard)))) {
      refuseCall();
    } else if (copyIndex >= 0) {
      if (!overloaded
          || client.isRecovering()
          || (links.getRank(copyIndex, target.position()).isBetterThan(Rank.LAGGING)
              && client.getRetryBudget().tryWithdraw())) {
        sendRequest(copyIndex);
      } else {
        refuseCall();
      }
    }
  }

  private void refuseCall() {
    finishCall(
        refusal != null
            ? refusal
            : new Reply.Failed(
                ClusterError.NOT_FRESH,
                "Refused: no reachable copy of shard " + shard + " is fresh enough"),
        -1);
  }

  private void finishCall(Reply reply, int copyIndex) {
    Listener finished = requireNonNull(listener);
    listener = null;

    finished.onReply(reply, copyIndex);
  }

  private int chooseUntriedCopy() {
    return links.chooseCopy(target.position(), triedMask | excludedMask);
  }

  private long getElapsedNanos() {
    return client.getLoop().nanoTime() - target.startNanoTime();
  }
}
