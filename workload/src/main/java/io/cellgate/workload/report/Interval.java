package io.cellgate.workload.report;

/**
 * The requests of one class and site that were due in one second. Intervals may repeat a key, and
 * then add up.
 *
 * @param selectCount the SELECT statements of the successful requests
 * @param failedCount requests that timed out, lost their connection or had an unknown outcome
 * @param latencyMicros the encoded histogram of the successful requests
 */
public record Interval(
    Key key,
    long selectCount,
    long refusedCount,
    long failedCount,
    byte[] latencyMicros,
    byte[] refusalLatencyMicros) {
  /** {@code site} is the clients' own site, even after they have moved to another's router. */
  public record Key(int second, RequestClass requestClass, String site) {}

  Interval subtractSeconds(int seconds) {
    return new Interval(
        new Key(key.second() - seconds, key.requestClass(), key.site()),
        selectCount,
        refusedCount,
        failedCount,
        latencyMicros,
        refusalLatencyMicros);
  }
}
