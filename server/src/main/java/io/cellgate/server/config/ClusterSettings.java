package io.cellgate.server.config;

import io.cellgate.replication.LogRetention;
import io.cellgate.transport.netty.ClusterGeneration;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;

/**
 * The top-level fields of the topology file, which docs/deployment.md describes. Relative paths are
 * relative to the file.
 *
 * @param listenAddress the address that every process binds; empty for its own host's
 * @param nodeCacheMebibytes a size, or {@link CacheSize#AUTOMATIC}
 * @param nodeThreadCount 0 lets each node choose
 * @param routerThreadCount 0 for as many as the load needs, up to one per core
 * @param commitWait whether routers hold replies even while that is not cheap. Reads then wait for
 *     no failover under light load either. It is off by default because such writes take longer;
 *     turn it on if read latency matters more. See journal/reads-in-a-failover.md
 * @param replaceAfter how long a node is down before its replicas are rebuilt on other nodes
 * @param logDiskPercent the share of its disk in which a node keeps log for nodes that are down
 * @param logReservePercent the share of its disk that this log leaves free
 * @param generation that of the last forced recovery; a process that has stored a higher one keeps
 *     that
 */
public record ClusterSettings(
    long clusterId,
    Instant createdAt,
    String dataDirectory,
    String secretsDirectory,
    String listenAddress,
    boolean tls,
    boolean allowFaults,
    Duration linkRoundTrip,
    int nodeCacheMebibytes,
    int routerCacheMebibytes,
    int nodeThreadCount,
    int routerThreadCount,
    int pacingIntervalMicros,
    boolean readLog,
    boolean commitWait,
    Duration replaceAfter,
    int logDiskPercent,
    int logReservePercent,
    ClusterGeneration generation) {
  public static final int DEFAULT_ROUTER_CACHE_MEBIBYTES = 256;
  public static final int DEFAULT_PACING_INTERVAL_MICROS = 1000;
  public static final Duration DEFAULT_REPLACE_AFTER = Duration.ofMinutes(30);
  public static final String DEFAULT_SECRETS_DIRECTORY = "secrets";

  /** Returns the settings of a new cluster, with a random id. */
  public static ClusterSettings create(
      String dataDirectory,
      boolean tls,
      boolean allowFaults,
      Duration linkRoundTrip,
      int nodeCacheMebibytes) {
    return new ClusterSettings(
        new SecureRandom().nextLong(),
        Instant.now(),
        dataDirectory,
        DEFAULT_SECRETS_DIRECTORY,
        "",
        tls,
        allowFaults,
        linkRoundTrip,
        nodeCacheMebibytes,
        DEFAULT_ROUTER_CACHE_MEBIBYTES,
        /* nodeThreadCount= */ 0,
        /* routerThreadCount= */ 0,
        DEFAULT_PACING_INTERVAL_MICROS,
        false,
        false,
        DEFAULT_REPLACE_AFTER,
        LogRetention.DEFAULT_DISK_PERCENT,
        LogRetention.DEFAULT_RESERVE_PERCENT,
        ClusterGeneration.INITIAL);
  }

  public ClusterSettings withLinkRoundTrip(Duration roundTrip) {
    return copyWith(roundTrip, replaceAfter, generation);
  }

  public ClusterSettings withReplaceAfter(Duration newReplaceAfter) {
    return copyWith(linkRoundTrip, newReplaceAfter, generation);
  }

  public ClusterSettings withGeneration(ClusterGeneration newGeneration) {
    return copyWith(linkRoundTrip, replaceAfter, newGeneration);
  }

  private ClusterSettings copyWith(
      Duration roundTrip, Duration newReplaceAfter, ClusterGeneration newGeneration) {
    return new ClusterSettings(
        clusterId,
        createdAt,
        dataDirectory,
        secretsDirectory,
        listenAddress,
        tls,
        allowFaults,
        roundTrip,
        nodeCacheMebibytes,
        routerCacheMebibytes,
        nodeThreadCount,
        routerThreadCount,
        pacingIntervalMicros,
        readLog,
        commitWait,
        newReplaceAfter,
        logDiskPercent,
        logReservePercent,
        newGeneration);
  }

  public String formatClusterId() {
    return HexFormat.of().toHexDigits(clusterId);
  }
}
