package io.cellgate.router.commit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.NodeFailureCounter;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.ShardLinks;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.TransactionId;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One Execute request. Until the transaction has locks on the shard, it follows the primary through
 * a failover. Its reply is {@link Reply.Executed}, a committed {@link Outcome}, {@link
 * Reply.Failed}, {@link Reply.RowChanged}, or {@link Reply.Unavailable} if it was interrupted
 * before a primary ran it.
 */
final class PrimaryCall {
  /** How long a statement waits for an election. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** A request that was pending for this long may have waited for a lock, not for an election. */
  private static final long LONG_ATTEMPT_NANOS = SECONDS.toNanos(1);

  /** The time that a failover gets after such a request. */
  private static final long MIN_FAILOVER_NANOS = SECONDS.toNanos(3);

  private static final long MIN_BACKOFF_NANOS = MILLISECONDS.toNanos(15);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(160);

  /** Larger requests wait for a full connection, whose overflow would end all its transactions. */
  private static final int MAX_SMALL_ARGUMENT_BYTES = 64 << 10;

  private static final long WRITABLE_POLL_NANOS = MILLISECONDS.toNanos(2);

  private final ClusterClient client;
  private final PrimaryTransaction transaction;
  private final Participant participant;
  private final boolean commits;
  private final Function<@Nullable TransactionId, PrimaryRequest.Execute> createRequest;
  private final Consumer<Reply> callback;
  private @Nullable Long deadlineNanoTime;
  private boolean isDeadlineExtended;
  private boolean isClockChecked;
  private long backoffNanos = MIN_BACKOFF_NANOS;

  PrimaryCall(
      ClusterClient client,
      PrimaryTransaction transaction,
      Participant participant,
      boolean commits,
      Function<@Nullable TransactionId, PrimaryRequest.Execute> createRequest,
      Consumer<Reply> callback) {
    this.client = client;
    this.transaction = transaction;
    this.participant = participant;
    this.commits = commits;
    this.createRequest = createRequest;
    this.callback = callback;
  }

  void send() {
    if (transaction.isInterrupted()) {
      callback.accept(new Reply.Unavailable(false));
      return;
    }
    NodeLink link = chooseLink();
    if (link == null) {
      retryOrFail();
      return;
    }
    if (!isClockChecked && client.getClockChecks().isCheckRequired(link)) {
      client.getClockChecks().checkClock(this::onClockChecked);
      return;
    }
    if (!link.equals(participant.link)) {
      backoffNanos = MIN_BACKOFF_NANOS;
      if (participant.isOpened()) {
        // The previous replica may still be primary, and would keep the transaction open.
        participant.send(new PrimaryRequest.Rollback(transaction.id));
      }
    }
    participant.link = link;
    TransactionId commitId = commits ? client.createId() : null;
    PrimaryRequest.Execute request = createRequest.apply(commitId);
    if (!link.isWritable() && isLarge(request)) {
      waitForConnection();
      return;
    }
    long sendNanoTime = client.getLoop().nanoTime();
    link.call(request, reply -> onReply(reply, commitId, sendNanoTime));
  }

  private void onClockChecked(boolean isCurrent) {
    isClockChecked = isCurrent;
    if (isCurrent) {
      send();
    } else {
      retryUntilTimeout(
          _ -> send(),
          ClusterError.NO_PRIMARY,
          "has no primary whose lease a second host confirms");
    }
  }

  private void onReply(Reply reply, @Nullable TransactionId commitId, long sendNanoTime) {
    if (!(reply instanceof Reply.Unavailable(boolean mayHaveEffect))) {
      callback.accept(reply);
      return;
    }
    extendDeadline(sendNanoTime);
    if (mayHaveEffect) {
      recordNodeFailure(sendNanoTime);
    }
    if (mayHaveEffect && commitId != null) {
      new CommitDriver(
              client,
              commitId,
              List.of(participant.shard),
              Callback.<Outcome>of(callback::accept, this::onNotCommitted))
          .queryStatus();
    } else {
      retryOrFail();
    }
  }

  private void recordNodeFailure(long sendNanoTime) {
    for (ShardLinks.Member member : client.getLinks(participant.shard).getMembers()) {
      if (member.link().equals(participant.link)) {
        transaction.recordNodeFailure(participant.shard, member.spec(), sendNanoTime);
      }
    }
  }

  private @Nullable NodeLink chooseLink() {
    NodeLink primary =
        participant.hasLocks ? null : client.getLinks(participant.shard).findPrimary();
    return primary == null && participant.isOpened() ? participant.link : primary;
  }

  /** Extends it only once, because a request to a silent primary is also pending for long. */
  private void extendDeadline(long sendNanoTime) {
    long now = client.getLoop().nanoTime();
    if (deadlineNanoTime != null
        && !isDeadlineExtended
        && now - sendNanoTime >= LONG_ATTEMPT_NANOS
        && deadlineNanoTime - now < MIN_FAILOVER_NANOS) {
      isDeadlineExtended = true;
      deadlineNanoTime = now + MIN_FAILOVER_NANOS;
    }
  }

  private static boolean isLarge(PrimaryRequest.Execute request) {
    return request.works().stream().mapToLong(work -> work.arguments().length).sum()
        > MAX_SMALL_ARGUMENT_BYTES;
  }

  private void waitForConnection() {
    retryUntilTimeout(
        _ -> client.getLoop().schedule(WRITABLE_POLL_NANOS, this::send),
        ClusterError.OVERLOADED,
        "has more requests from this router than the network carries");
  }

  private void onNotCommitted(DatabaseException error) {
    if (error.hasCode(ClusterError.CONFLICT)) {
      retryOrFail();
    } else {
      callback.accept(new Reply.Failed(error));
    }
  }

  private void retryOrFail() {
    if (transaction.getNodeFailures().isExhausted()) {
      // Not 1213, which the router would retry in a new transaction.
      refuseCall(ClusterError.NO_PRIMARY, NodeFailureCounter.CAUSE);
    } else if (participant.hasLocks) {
      callback.accept(new Reply.Failed(createLostPrimaryError(participant.shard)));
    } else {
      retryUntilTimeout(this::waitForPrimary, ClusterError.NO_PRIMARY, "has no reachable primary");
    }
  }

  static DatabaseException createLostPrimaryError(int shard) {
    return ClusterError.CONFLICT.toException(
        "Rolled back: the primary of shard "
            + shard
            + " failed or moved; try restarting transaction");
  }

  /** Backs off from a replica that keeps refusing, and retries at once if the route changes. */
  private void waitForPrimary(long timeoutNanoTime) {
    ShardLinks links = client.getLinks(participant.shard);
    NodeLink primary = links.findCallablePrimary();
    long wakeupNanoTime = timeoutNanoTime;
    if (primary != null) {
      long now = client.getLoop().nanoTime();
      wakeupNanoTime = now + Math.min(backoffNanos, timeoutNanoTime - now);
      backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    }
    links
        .getPrimaryWaitQueue()
        .addWaiter(
            primary == null ? null : participant.link,
            wakeupNanoTime,
            transaction::isInterrupted,
            this::send);
  }

  /** Fails the call, or passes its deadline to {@code scheduleRetry}. */
  private void retryUntilTimeout(
      LongConsumer scheduleRetry, ClusterError timeoutError, String cause) {
    long now = client.getLoop().nanoTime();
    if (deadlineNanoTime == null) {
      deadlineNanoTime = now + TIMEOUT_NANOS;
    }
    if (now - deadlineNanoTime > 0) {
      refuseCall(timeoutError, cause);
    } else {
      scheduleRetry.accept(deadlineNanoTime);
    }
  }

  private void refuseCall(ClusterError error, String cause) {
    callback.accept(
        new Reply.Failed(
            error, "Refused: shard " + participant.shard + " " + cause + "; nothing was written"));
  }
}
