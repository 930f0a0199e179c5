package io.cellgate.cli.bench.scenario;

import io.cellgate.workload.report.BenchmarkResult;
import io.cellgate.workload.report.HealthSample;
import io.cellgate.workload.report.Interval;
import io.cellgate.workload.report.RequestClass;
import io.cellgate.workload.report.RequestSummary;
import io.cellgate.workload.report.Summary;
import io.cellgate.workload.report.Verdict;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** The requests and health samples of a run within some seconds, classes and sites. */
record Window(BenchmarkResult result, List<HealthSample> health, Predicate<Interval.Key> filter) {
  /** The limit on the p99 of reads that wait for no token. */
  static final double READ_P99_LIMIT_MILLIS = 10;

  /** The same limit, for the worst second of a failover or a burst of logins. */
  static final double FAULT_P99_LIMIT_MILLIS = 25;

  private static final double CUT_AGE_LIMIT_MILLIS = 1000;

  /** Longer than any wait for replication, and shorter than an election. */
  private static final double FAILOVER_WAIT_MILLIS = 250;

  Window selectSeconds(int startSecond, int endSecond) {
    return new Window(
        result,
        health.stream()
            .filter(sample -> sample.second() >= startSecond && sample.second() < endSecond)
            .toList(),
        filter.and(key -> key.second() >= startSecond && key.second() < endSecond));
  }

  Window selectBeforeFault() {
    return selectSeconds(0, ScenarioOptions.FAULT_START_SECOND);
  }

  Window selectFrom(int startSecond) {
    return selectSeconds(startSecond, Integer.MAX_VALUE);
  }

  Window selectSites(Predicate<String> siteFilter) {
    return new Window(result, health, filter.and(key -> siteFilter.test(key.site())));
  }

  Window selectClasses(RequestClass... classes) {
    List<RequestClass> selected = List.of(classes);
    return new Window(result, health, filter.and(key -> selected.contains(key.requestClass())));
  }

  Window selectReads() {
    return selectClasses(
        RequestClass.POINT_READ,
        RequestClass.READ_TRANSACTION,
        RequestClass.TOKEN_READ,
        RequestClass.READ_AFTER_WRITE);
  }

  Window selectTokenlessReads() {
    return new Window(result, health, filter.and(key -> key.requestClass().isTokenlessRead()));
  }

  Window selectWrites() {
    return selectClasses(RequestClass.SINGLE_SHARD_WRITE, RequestClass.CROSS_SHARD_WRITE);
  }

  RequestSummary summarize() {
    return result.summarizeRequests(filter);
  }

  /** Returns the number of requests that were refused or failed. */
  long countErrors() {
    RequestSummary requests = summarize();
    return requests.refusedCount() + requests.failedCount();
  }

  double getP99Millis() {
    return getP99Millis(summarize());
  }

  double getMaxMillis() {
    return Objects.requireNonNullElse(summarize().latency().maxMillis(), Double.POSITIVE_INFINITY);
  }

  /** Ignores this window's filter, since staleness is sampled for all sites, every 5 s. */
  double getStalenessP99Millis(int startSecond, int endSecond) {
    return Objects.requireNonNullElse(
        Summary.compute(result.selectPeriod(startSecond, endSecond)).staleness().p99Millis(),
        Double.POSITIVE_INFINITY);
  }

  /** Limits the slowest request, and reports the share of requests that waited for a failover. */
  Verdict requireWaitsAtMost(String requests, double limitMillis) {
    Verdict slowest =
        Verdict.requireAtMost("slowest of " + requests, getMaxMillis(), limitMillis, "ms");
    return new Verdict(
        slowest.criterion(),
        String.format(
            Locale.ROOT,
            "%s; %.3f%% took over %.0f ms",
            slowest.measured(),
            100 * result.computeShareSlowerThan(filter, FAILOVER_WAIT_MILLIS),
            FAILOVER_WAIT_MILLIS),
        slowest.passed());
  }

  /** Returns the highest {@code gauge}, or infinity if there is no sample. */
  double findMax(ToDoubleFunction<HealthSample> gauge) {
    return health.stream().mapToDouble(gauge).max().orElse(Double.POSITIVE_INFINITY);
  }

  Verdict requireNoErrors(String requests) {
    return Verdict.requireZero(requests + " refused or failed", countErrors());
  }

  /** Requires that reads stay answered and within a second of the writes, with no election. */
  List<Verdict> requireFreshReads() {
    return List.of(
        selectReads().requireNoErrors("reads"),
        Verdict.requireAtMost(
            "age of the site cut", findMax(HealthSample::cutAgeMillis), CUT_AGE_LIMIT_MILLIS, "ms"),
        requireNoElection());
  }

  Verdict requireNoElection() {
    LongSummaryStatistics terms =
        health.stream().mapToLong(HealthSample::termSum).summaryStatistics();
    return Verdict.requireZero("elections", terms.getMax() - terms.getMin());
  }

  /** Requires every second's p99 to be within the limit, and reports how many were not. */
  Verdict requireP99InEverySecond(String requests, double limitMillis) {
    List<Double> p99s =
        result.summarizeSeconds(filter).values().stream()
            .map(Window::getP99Millis)
            .sorted()
            .toList();
    if (p99s.isEmpty()) {
      return new Verdict("p99 of " + requests, "no request", false);
    }
    Verdict worst =
        Verdict.requireAtMost(
            "p99 of " + requests + " in every second", p99s.getLast(), limitMillis, "ms");
    return new Verdict(
        worst.criterion(),
        String.format(
            Locale.ROOT,
            "worst %s, median %.2f ms, %d of %d seconds above",
            worst.measured(),
            p99s.get(p99s.size() / 2),
            p99s.stream().filter(p99 -> p99 > limitMillis).count(),
            p99s.size()),
        worst.passed());
  }

  private static double getP99Millis(RequestSummary requests) {
    return Objects.requireNonNullElse(requests.latency().p99Millis(), Double.POSITIVE_INFINITY);
  }
}
