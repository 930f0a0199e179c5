package io.cellgate.workload.bench;

import io.cellgate.workload.report.RequestClass;
import java.time.Duration;
import java.util.List;
import java.util.function.LongPredicate;

/** Creates the request streams of one period of a run, in each of the client sites. */
public final class StreamFactory {
  private static final int SPARE_CONNECTION_COUNT = 4;

  private final List<String> sites;
  private final int shardCount;
  private final BenchmarkOptions options;
  private final Duration start;
  private final Duration end;

  StreamFactory(
      List<String> sites, int shardCount, BenchmarkOptions options, Duration start, Duration end) {
    this.sites = sites;
    this.shardCount = shardCount;
    this.options = options;
    this.start = start;
    this.end = end;
  }

  public StreamFactory withPeriod(int startSecond, int endSecond) {
    return new StreamFactory(
        sites, shardCount, options, Duration.ofSeconds(startSecond), Duration.ofSeconds(endSecond));
  }

  /** Creates the marketplace mix at {@code readRate} reads/s over all sites. */
  public List<RequestStream> createMarketplace(double readRate) {
    return Mix.CLASSES.stream()
        .flatMap(requestClass ->
            createStreams(
                requestClass,
                Mix.getRate(requestClass, readRate, shardCount),
                executor -> executor.executeRequest(requestClass))
                .stream())
        .toList();
  }

  /** Creates point reads of the keys that pass {@code keyFilter}. */
  public List<RequestStream> createFilteredReads(double rate, LongPredicate keyFilter) {
    return createStreams(
        RequestClass.FILTERED_READ, rate, executor -> executor.readFilteredRow(keyFilter));
  }

  /** Creates autocommit updates of the most frequently read listing. */
  public List<RequestStream> createHotRowUpdates(double rate) {
    return createStreams(RequestClass.HOT_ROW_WRITE, rate, RequestExecutor::updateHotRow);
  }

  /** Creates reads from {@code site} with {@code token}, which the cluster has not reached. */
  public RequestStream createWaitingReads(
      String site, double rate, int connectionCount, String token) {
    return new RequestStream(
        RequestClass.WAITING_READ,
        site,
        rate,
        connectionCount,
        start,
        end,
        executor -> executor.readWithUnreachedToken(token));
  }

  private List<RequestStream> createStreams(
      RequestClass requestClass, double totalRate, RequestStream.Request request) {
    double rate = totalRate / sites.size();
    double busyCount =
        rate * Mix.getProvisionedLatencySeconds(requestClass, options.routerLatency());
    int connectionCount =
        (int) Math.ceil((busyCount + SPARE_CONNECTION_COUNT) * options.connectionFactor());
    return sites.stream()
        .map(site ->
            new RequestStream(requestClass, site, rate, connectionCount, start, end, request))
        .toList();
  }
}
