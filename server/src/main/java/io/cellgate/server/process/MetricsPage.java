package io.cellgate.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.DurationHistogram;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.NodeStatus;
import io.cellgate.replication.RetentionStatus;
import io.cellgate.replication.copy.CopyStatus;
import io.cellgate.router.binlog.ConsumerStatus;
import io.cellgate.router.routing.ReadMetrics;
import io.cellgate.router.routing.RouterStatus;
import io.cellgate.router.statistics.StatementDurations;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.admin.ServerStatus;
import io.cellgate.server.config.ProcessConfig;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A process's status in the Prometheus text format. */
final class MetricsPage {
  private static final double NANOS_PER_SECOND = 1e9;

  /** The format requires the samples of one metric to be adjacent. */
  private final Map<String, StringBuilder> samplesByName = new LinkedHashMap<>();

  private MetricsPage() {}

  static HttpPage createPage(
      ProcessConfig process,
      List<ReplicaSpec> replicas,
      ProcessStatus status,
      @Nullable Instant certificateExpiry) {
    MetricsPage page = new MetricsPage();
    // A node that is named after its only replica has the shard label on cellgate_info instead.
    boolean isOwnNode = replicas.size() == 1 && replicas.getFirst().id().equals(process.id());
    String shardLabel = isOwnNode ? "," + formatShardLabel(replicas.getFirst()) : "";
    page.addSample(
        "cellgate_info{id=\"%s\",site=\"%s\"%s}"
            .formatted(process.id(), process.site(), shardLabel),
        1);
    page.addSample("process_cpu_seconds_total", status.cpuNanos() / NANOS_PER_SECOND);
    page.addSample("process_resident_memory_bytes", status.residentBytes());
    page.addSample("cellgate_heap_after_gc_bytes", status.heapAfterGcBytes());
    if (certificateExpiry != null) {
      page.addSample(
          "cellgate_certificate_expiry_timestamp_seconds", certificateExpiry.getEpochSecond());
    }
    page.addSample("cellgate_draining", status.draining() ? 1 : 0);
    page.addSample("cellgate_serving", status.server().problem().isEmpty() ? 1 : 0);
    for (ReplicaSpec replica : replicas) {
      NodeStatus state = status.server().replicas().get(replica.id());
      String labels = isOwnNode ? "" : "{" + formatShardLabel(replica) + "}";
      page.addSample(
          "cellgate_node_replica_serving",
          labels,
          ServerStatus.describeProblem(state).isEmpty() ? 1 : 0);
      if (state != null) {
        page.addReplicaSamples(state, labels);
      }
    }
    ServerStatus.Router router = status.server().router();
    if (router != null) {
      page.addRouterSamples(router);
    } else {
      page.addSample("cellgate_node_slow", status.server().findSlowness().isEmpty() ? 0 : 1);
    }
    RetentionStatus retention = status.server().logRetention();
    if (retention != null) {
      page.addRetentionSamples(retention);
    }
    status.counters().forEach((name, value) -> page.addSample("cellgate_" + name, value));
    return new HttpPage(
        200,
        "text/plain; version=0.0.4; charset=utf-8",
        String.join("", page.samplesByName.values()).getBytes(UTF_8));
  }

  private static String formatShardLabel(ReplicaSpec replica) {
    return "shard=\"" + replica.shard() + "\"";
  }

  private void addRetentionSamples(RetentionStatus retention) {
    addSample("cellgate_node_log_archive_bytes", retention.archiveBytes());
    addSample("cellgate_node_log_archive_limit_bytes", retention.archiveLimitBytes());
    if (retention.backupLagNanos() > 0) {
      addSample("cellgate_node_backup_lag_seconds", toSeconds(retention.backupLagNanos()));
    }
    addSample("cellgate_node_log_bytes_per_second", retention.logBytesPerSecond());
    retention
        .remainingDowntimeSeconds()
        .forEach((id, seconds) ->
            addSample(
                "cellgate_node_peer_remaining_downtime_seconds", "{node=\"" + id + "\"}", seconds));
  }

  private void addRouterSamples(ServerStatus.Router router) {
    addSample("cellgate_router_cut_age_seconds", toSeconds(router.cutAgeNanos()));
    addSample("cellgate_router_unavailable_shards", router.unavailableShardCount());
    addSample("cellgate_binlog_consumers", router.binlogConsumers().size());
    router.binlogConsumers().stream()
        .collect(Collectors.toMap(ConsumerStatus::serverId, ConsumerStatus::lagNanos, Math::max))
        .forEach((serverId, lagNanos) ->
            addSample(
                "cellgate_binlog_consumer_lag_seconds",
                "{server_id=\"" + serverId + "\"}",
                toSeconds(lagNanos)));
    for (int index = 0; index < router.shards().size(); index++) {
      RouterStatus.Shard shard = router.shards().get(index);
      String label = "{shard=\"" + index + "\"";
      addSample(
          "cellgate_router_shard_staleness_seconds",
          label + "}",
          toSeconds(shard.stalenessNanos()));
      shard
          .refusals()
          .forEach((cause, count) ->
              addSample(
                  "cellgate_router_read_refusals_total",
                  label + ",cause=\"" + cause + "\"}",
                  count));
    }
    router
        .nodes()
        .forEach((id, node) -> {
          String labels = "{node=\"" + id + "\"}";
          addSample(
              "cellgate_router_node_read_latency_seconds",
              labels,
              toSeconds(node.readLatencyNanos()));
          addSample("cellgate_router_node_read_share", labels, node.readShare());
        });
    addHistogram(
        "cellgate_router_read_staleness_seconds",
        "",
        ReadMetrics.STALENESS_BOUNDS_NANOS,
        router.staleness());
    router
        .statementDurations()
        .forEach((kind, durations) ->
            addHistogram(
                "cellgate_sql_statement_duration_seconds",
                "kind=\"" + kind + "\"",
                StatementDurations.BOUNDS_NANOS,
                durations));
  }

  /** {@code label} is one name and value, or empty. */
  private void addHistogram(
      String name, String label, List<Long> boundsNanos, DurationHistogram.Snapshot histogram) {
    samplesByName.putIfAbsent(name, new StringBuilder("# TYPE " + name + " histogram\n"));
    String bucketPrefix = "_bucket{" + (label.isEmpty() ? "" : label + ",");
    long count = 0;
    for (int bucket = 0; bucket <= boundsNanos.size(); bucket++) {
      count += histogram.counts().get(bucket);
      String bound =
          bucket < boundsNanos.size() ? String.valueOf(toSeconds(boundsNanos.get(bucket))) : "+Inf";
      addSample(name, bucketPrefix + "le=\"" + bound + "\"}", count);
    }
    String labels = label.isEmpty() ? "" : "{" + label + "}";
    addSample(name, "_sum" + labels, histogram.sumMicros() / 1e6);
    addSample(name, "_count" + labels, count);
  }

  private void addReplicaSamples(NodeStatus node, String labels) {
    addSample("cellgate_node_replica_reads_served_total", labels, node.readsServed());
    addSample("cellgate_node_primary", labels, node.role() == NodeStatus.Role.PRIMARY ? 1 : 0);
    addSample("cellgate_node_term", labels, node.replication().term());
    addSample("cellgate_node_committed_index", labels, node.replication().committedIndex());
    addSample("cellgate_node_applied_index", labels, node.appliedIndex());
    boolean isSpare = node.role() == NodeStatus.Role.SPARE;
    addSample("cellgate_node_spare", labels, isSpare ? 1 : 0);
    if (!isSpare || node.readable()) {
      addSample("cellgate_node_lag_seconds", labels, node.lagNanos() / NANOS_PER_SECOND);
      addSample("cellgate_node_proof_age_seconds", labels, toSeconds(node.proofAgeNanos()));
    }
    addSample("cellgate_node_history_bytes", labels, node.historyBytes());
    addSample("cellgate_node_waiting_reads", labels, node.waitingReadCount());
    addSample("cellgate_node_open_transactions", labels, node.openTransactionCount());
    CopyStatus copy = node.copy();
    if (copy != null) {
      addSample("cellgate_node_copy_received_bytes", labels, copy.copiedBytes());
      addSample("cellgate_node_copy_size_bytes", labels, copy.totalBytes());
      addSample(
          "cellgate_node_copy_remaining_seconds",
          labels,
          toSeconds(SECONDS.toNanos(copy.remainingSeconds())));
    }
    addSample("cellgate_node_locks", labels, node.lockCount());
    addSample("cellgate_node_frozen_cuts", labels, node.retainedSnapshots().size());
    addSample("cellgate_node_in_doubt_transactions", labels, node.inDoubt().size());
    addSample(
        "cellgate_node_oldest_in_doubt_seconds",
        labels,
        toSeconds(
            node.inDoubt().stream()
                .mapToLong(transaction -> Math.max(0, transaction.ageNanos()))
                .max()
                .orElse(0)));
  }

  /** A negative age means that there is none. Infinity makes the same alerts fire. */
  private static double toSeconds(long ageNanos) {
    return ageNanos < 0 ? Double.POSITIVE_INFINITY : ageNanos / NANOS_PER_SECOND;
  }

  /** Adds a sample of {@code series}, a metric name with optional labels. */
  private void addSample(String series, Number value) {
    String name = series.replaceFirst("\\{.*", "");
    addSample(name, series.substring(name.length()), value);
  }

  private void addSample(String name, String labels, Number value) {
    samplesByName
        .computeIfAbsent(
            name,
            _ ->
                new StringBuilder(
                    "# TYPE " + name + (name.endsWith("_total") ? " counter\n" : " gauge\n")))
        .append(name)
        .append(labels)
        .append(' ')
        .append(value.toString().replace("Infinity", "+Inf"))
        .append('\n');
  }
}
