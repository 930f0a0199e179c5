package io.cellgate.workload.report;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.cellgate.workload.check.Violation;
import io.cellgate.workload.marketplace.OrderEvent;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.DoublePredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Everything that one or more client machines recorded in a run.
 *
 * @param reconciledCounts the acknowledged writes that were compared with the final state
 */
public record BenchmarkResult(
    int durationSeconds,
    int clientCount,
    List<Integer> clientIndexes,
    double clientCpuSeconds,
    List<Interval> intervals,
    List<StalenessSample> stalenessSamples,
    Map<String, ErrorCount> errors,
    Map<Violation, Long> violationCounts,
    List<String> violationExamples,
    Map<OrderEvent, Long> reconciledCounts,
    List<ServerSample> serverSamples,
    List<Event> events) {

  @JsonIgnore
  public long getWrongAnswerCount() {
    return violationCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Summarizes the requests whose second, class and site pass {@code filter}. */
  public RequestSummary summarizeRequests(Predicate<Interval.Key> filter) {
    return RequestSummary.summarize(
        intervals.stream().filter(interval -> filter.test(interval.key())).toList());
  }

  /** As {@link #summarizeRequests}, for each second that has such a request. */
  public NavigableMap<Integer, RequestSummary> summarizeSeconds(Predicate<Interval.Key> filter) {
    return intervals.stream()
        .filter(interval -> filter.test(interval.key()))
        .collect(
            Collectors.groupingBy(
                interval -> interval.key().second(),
                TreeMap::new,
                Collectors.collectingAndThen(Collectors.toList(), RequestSummary::summarize)));
  }

  /** Returns the share of the answered requests in {@code filter} that took over {@code millis}. */
  public double computeShareSlowerThan(Predicate<Interval.Key> filter, double millis) {
    Histogram micros =
        Histograms.decodeSum(
            intervals.stream()
                .filter(interval -> filter.test(interval.key()))
                .map(Interval::latencyMicros)
                .toList());
    return 1 - micros.getPercentileAtOrBelowValue((long) (1000 * millis)) / 100;
  }

  /** Combines this with the result of other client machines in the same run. */
  public BenchmarkResult merge(BenchmarkResult other) {
    if (durationSeconds != other.durationSeconds || clientCount != other.clientCount) {
      throw new IllegalArgumentException(
          "the results are from different runs: %s s with %s clients, and %s s with %s clients"
              .formatted(durationSeconds, clientCount, other.durationSeconds, other.clientCount));
    }
    if (!Collections.disjoint(clientIndexes, other.clientIndexes)) {
      throw new IllegalArgumentException("two results are from client " + other.clientIndexes);
    }
    return new BenchmarkResult(
        durationSeconds,
        clientCount,
        concatenateLists(clientIndexes, other.clientIndexes),
        clientCpuSeconds + other.clientCpuSeconds,
        concatenateLists(intervals, other.intervals),
        concatenateLists(stalenessSamples, other.stalenessSamples),
        mergeMaps(errors, other.errors, ErrorCount::add),
        mergeMaps(violationCounts, other.violationCounts, Long::sum),
        concatenateLists(violationExamples, other.violationExamples),
        mergeMaps(reconciledCounts, other.reconciledCounts, Long::sum),
        serverSamples.isEmpty() ? other.serverSamples : serverSamples,
        concatenateLists(events, other.events));
  }

  /**
   * Returns the part of the run from {@code startSecond} to {@code endSecond}, renumbered from 0.
   * It keeps the whole run's wrong answers, and has no error messages, which are not recorded by
   * time.
   */
  public BenchmarkResult selectPeriod(int startSecond, int endSecond) {
    if (startSecond < 0 || endSecond <= startSecond || endSecond > durationSeconds) {
      throw new IllegalArgumentException(
          "the period from %s s to %s s is empty or outside the run's %s s"
              .formatted(startSecond, endSecond, durationSeconds));
    }
    int periodSeconds = endSecond - startSecond;
    // A sample is taken a little after the second at which it is due.
    DoublePredicate isInPeriod = second -> second >= startSecond && second < endSecond + 1;
    List<ServerSample> samples =
        serverSamples.stream().filter(sample -> isInPeriod.test(sample.second())).toList();
    return new BenchmarkResult(
        periodSeconds,
        clientCount,
        clientIndexes,
        clientCpuSeconds * periodSeconds / durationSeconds,
        intervals.stream()
            .filter(interval ->
                interval.key().second() >= startSecond && interval.key().second() < endSecond)
            .map(interval -> interval.subtractSeconds(startSecond))
            .toList(),
        stalenessSamples.stream()
            .filter(
                sample -> isInPeriod.test(sample.second()) && sample.second() >= startSecond + 1)
            .map(sample -> new StalenessSample(sample.second() - startSecond, sample.micros()))
            .toList(),
        Map.of(),
        violationCounts,
        violationExamples,
        reconciledCounts,
        samples.stream()
            .map(sample ->
                new ServerSample(
                    sample.second() - startSecond,
                    sample.processCount(),
                    ServerUsage.ZERO.addProcess(sample.usage(), samples.getFirst().usage())))
            .toList(),
        events.stream()
            .filter(event -> isInPeriod.test(event.second()))
            .map(event -> new Event(event.second() - startSecond, event.description()))
            .toList());
  }

  private static <T> List<T> concatenateLists(List<T> first, List<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }

  private static <K extends Comparable<K>, V> Map<K, V> mergeMaps(
      Map<K, V> first, Map<K, V> second, BiFunction<V, V, V> combine) {
    Map<K, V> merged = new TreeMap<>(first);
    second.forEach((key, value) -> merged.merge(key, value, combine));
    return merged;
  }
}
