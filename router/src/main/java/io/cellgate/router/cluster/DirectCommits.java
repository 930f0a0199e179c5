package io.cellgate.router.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply.Outcome;
import java.util.ArrayList;
import java.util.List;

/**
 * One event loop's attempts to execute and prepare a cross-shard transaction with one request per
 * shard, which saves a round trip. See journal/commit-protocol.md.
 */
final class DirectCommits {
  /** A failed attempt wastes a commit, and its cause, such as a full history, tends to last. */
  private static final long BACKOFF_NANOS = SECONDS.toNanos(1);

  private final ClusterClient client;
  private long nextAttemptNanoTime;

  DirectCommits(ClusterClient client, long nanoTime) {
    this.client = client;
    this.nextAttemptNanoTime = nanoTime;
  }

  /**
   * Returns false, having sent nothing, unless an attempt at a snapshot of at least {@code
   * minPosition} can start at once. Every failure but an unknown outcome leaves no effect.
   */
  boolean tryStart(List<ShardRequest> requests, long minPosition, Callback<Outcome> callback) {
    long snapshot = client.getMonitor().getClock().getPosition();
    if (requests.size() < 2
        || snapshot < minPosition
        || client.getLoop().nanoTime() - nextAttemptNanoTime < 0) {
      return false;
    }
    List<NodeLink> primaries = new ArrayList<>();
    for (ShardRequest request : requests) {
      NodeLink primary = client.getLinks(request.shard()).findPrimary();
      if (primary == null || primary.isBackingOff() || !primary.isWritable()) {
        return false;
      }
      primaries.add(primary);
    }
    Callback<Outcome> onOutcome =
        Callback.of(
            outcome -> {
              client.getMetrics().getCommits(true).increment();
              callback.onSuccess(outcome);
            },
            error -> {
              nextAttemptNanoTime = client.getLoop().nanoTime() + BACKOFF_NANOS;
              client
                  .getMonitor()
                  .getCounters()
                  .getCounter("router_direct_commit_failures_total")
                  .increment();
              callback.onFailure(error);
            });
    client.getMonitor().getCounters().getCounter("router_direct_commits_total").increment();
    List<Integer> shards = requests.stream().map(ShardRequest::shard).toList();
    new CommitDriver(client, client.createId(), shards, onOutcome)
        .executeAndPrepare(snapshot, requests, primaries);
    return true;
  }
}
