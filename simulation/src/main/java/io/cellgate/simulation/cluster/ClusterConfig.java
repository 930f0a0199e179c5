package io.cellgate.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.node.NodeLimits;
import io.cellgate.replication.GapOptions;
import io.cellgate.replication.LogRetention;
import io.cellgate.replication.ReplicationOptions;
import io.cellgate.simulation.runtime.NetworkOptions;
import java.util.random.RandomGenerator;

/**
 * The size, limits and normal-case timings of a simulated cluster.
 *
 * @param nodesPerSite the nodes that share a site's replicas, or {@link #ONE_REPLICA_PER_NODE}
 * @param maxClockDrift the largest relative error of a machine's monotonic clock rate
 * @param diskLatencyNanos the mean duration of a write and its sync
 */
public record ClusterConfig(
    int shardCount,
    int nodesPerSite,
    int routersPerSite,
    double maxClockDrift,
    long diskLatencyNanos,
    NetworkOptions network,
    ReplicationOptions replication,
    NodeLimits nodeLimits,
    ReadCacheOptions readCache) {
  /** The arguments of each router's {@link io.cellgate.router.cache.ResultStore}. */
  public record ReadCacheOptions(long capacityBytes, int readsPerRefresh) {}

  public static final int ONE_REPLICA_PER_NODE = 0;

  private static final long HISTORY_BYTES = 32 << 20;

  /** Returns the production limits, a 40 ms round trip between sites, and exact clocks. */
  public static ClusterConfig createDefault(int shardCount) {
    return new ClusterConfig(
        shardCount,
        ONE_REPLICA_PER_NODE,
        1,
        0,
        MILLISECONDS.toNanos(1),
        new NetworkOptions(MILLISECONDS.toNanos(20), 200_000, 1 << 20),
        ReplicationOptions.DEFAULT,
        NodeLimits.createWithHistory(HISTORY_BYTES),
        new ReadCacheOptions(1 << 20, 16));
  }

  /**
   * Draws each setting on its own. Most are far below their defaults, so that truncation, state
   * transfer, history eviction and the outcome watermark all happen within seconds.
   */
  public static ClusterConfig draw(RandomGenerator random, int shardCount, int nodesPerSite) {
    // A state transfer needs four small limits at once, which independent draws seldom give.
    boolean shortLog = random.nextInt(3) == 0;
    return new ClusterConfig(
        shardCount,
        nodesPerSite,
        chooseValue(random, 1, 1, 1, 2, 3),
        chooseValue(random, 0.0, 0.0001, 0.01),
        chooseValue(random, 100_000L, 1_000_000L, 10_000_000L),
        new NetworkOptions(
            chooseMillis(random, 1, 20, 20, 40),
            chooseValue(random, 50_000L, 1_000_000L, 10_000_000L),
            chooseValue(random, 2 << 10, 1 << 20)),
        new ReplicationOptions(
                chooseMillis(random, 50, 100, 100),
                chooseMillis(random, 1000, 5000, 20_000),
                shortLog ? 1 << 10 : chooseValue(random, 1 << 10, 8 << 10, 1 << 20),
                shortLog ? 0 : chooseValue(random, 0, 16 << 10, 128 << 20),
                chooseValue(random, 1 << 10, 16 << 10, 4 << 20),
                chooseValue(random, 256, 1 << 20))
            .withRetention(
                chooseValue(
                    random,
                    LogRetention.RUNNING_NODES,
                    LogRetention.RUNNING_NODES,
                    ReplicationOptions.DEFAULT.retention())),
        new NodeLimits(
            shortLog ? chooseMillis(random, 300, 1000) : chooseMillis(random, 2000, 7000, 7000),
            chooseMillis(random, 1000, 60_000),
            chooseValue(random, 32 << 10, 32 << 20, 32 << 20),
            chooseValue(random, 4 << 10, 32 << 20, 32 << 20),
            chooseValue(random, 64, 512, 256 << 10),
            chooseValue(random, 4, 32_768, 32_768),
            chooseValue(random, 4, 64),
            chooseMillis(random, 300, 2000, 20_000),
            chooseMillis(random, 30, 700, 700),
            shortLog ? MILLISECONDS.toNanos(300) : chooseMillis(random, 2000, 60_000),
            shortLog ? 1 << 20 : 512,
            NodeLimits.KeyLists.DEFAULT),
        new ReadCacheOptions(
            chooseValue(random, 0, 4 << 10, 1 << 20, 1 << 20), chooseValue(random, 1, 1, 16)));
  }

  public ClusterConfig withLimits(ReplicationOptions newReplication, NodeLimits newNodeLimits) {
    return new ClusterConfig(
        shardCount,
        nodesPerSite,
        routersPerSite,
        maxClockDrift,
        diskLatencyNanos,
        network,
        newReplication,
        newNodeLimits,
        readCache);
  }

  /** Draws limits that ordinary transactions exceed, so that the routers' fallbacks run. */
  public ClusterConfig withDrawnKeyLists(RandomGenerator random) {
    return withKeyLists(
        new NodeLimits.KeyLists(
            chooseValue(random, 1, 4, 8192),
            chooseValue(random, 1, 3, 256),
            chooseValue(random, 1, 256, 256)));
  }

  /** Draws limits with which short lags start gaps, and a few entries extend or stop them. */
  public ClusterConfig withDrawnGapOptions(RandomGenerator random) {
    GapOptions gaps =
        new GapOptions(
            chooseMillis(random, 0, 0, 1000),
            chooseValue(random, 0L, 16L << 10, 1L << 30),
            chooseValue(random, 32L << 10, 1L << 30, 1L << 30));
    return withLimits(replication.withGaps(gaps), nodeLimits);
  }

  public ClusterConfig withKeyLists(NodeLimits.KeyLists keyLists) {
    return withLimits(
        replication,
        new NodeLimits(
            nodeLimits.historyNanos(),
            nodeLimits.maxPinnedHistoryNanos(),
            nodeLimits.historyBytes(),
            nodeLimits.maxTransactionBytes(),
            nodeLimits.maxEntryBytes(),
            nodeLimits.maxWaitingReads(),
            nodeLimits.maxRetainedSnapshots(),
            nodeLimits.outcomeRetentionNanos(),
            nodeLimits.inDoubtTimeoutNanos(),
            nodeLimits.flushIntervalNanos(),
            nodeLimits.cutBufferBytes(),
            keyLists));
  }

  public ClusterConfig withNodesPerSite(int newNodesPerSite) {
    return new ClusterConfig(
        shardCount,
        newNodesPerSite,
        routersPerSite,
        maxClockDrift,
        diskLatencyNanos,
        network,
        replication,
        nodeLimits,
        readCache);
  }

  private static long chooseMillis(RandomGenerator random, int... millis) {
    return MILLISECONDS.toNanos(millis[random.nextInt(millis.length)]);
  }

  @SafeVarargs
  private static <T> T chooseValue(RandomGenerator random, T... values) {
    return values[random.nextInt(values.length)];
  }
}
