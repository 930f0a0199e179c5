package io.cellgate.workload.report;

import static io.cellgate.workload.report.Percentiles.formatMillis;

import io.cellgate.workload.marketplace.OrderEvent;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Formats a result for a terminal. */
public final class TextReport {
  private static final int MAX_MEMORY_ROW_COUNT = 10;
  private static final int MEBIBYTE_SHIFT = 20;

  private final StringBuilder text = new StringBuilder();
  private final BenchmarkResult result;
  private final Summary summary;

  private TextReport(BenchmarkResult result) {
    this.result = result;
    this.summary = Summary.compute(result);
  }

  public static String format(BenchmarkResult result, @Nullable ScenarioReport scenario) {
    TextReport report = new TextReport(result);
    report.addRequests();
    report.addServer();
    report.addErrors();
    report.addChecks();
    if (scenario != null) {
      report.addVerdicts(scenario);
    }
    return report.text.toString();
  }

  /** Formats only the staleness and the outcome of the checks. */
  public static String formatChecks(BenchmarkResult result) {
    TextReport report = new TextReport(result);
    report.addChecks();
    return report.text.toString();
  }

  private void addRequests() {
    addLine(
        "%,.0f reads/s and %,.0f writes/s for %d s, from %d of %d client machines using %.1f cores%n",
        summary.readsPerSecond(),
        summary.writesPerSecond(),
        result.durationSeconds(),
        result.clientIndexes().size(),
        result.clientCount(),
        result.clientCpuSeconds() / result.durationSeconds());
    addLine(
        "%-22s %10s %9s %9s %9s %8s %8s",
        "class", "requests/s", "p50 ms", "p99 ms", "p99.9 ms", "refused", "failed");
    summary
        .classes()
        .forEach((requestClass, requests) ->
            addLine(
                "%-22s %,10.1f %9s %9s %9s %,8d %,8d",
                requestClass.getLabel(),
                (double) requests.successCount() / result.durationSeconds(),
                formatMillis(requests.latency().p50Millis()),
                formatMillis(requests.latency().p99Millis()),
                formatMillis(requests.latency().p999Millis()),
                requests.refusedCount(),
                requests.failedCount()));
    summary
        .classes()
        .forEach((requestClass, requests) -> {
          if (requestClass.isWrite() || requestClass == RequestClass.STRONG_READ) {
            addLine(
                "p75 of a %s: %s ms",
                requestClass.getLabel(), formatMillis(requests.latency().p75Millis()));
          }
        });
    addLine(
        "Generator CPU: %.1f us per read",
        1e6 * result.clientCpuSeconds() / result.durationSeconds() / summary.readsPerSecond());
  }

  private void addServer() {
    Summary.Server server = summary.server();
    if (server == null) {
      return;
    }
    addLine(
        "%nServer CPU: %.2f cores, %,.0f reads per CPU second",
        server.busyCoreCount(), server.readsPerCpuSecond());
    if (server.cachedShare()
            + server.localReplicaShare()
            + server.remoteReplicaShare()
            + server.primaryShare()
        > 0) {
      addLine(
          "Shard reads: %.2f%% from the router's cache, %.2f%% on a replica in the caller's site, %.2f%% in another site, %.2f%% on a primary",
          100 * server.cachedShare(),
          100 * server.localReplicaShare(),
          100 * server.remoteReplicaShare(),
          100 * server.primaryShare());
    }
    addLine("%n%8s %10s %13s %18s", "second", "processes", "resident MiB", "heap after GC MiB");
    List<ServerSample> samples = result.serverSamples();
    int stride = Math.ceilDiv(samples.size() - 1, MAX_MEMORY_ROW_COUNT);
    for (int i = 0; i < samples.size(); i++) {
      ServerSample sample = samples.get(i);
      if (i % stride == 0 || i == samples.size() - 1) {
        addLine(
            "%8.0f %10d %,13d %,18d",
            sample.second(),
            sample.processCount(),
            sample.usage().residentBytes() >> MEBIBYTE_SHIFT,
            sample.usage().heapAfterGcBytes() >> MEBIBYTE_SHIFT);
      }
    }
  }

  private void addErrors() {
    if (!result.events().isEmpty() || !result.errors().isEmpty()) {
      text.append(System.lineSeparator());
    }
    result.events().forEach(event -> addLine("At %.1f s: %s", event.second(), event.description()));
    result
        .errors()
        .forEach((code, error) ->
            addLine("Error %s, %,d times: %s", code, error.count(), error.firstMessage()));
  }

  private void addVerdicts(ScenarioReport scenario) {
    addLine("%nScenario %s:", scenario.name());
    for (Verdict verdict : scenario.verdicts()) {
      addLine(
          "  %s  %s: %s",
          verdict.passed() ? "PASS" : "MISS", verdict.criterion(), verdict.measured());
    }
  }

  private void addChecks() {
    addLine(
        "%nStaleness of the %,d rows read behind an acknowledged write: p50 %s ms, p99 %s ms, max %s ms",
        summary.behindRowCount(),
        formatMillis(summary.staleness().p50Millis()),
        formatMillis(summary.staleness().p99Millis()),
        formatMillis(summary.staleness().maxMillis()));
    Map<OrderEvent, Long> counts = result.reconciledCounts();
    addLine(
        "Reconciled: %,d orders, %,d payments, %,d refunds, seller balances and row versions",
        counts.getOrDefault(OrderEvent.PLACEMENT, 0L),
        counts.getOrDefault(OrderEvent.PAYMENT, 0L),
        counts.getOrDefault(OrderEvent.REFUND, 0L));
    addLine("Wrong answers: %,d", summary.wrongAnswerCount());
    result.violationCounts().forEach((violation, count) -> addLine("  %s: %,d", violation, count));
    result.violationExamples().forEach(example -> addLine("  %s", example));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
  private void addLine(String format, Object... arguments) {
    text.append(String.format(Locale.ROOT, format, arguments)).append(System.lineSeparator());
  }
}
