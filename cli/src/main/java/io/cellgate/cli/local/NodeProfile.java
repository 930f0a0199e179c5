package io.cellgate.cli.local;

import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Hosts;

/** Selects a node's JVM options. bin/cellgate compares the names of the constants. */
public enum NodeProfile {
  SINGLE_REPLICA,

  /** Several replicas, in a cluster on one machine. The heap starts small. */
  SHARED_LOCAL,

  /** Several replicas. The heap is allocated at the start, so that no request waits for it. */
  SHARED_DEPLOYED;

  public static NodeProfile selectProfile(ClusterConfig config, String nodeId) {
    String host = config.getNode(nodeId).host();
    if (config.estimateReplicaCount(nodeId) <= 1) {
      return SINGLE_REPLICA;
    }
    return Hosts.isLoopback(host) ? SHARED_LOCAL : SHARED_DEPLOYED;
  }
}
