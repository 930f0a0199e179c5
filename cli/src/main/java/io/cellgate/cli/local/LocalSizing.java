package io.cellgate.cli.local;

import io.cellgate.server.config.NodeLayout;

/** The size of each site of a new local cluster. See journal/capacity.md. */
final class LocalSizing {
  private static final int CORES_PER_SITE_NODE = 16;
  private static final int MIN_SHARDS_PER_SITE_NODE = 32;

  private LocalSizing() {}

  static int computeNodesPerSite(int shardCount, int coreCount) {
    return Math.max(
        NodeLayout.DEFAULT.nodesPerSite(),
        Math.min(coreCount / CORES_PER_SITE_NODE, shardCount / MIN_SHARDS_PER_SITE_NODE));
  }
}
