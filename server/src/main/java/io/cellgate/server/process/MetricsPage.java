package io.cellgate.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cellgate.node.NodeStatus;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.admin.ServerStatus;
import io.cellgate.server.config.ProcessConfig;
import java.util.HashSet;
import java.util.Set;

/** A process's status in the Prometheus text format. */
final class MetricsPage {
  private static final double NANOS_PER_SECOND = 1e9;

  private final StringBuilder text = new StringBuilder();
  private final Set<String> declaredNames = new HashSet<>();

  private MetricsPage() {}

  static HttpPage createPage(ProcessConfig process, ProcessStatus status) {
    MetricsPage page = new MetricsPage();
    String shardLabel = process.isRouter() ? "" : ",shard=\"" + process.shard() + "\"";
    page.addSample(
        "cellgate_info{id=\"%s\",site=\"%s\"%s}"
            .formatted(process.id(), process.site(), shardLabel),
        1);
    page.addSample("process_cpu_seconds_total", status.cpuNanos() / NANOS_PER_SECOND);
    page.addSample("process_resident_memory_bytes", status.residentBytes());
    page.addSample("cellgate_heap_after_gc_bytes", status.heapAfterGcBytes());
    page.addSample("cellgate_draining", status.draining() ? 1 : 0);
    page.addSample("cellgate_serving", status.server().problem().isEmpty() ? 1 : 0);
    NodeStatus node = status.server().node();
    if (node != null) {
      page.addNodeSamples(node);
    }
    ServerStatus.Router router = status.server().router();
    if (router != null) {
      page.addSample("cellgate_router_cut_age_seconds", toSeconds(router.cutAgeNanos()));
      page.addSample("cellgate_router_unavailable_shards", router.unavailableShardCount());
    }
    status.counters().forEach((name, value) -> page.addSample("cellgate_" + name, value));
    return new HttpPage(
        200, "text/plain; version=0.0.4; charset=utf-8", page.text.toString().getBytes(UTF_8));
  }

  private void addNodeSamples(NodeStatus node) {
    addSample("cellgate_node_primary", node.role() == NodeStatus.Role.PRIMARY ? 1 : 0);
    addSample("cellgate_node_term", node.replication().term());
    addSample("cellgate_node_committed_index", node.replication().committedIndex());
    addSample("cellgate_node_applied_index", node.appliedIndex());
    addSample("cellgate_node_lag_seconds", node.lagNanos() / NANOS_PER_SECOND);
    addSample("cellgate_node_proof_age_seconds", toSeconds(node.proofAgeNanos()));
    addSample("cellgate_node_history_bytes", node.historyBytes());
    addSample("cellgate_node_waiting_reads", node.waitingReadCount());
    addSample("cellgate_node_open_transactions", node.openTransactionCount());
    addSample("cellgate_node_locks", node.lockCount());
    addSample("cellgate_node_frozen_cuts", node.retainedSnapshots().size());
    addSample("cellgate_node_in_doubt_transactions", node.inDoubt().size());
    addSample(
        "cellgate_node_oldest_in_doubt_seconds",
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
    if (declaredNames.add(name)) {
      text.append("# TYPE ")
          .append(name)
          .append(name.endsWith("_total") ? " counter\n" : " gauge\n");
    }
    text.append(series)
        .append(' ')
        .append(value.toString().replace("Infinity", "+Inf"))
        .append('\n');
  }
}
