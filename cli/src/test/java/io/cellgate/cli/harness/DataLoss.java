package io.cellgate.cli.harness;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.config.Placement;
import java.util.List;

/** Makes shard 0 lose its latest writes, in either layout: only outdated replicas survive. */
public final class DataLoss {
  private final TestCluster cluster;
  private final List<String> lostNodeIds;

  private DataLoss(TestCluster cluster, List<String> lostNodeIds) {
    this.cluster = cluster;
    this.lostNodeIds = lostNodeIds;
  }

  /** Kills the nodes of {@code survivorIds}, replicas of shard 0, once they have every write. */
  public static DataLoss stopSurvivors(TestCluster cluster, String... survivorIds) {
    waitUntilReplicated(cluster);
    cluster.kill(survivorIds);
    return new DataLoss(
        cluster,
        cluster.getConfig().getReplicas(0).stream()
            .filter(replica -> !List.of(survivorIds).contains(replica.id()))
            .map(ReplicaSpec::nodeId)
            .toList());
  }

  /**
   * Wipes the other nodes of shard 0, and recovers it from the survivors. Another shard that loses
   * its quorum with those nodes is recovered too, and loses nothing if another of its replicas ran.
   */
  public void discardLaterWrites() {
    waitUntilReplicated(cluster);
    cluster.kill(lostNodeIds.toArray(String[]::new));
    lostNodeIds.forEach(cluster::wipe);
    cluster.startStopped();
    for (int shard = 0; shard < cluster.getConfig().getTopology().getShardCount(); shard++) {
      long lostCount =
          cluster.getConfig().getReplicas(shard).stream()
              .filter(replica -> lostNodeIds.contains(replica.nodeId()))
              .count();
      if (lostCount >= Placement.QUORUM_SIZE) {
        waitUntilNoPrimary(cluster, shard);
        cluster
            .runCommand("cluster", "force-recovery", "--shard=" + shard, "--accept-data-loss")
            .requireSuccess();
      }
    }
    cluster.waitUntilServing();
  }

  public static void waitUntilNoPrimary(TestCluster cluster, int shard) {
    Waiting.waitUntil(
        "shard " + shard + " has no primary", () -> cluster.getStatus().findPrimary(shard) == null);
  }

  /** An entry after the last committed one shows that a replica has synced that one too. */
  public static void waitUntilReplicated(TestCluster cluster) {
    ClusterStatus status = cluster.getStatus();
    for (ClusterStatus.Replica replica : status.replicas()) {
      if (replica.state() != null) {
        long committedIndex =
            status.findPrimary(replica.shard()).state().replication().committedIndex();
        Waiting.waitUntil(
            replica.id() + " has every write",
            () ->
                cluster.getStatus().getReplica(replica.id()).state().appliedIndex()
                    > committedIndex);
      }
    }
  }
}
