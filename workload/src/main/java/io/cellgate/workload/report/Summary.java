package io.cellgate.workload.report;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a whole run.
 *
 * @param readsPerSecond successful SELECT statements per second
 * @param behindRowCount rows read that missed an acknowledged write; {@code staleness} covers these
 * @param server null if the servers were not sampled
 */
public record Summary(
    long wrongAnswerCount,
    double readsPerSecond,
    double writesPerSecond,
    Map<RequestClass, RequestSummary> classes,
    long behindRowCount,
    Percentiles staleness,
    @Nullable Server server) {

  /** The shares are of all shard reads at a cut. */
  public record Server(
      double busyCoreCount,
      double readsPerCpuSecond,
      double cachedShare,
      double localReplicaShare,
      double remoteReplicaShare,
      double primaryShare) {}

  public static Summary compute(BenchmarkResult result) {
    Map<RequestClass, RequestSummary> classes = new EnumMap<>(RequestClass.class);
    double readCount = 0;
    double writeCount = 0;
    for (RequestClass requestClass : RequestClass.values()) {
      RequestSummary requests = result.summarizeRequests(key -> key.requestClass() == requestClass);
      if (requests.successCount() + requests.refusedCount() + requests.failedCount() > 0) {
        classes.put(requestClass, requests);
      }
      readCount += requests.selectCount();
      writeCount += requestClass.isWrite() ? requests.successCount() : 0;
    }
    double readsPerSecond = readCount / result.durationSeconds();
    Histogram stalenessMicros =
        Histograms.decodeSum(
            result.stalenessSamples().stream().map(StalenessSample::micros).toList());
    return new Summary(
        result.getWrongAnswerCount(),
        readsPerSecond,
        writeCount / result.durationSeconds(),
        classes,
        stalenessMicros.getTotalCount(),
        Percentiles.compute(stalenessMicros, 0),
        computeServer(result.serverSamples(), readsPerSecond));
  }

  private static @Nullable Server computeServer(List<ServerSample> samples, double readsPerSecond) {
    if (samples.isEmpty() || samples.getLast().usage().cpuNanos() == 0) {
      return null;
    }
    ServerUsage usage = samples.getLast().usage();
    double busyCoreCount =
        usage.cpuNanos() / 1e9 / (samples.getLast().second() - samples.getFirst().second());
    double shardReadCount =
        Math.max(
            1.0,
            (double) usage.cachedReadCount()
                + usage.localReplicaReadCount()
                + usage.remoteReplicaReadCount()
                + usage.primaryReadCount());
    return new Server(
        busyCoreCount,
        readsPerSecond / busyCoreCount,
        usage.cachedReadCount() / shardReadCount,
        usage.localReplicaReadCount() / shardReadCount,
        usage.remoteReplicaReadCount() / shardReadCount,
        usage.primaryReadCount() / shardReadCount);
  }
}
