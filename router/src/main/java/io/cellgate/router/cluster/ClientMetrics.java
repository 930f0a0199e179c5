package io.cellgate.router.cluster;

import io.cellgate.core.runtime.Counters;
import java.util.concurrent.atomic.LongAdder;

/** The counters of a router's requests to shards. Reads are counted per shard and page. */
public record ClientMetrics(
    LongAdder cachedReads,
    LongAdder changeRequests,
    LongAdder localReplicaReads,
    LongAdder remoteReplicaReads,
    LongAdder primaryReads,
    LongAdder hedges,
    LongAdder probes,
    LongAdder readsWaitingForPrimary,
    LongAdder incompleteSnapshotRounds,
    LongAdder singleShardCommits,
    LongAdder crossShardCommits) {
  static ClientMetrics register(Counters counters) {
    return new ClientMetrics(
        counters.getCounter("router_reads_cached_total"),
        counters.getCounter("router_cache_change_requests_total"),
        counters.getCounter("router_reads_local_replica_total"),
        counters.getCounter("router_reads_remote_replica_total"),
        counters.getCounter("router_reads_primary_total"),
        counters.getCounter("router_reads_hedged_total"),
        counters.getCounter("router_latency_probes_total"),
        counters.getCounter("router_reads_waited_for_primary_total"),
        counters.getCounter("router_snapshot_rounds_incomplete_total"),
        counters.getCounter("router_commits_single_shard_total"),
        counters.getCounter("router_commits_cross_shard_total"));
  }

  public LongAdder getCommits(boolean crossShard) {
    return crossShard ? crossShardCommits : singleShardCommits;
  }
}
