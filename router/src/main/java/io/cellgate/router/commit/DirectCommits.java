package io.cellgate.router.commit;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply.Outcome;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * One event loop's attempts to execute and prepare a cross-shard transaction with one request per
 * shard, which saves a round trip. See journal/commit-protocol.md.
 */
public final class DirectCommits {
  /** A failed attempt wastes a commit, and its cause, such as a full history, tends to last. */
  private static final long BACKOFF_NANOS = SECONDS.toNanos(1);

  /** The shard that finishes first is in doubt until the last does, which holds back site cuts. */
  private static final int MAX_PAGES_PER_SHARD = 3;

  private static final int MAX_BYTES_PER_SHARD = 2 << 20;

  private final ClusterClient client;
  private long nextAttemptNanoTime;

  public DirectCommits(ClusterClient client, long nanoTime) {
    this.client = client;
    this.nextAttemptNanoTime = nanoTime;
  }

  /**
   * Returns false, having sent nothing, unless an attempt at a snapshot of at least {@code
   * minPosition} can start at once. Every failure but an unknown outcome leaves no effect.
   */
  boolean tryStart(List<ShardRequest> requests, long minPosition, Callback<Outcome> callback) {
    long snapshot = client.getMonitor().getClock().getPosition();
    Map<Integer, List<ShardRequest>> requestsByShard =
        requests.stream()
            .collect(Collectors.groupingBy(ShardRequest::shard, TreeMap::new, Collectors.toList()));
    if (requestsByShard.size() < 2
        || !requestsByShard.values().stream().allMatch(DirectCommits::isShort)
        || snapshot < minPosition
        || client.getLoop().nanoTime() - nextAttemptNanoTime < 0) {
      return false;
    }
    Map<Integer, NodeLink> primaries = new HashMap<>();
    for (int shard : requestsByShard.keySet()) {
      NodeLink primary = client.getLinks(shard).findPrimary();
      if (primary == null || primary.isBackingOff() || !primary.isWritable()) {
        return false;
      }
      primaries.put(shard, primary);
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
    new CommitDriver(client, client.createId(), List.copyOf(requestsByShard.keySet()), onOutcome)
        .executeAndPrepare(snapshot, requestsByShard, primaries);
    return true;
  }

  private static boolean isShort(List<ShardRequest> requests) {
    return requests.size() <= MAX_PAGES_PER_SHARD
        && requests.stream().mapToLong(request -> request.arguments().length).sum()
            <= MAX_BYTES_PER_SHARD;
  }
}
