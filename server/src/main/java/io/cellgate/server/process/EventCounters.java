package io.cellgate.server.process;

import io.cellgate.core.runtime.Counters;
import java.util.List;

/**
 * The counters that their code looks up only at an event, or once a replica is primary. A monitor
 * cannot see the first increase of a series that was absent before, so they exist from the start.
 */
final class EventCounters {
  private static final List<String> NODE_COUNTERS =
      List.of(
          "node_fences_total",
          "node_outcome_horizons_total",
          "node_prepares_total",
          "node_rebuilds_total",
          "node_recovered_transactions_total",
          "node_resolve_report_requests_total",
          "node_single_shard_commits_total",
          "replication_snapshot_sent_bytes_total",
          "replication_snapshots_installed_total");

  private static final List<String> ROUTER_COUNTERS =
      List.of(
          "router_commits_looked_up_total",
          "router_direct_commit_failures_total",
          "router_direct_commits_total");

  private EventCounters() {}

  static Counters createCounters(boolean isRouter) {
    Counters counters = new Counters();
    (isRouter ? ROUTER_COUNTERS : NODE_COUNTERS).forEach(counters::getCounter);
    return counters;
  }
}
