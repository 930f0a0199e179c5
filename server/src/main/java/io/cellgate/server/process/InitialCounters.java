package io.cellgate.server.process;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.NodeStatus;
import java.util.List;

/**
 * Registers the counters that their owners create only at an event or in a role. An alert on an
 * increase misses the first event of a series that did not exist at 0.
 */
final class InitialCounters {
  private static final List<String> NODE_COUNTERS =
      List.of(
          "node_single_shard_commits_total",
          "node_prepares_total",
          "node_fences_total",
          "node_ingested_bytes_total",
          "node_rebuilds_total",
          NodeStatus.PARTIAL_TRANSACTIONS_COUNTER,
          "node_outcome_horizons_total",
          "node_resolve_report_requests_total",
          "node_rows_preloaded_total",
          "node_recovered_transactions_total",
          "replication_snapshots_installed_total",
          "replication_snapshot_received_bytes_total",
          "replication_snapshot_sent_bytes_total");
  private static final List<String> ROUTER_COUNTERS =
      List.of(
          "router_direct_commits_total",
          "router_leased_commits_total",
          "router_direct_commit_failures_total",
          "router_commits_looked_up_total",
          "router_conflicts_total",
          "router_lock_wait_timeouts_total",
          "router_unknown_outcomes_total",
          "router_refused_not_fresh_total",
          "router_refused_overloaded_total",
          "router_refused_no_primary_total");

  private InitialCounters() {}

  static Counters createCounters(boolean isRouter) {
    Counters counters = new Counters();
    (isRouter ? ROUTER_COUNTERS : NODE_COUNTERS).forEach(counters::getCounter);
    if (isRouter) {
      for (ClusterError error : ClusterError.values()) {
        counters.getCounter("sql_errors_total{code=\"" + error.getCode() + "\"}");
      }
    }
    return counters;
  }

  static void registerReplicaCounters(Counters counters, ReplicaSpec replica) {
    counters.getCounter("node_replica_export_pages_total{shard=\"" + replica.shard() + "\"}");
  }
}
