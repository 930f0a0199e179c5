package io.cellgate.router.commit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.routing.RecentWrites;
import io.cellgate.transport.protocol.Guard;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.PrepareVotes;
import io.cellgate.transport.protocol.PrimaryRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Learns the outcome of one commit from its participants' logs. It never decides: without an answer
 * from a shard it asks that shard's primary, which fences a commit that it has not logged. So it
 * can pause or die at any step. See journal/commit-protocol.md.
 */
final class CommitDriver {
  /** Below the time for which shards keep outcomes. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(10);

  private static final long CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final ClusterClient client;
  private final TransactionId commitId;
  private final List<Integer> shards;
  private final PrepareVotes votes;
  private final Map<Integer, NodeLink> outstanding = new HashMap<>();
  private final Map<Integer, int @Nullable []> keyHashesByShard = new HashMap<>();
  private final long startNanoTime;
  private @Nullable Callback<Outcome> callback;
  private @Nullable DatabaseException rejection;
  private Cancellable timer = Cancellable.NONE;
  private Consumer<Outcome> decisionListener = _ -> {};

  /** The callback fails with {@link ClusterError#CONFLICT} only if the commit can never happen. */
  CommitDriver(
      ClusterClient client,
      TransactionId commitId,
      List<Integer> shards,
      Callback<Outcome> callback) {
    this.client = client;
    this.commitId = commitId;
    this.shards = shards;
    this.votes = new PrepareVotes(shards);
    this.startNanoTime = client.getLoop().nanoTime();
    this.callback = callback;
  }

  /** {@code listener} learns the outcome before the callback does, whose success can be held. */
  void setDecisionListener(Consumer<Outcome> listener) {
    decisionListener = listener;
  }

  /** No participant logs the commit above {@code maxPosition}. */
  void commit(
      TransactionId owner, List<Participant> participants, List<Guard> guards, long maxPosition) {
    for (Participant participant : participants) {
      callShard(
          participant.shard,
          requireNonNull(participant.link),
          new PrimaryRequest.Commit(
              owner, commitId, participant.firstDiscardedBatch, shards, guards, maxPosition));
    }
    timer = client.getLoop().schedule(CHECK_INTERVAL_NANOS, this::queryStatus);
  }

  /** Has each shard's primary run its requests and prepare. Both maps have a key for each shard. */
  void executeAndPrepare(
      long snapshot, Map<Integer, List<ShardRequest>> requests, Map<Integer, NodeLink> primaries) {
    requests.forEach((shard, works) ->
        callShard(
            shard,
            requireNonNull(primaries.get(shard)),
            new PrimaryRequest.ExecuteAndPrepare(commitId, snapshot, shards, works)));
    timer = client.getLoop().schedule(CHECK_INTERVAL_NANOS, this::queryStatus);
  }

  /** Asks each undecided shard's primary, unless a request to that replica is still outstanding. */
  void queryStatus() {
    if (client.getLoop().nanoTime() - startNanoTime > TIMEOUT_NANOS) {
      finishCommit(Outcome.EXPIRED);
      return;
    }
    for (int shard : votes.getUndecidedShards()) {
      NodeLink primary = client.getLinks(shard).findPrimary();
      if (primary != null && !primary.equals(outstanding.get(shard))) {
        callShard(
            shard, primary, new PrimaryRequest.GetTransactionStatus(commitId, shards.size() > 1));
      }
    }
    timer = client.getLoop().schedule(CHECK_INTERVAL_NANOS, this::queryStatus);
  }

  private void callShard(int shard, NodeLink link, Request request) {
    outstanding.put(shard, link);
    link.call(
        request,
        reply -> {
          outstanding.remove(shard, link);
          if (reply instanceof Outcome outcome) {
            recordVote(shard, outcome);
          } else if (reply instanceof Reply.Failed(DatabaseException error)) {
            rejection = error;
            if (request instanceof PrimaryRequest.Commit commit) {
              // A node that lacks memory refuses a request undecoded, and keeps the transaction.
              link.send(new PrimaryRequest.Rollback(commit.owner()));
            }
          }
        });
  }

  private void recordVote(int shard, Outcome outcome) {
    votes.record(shard, outcome);
    keyHashesByShard.put(shard, outcome.keyHashes());
    Outcome decision = votes.getDecision();
    if (decision != null) {
      finishCommit(decision);
    }
  }

  private void finishCommit(Outcome decision) {
    Callback<Outcome> finished = callback;
    if (finished == null) {
      return;
    }
    callback = null;
    timer.cancel();
    decisionListener.accept(decision);
    switch (decision.state()) {
      case COMMITTED -> {
        scheduleResolve(decision.position());
        client
            .getReplyHold()
            .acknowledgeCommit(
                decision.position(), startNanoTime, () -> reportCommit(decision, finished));
      }
      case ABORTED -> {
        scheduleResolve(PrimaryRequest.Resolve.ABORTED);
        finished.onFailure(
            rejection != null
                ? rejection
                : ClusterError.CONFLICT.toException(
                    "Rolled back: a primary failed during the commit; try restarting transaction"));
      }
      case PREPARED, EXPIRED ->
          finished.onFailure(
              ClusterError.OUTCOME_UNKNOWN.toException(
                  "Commit outcome unknown: shards "
                      + votes.getUndecidedShards()
                      + " did not answer in time; retry only if idempotent"));
    }
  }

  private void reportCommit(Outcome decision, Callback<Outcome> finished) {
    RecentWrites writes = client.getMonitor().getRecentWrites();
    shards.forEach(
        shard -> writes.recordCommit(shard, decision.position(), keyHashesByShard.get(shard)));
    finished.onSuccess(decision);
  }

  private void scheduleResolve(long commitPosition) {
    if (shards.size() == 1) {
      return;
    }
    long delayNanos = client.getMonitor().getResolveDelayNanos();
    if (delayNanos == 0) {
      sendResolve(commitPosition);
    } else {
      client.getLoop().schedule(delayNanos, () -> sendResolve(commitPosition));
    }
  }

  private void sendResolve(long commitPosition) {
    for (int shard : shards) {
      NodeLink primary = client.getLinks(shard).findPrimary();
      if (primary != null) {
        primary.send(new PrimaryRequest.Resolve(commitId, commitPosition));
      }
    }
  }
}
