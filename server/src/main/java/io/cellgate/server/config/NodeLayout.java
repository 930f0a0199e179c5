package io.cellgate.server.config;

/**
 * How many nodes a new cluster has: in each site, the larger of {@code nodesPerSite} and {@code
 * nodesPerHost} for each of its hosts. Both are 0 for a node per replica.
 */
public record NodeLayout(int nodesPerSite, int nodesPerHost) {
  public static final NodeLayout DEFAULT = new NodeLayout(Placement.MAX_REPLICAS_PER_SITE, 1);
  public static final NodeLayout NODE_PER_REPLICA = new NodeLayout(0, 0);

  public static NodeLayout createPerSite(int nodeCount) {
    return new NodeLayout(nodeCount, DEFAULT.nodesPerHost);
  }

  public static NodeLayout createPerHost(int nodeCount) {
    return new NodeLayout(DEFAULT.nodesPerSite, nodeCount);
  }

  int countSiteNodes(int hostCount) {
    return Math.max(nodesPerSite, nodesPerHost * hostCount);
  }
}
