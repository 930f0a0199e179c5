package io.cellgate.workload.report;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.workload.check.Violation;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReportTest {
  private static final Interval.Key KEY = new Interval.Key(0, RequestClass.POINT_READ, "a");

  private final TimelineRecorder timeline = new TimelineRecorder();
  private final ServerSampler sampler = new ServerSampler();

  @Test
  void refusalsAndFailuresCountAsInfiniteLatency() {
    recordSuccesses(KEY, 990, 2);
    IntStream.range(0, 9)
        .forEach(_ -> timeline.recordError(KEY, new SQLException("", "40001", 9001), 1000));
    timeline.recordError(KEY, new SQLException("", "HY000", 9004), 1000);

    RequestSummary requests = createResult(0).summarizeRequests(_ -> true);
    assertThat(requests.refusedCount()).isEqualTo(9);
    assertThat(requests.failedCount()).isEqualTo(1);
    assertThat(requests.latency().p99Millis()).isBetween(2.0, 2.02);
    assertThat(requests.latency().p999Millis()).isNull();
  }

  @Test
  void omitsTheWarmupAndKeepsRequestsThatEndAfterTheirIntervalClosed() {
    recordSuccesses(new Interval.Key(-1, RequestClass.POINT_READ, "a"), 100, 1);
    recordSuccesses(KEY, 3, 1);
    timeline.closeIntervals(1);
    recordSuccesses(KEY, 2, 1);
    assertThat(createResult(0).summarizeRequests(_ -> true).successCount()).isEqualTo(5);
  }

  @Test
  void mergesHistogramsRatherThanPercentiles() throws Exception {
    recordSuccesses(KEY, 10, 100);
    BenchmarkResult first = JsonReport.parse(JsonReport.format(createResult(0), null));
    recordSuccesses(KEY, 980, 1);
    BenchmarkResult merged = first.merge(createResult(1));

    Percentiles latency = merged.summarizeRequests(_ -> true).latency();
    assertThat(latency.p50Millis()).isBetween(1.0, 1.01);
    assertThat(latency.p99Millis()).isBetween(100.0, 101.0);
    assertThat(TextReport.format(merged, null))
        .contains("100 reads/s", "2 of 2", "Wrong answers: 2");
    assertThatThrownBy(() -> merged.merge(first)).hasMessageContaining("client [0]");
    assertThatThrownBy(() -> JsonReport.parse("{}")).hasMessageContaining("format_version");
  }

  @Test
  void countsServerCpuAcrossARestart() {
    recordSuccesses(KEY, 1200, 1);
    sampler.addSample(0, Map.of("first", createUsage(100), "second", createUsage(100)));
    sampler.addSample(5, Map.of("first", createUsage(104), "second", createUsage(103)));
    sampler.addSample(10, Map.of("first", createUsage(108), "restarted", createUsage(1)));

    assertThat(Summary.compute(createResult(0)).server())
        .isEqualTo(new Summary.Server(1.2, 100, 0, 0.75, 0.25, 0));
    assertThat(sampler.getSamples().getLast().usage().residentBytes()).isEqualTo(2000);
  }

  private static ServerUsage createUsage(long cpuSeconds) {
    return new ServerUsage(1000, 0, SECONDS.toNanos(cpuSeconds), 0, 3 * cpuSeconds, cpuSeconds, 0);
  }

  @Test
  void selectsPeriodOfTheRun() {
    recordSuccesses(new Interval.Key(4, RequestClass.POINT_READ, "a"), 1, 1);
    recordSuccesses(new Interval.Key(5, RequestClass.POINT_READ, "a"), 20, 1);
    recordSuccesses(new Interval.Key(9, RequestClass.POINT_READ, "a"), 300, 1);
    sampler.addSample(0.1, Map.of("node", new ServerUsage(0, 0, 0, 0, 0, 0, 0)));
    sampler.addSample(5.1, Map.of("node", new ServerUsage(0, 0, 70, 0, 0, 0, 0)));
    sampler.addSample(9.1, Map.of("node", new ServerUsage(0, 0, 100, 0, 0, 0, 0)));
    BenchmarkResult period = createResult(0).selectPeriod(5, 9);

    assertThat(period.summarizeSeconds(_ -> true).keySet()).containsExactly(0);
    assertThat(Summary.compute(period).readsPerSecond()).isEqualTo(5);
    assertThat(period.serverSamples().getLast().usage().cpuNanos()).isEqualTo(30);
    assertThat(period.getWrongAnswerCount()).isEqualTo(1);
    assertThatThrownBy(() -> period.selectPeriod(0, 5))
        .hasMessageContaining("outside the run's 4 s");
  }

  private void recordSuccesses(Interval.Key key, int count, int latencyMillis) {
    for (int i = 0; i < count; i++) {
      timeline.recordSuccess(key, 1, MILLISECONDS.toNanos(latencyMillis));
    }
  }

  private BenchmarkResult createResult(int clientIndex) {
    return new BenchmarkResult(
        10,
        2,
        List.of(clientIndex),
        1,
        timeline.getIntervals(),
        List.of(),
        timeline.getErrors(),
        Map.of(Violation.STALE_READ, 1L),
        List.of(),
        Map.of(),
        sampler.getSamples(),
        List.of());
  }
}
