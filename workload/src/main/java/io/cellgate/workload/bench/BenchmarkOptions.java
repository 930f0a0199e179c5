package io.cellgate.workload.bench;

import io.cellgate.workload.marketplace.Dataset;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a run.
 *
 * @param readRate SELECT statements per second, from all client machines together
 * @param sites the sites of this machine's clients; empty means every site that has a router
 * @param connectionFactor multiplies the number of connections
 * @param routerLatency the extra latency per round trip to a router that the connections cover
 * @param startTime when the warmup starts; null means once all clients have connected
 */
public record BenchmarkOptions(
    Dataset dataset,
    double readRate,
    Duration warmup,
    Duration duration,
    Duration requestTimeout,
    List<String> sites,
    double connectionFactor,
    Duration routerLatency,
    @Nullable Instant startTime,
    TrafficOptions traffic) {
  private static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(10);

  public BenchmarkOptions {
    requireArgument(readRate >= 1, "the read rate must be at least 1", readRate);
    requireArgument(!warmup.isNegative(), "the warmup must not be negative", warmup);
    requireArgument(
        duration.toSeconds() > 0 && duration.toNanosPart() == 0,
        "the duration must be a positive whole number of seconds",
        duration);
    requireArgument(
        requestTimeout.toMillis() > 0, "the timeout must be at least 1 ms", requestTimeout);
    requireArgument(
        connectionFactor > 0, "the connection factor must be positive", connectionFactor);
    requireArgument(
        !routerLatency.isNegative(), "the router latency must not be negative", routerLatency);
  }

  /**
   * Creates the options of a machine that has clients in every site. Only the request timeout
   * limits their wait for a connection.
   */
  public static BenchmarkOptions createDefault(
      Dataset dataset, double readRate, Duration warmup, Duration duration) {
    return new BenchmarkOptions(
        dataset,
        readRate,
        warmup,
        duration,
        DEFAULT_REQUEST_TIMEOUT,
        List.of(),
        1,
        Duration.ZERO,
        null,
        TrafficOptions.createDefault(DEFAULT_REQUEST_TIMEOUT));
  }

  static void requireArgument(boolean condition, String requirement, Object value) {
    if (!condition) {
      throw new IllegalArgumentException(requirement + ", but is " + value);
    }
  }
}
