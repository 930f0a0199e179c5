package io.cellgate.cli.local;

import io.cellgate.server.config.NodeLayout;

/**
 * The event loops of each site of a new local cluster. On a large machine the three sites have
 * loops for just over half of the cores, since its clients run there too. See journal/capacity.md.
 */
record LocalSizing(int nodesPerSite, int routerThreadCount) {
  private static final int MAX_SMALL_SHARD_COUNT = 32;
  private static final int MAX_SMALL_ROUTER_THREAD_COUNT = 4;
  private static final int CORES_PER_SMALL_ROUTER_THREAD = 3;
  private static final int CORES_PER_ROUTER_THREAD = 8;
  private static final int CORES_PER_SITE_NODE = 16;
  private static final int MIN_SHARDS_PER_SITE_NODE = 32;

  static LocalSizing compute(int shardCount, int coreCount) {
    int minNodeCount = NodeLayout.DEFAULT.nodesPerSite();
    int minThreadCount =
        Math.clamp(coreCount / CORES_PER_SMALL_ROUTER_THREAD, 1, MAX_SMALL_ROUTER_THREAD_COUNT);
    if (shardCount <= MAX_SMALL_SHARD_COUNT) {
      return new LocalSizing(minNodeCount, minThreadCount);
    }
    int nodeCount =
        Math.min(coreCount / CORES_PER_SITE_NODE, shardCount / MIN_SHARDS_PER_SITE_NODE);
    return new LocalSizing(
        Math.max(minNodeCount, nodeCount),
        Math.max(minThreadCount, coreCount / CORES_PER_ROUTER_THREAD));
  }
}
