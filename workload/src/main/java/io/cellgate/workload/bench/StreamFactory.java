package io.cellgate.workload.bench;

import io.cellgate.workload.report.RequestClass;
import java.time.Duration;
import java.util.ArrayList;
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

  /** Creates this machine's part of the marketplace mix at {@code readRate} reads/s. */
  public List<RequestStream> createMarketplace(double readRate) {
    TrafficOptions traffic = options.traffic();
    double ownedShare = options.dataset().getRowKeys().computeShare();
    double readShare =
        traffic.readKeys() == TrafficOptions.ReadKeys.ALL
            ? 1.0 / options.dataset().getClientCount()
            : ownedShare;
    List<RequestStream> streams = new ArrayList<>();
    for (RequestClass requestClass : Mix.CLASSES) {
      double rate = Mix.getRate(requestClass, readRate, traffic.readsPerWrite(), shardCount);
      if (requestClass == RequestClass.POINT_READ) {
        double strongRate = rate * traffic.strongReadShare();
        streams.addAll(createClassStreams(RequestClass.STRONG_READ, strongRate * ownedShare));
        rate -= strongRate;
      }
      streams.addAll(
          createClassStreams(
              requestClass, rate * (requestClass.isTokenlessRead() ? readShare : ownedShare)));
    }
    return streams;
  }

  /** Creates logins from {@code site}, each followed by a point read. The connections stay open. */
  public RequestStream createLoginBurst(String site, int loginCount) {
    return new RequestStream(
        RequestClass.NEW_CONNECTION_READ,
        site,
        loginCount * 1000.0 / end.minus(start).toMillis(),
        // The number of arrivals is random.
        2 * loginCount,
        start,
        end,
        executor -> executor.executeRequest(RequestClass.NEW_CONNECTION_READ));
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

  private List<RequestStream> createClassStreams(RequestClass requestClass, double rate) {
    return rate > 0
        ? createStreams(requestClass, rate, executor -> executor.executeRequest(requestClass))
        : List.of();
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
