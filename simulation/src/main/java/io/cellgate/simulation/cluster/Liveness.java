package io.cellgate.simulation.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.node.NodeStatus;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a cluster must reach once its faults have ended and its clients have their answers. */
public final class Liveness {
  private Liveness() {}

  /**
   * Describes a shard with no primary, or a replica that is unhealthy or holds anything; else null.
   */
  public static @Nullable String findBusyReplica(SimulatedCluster cluster) {
    for (int shard = 0; shard < cluster.getConfig().shardCount(); shard++) {
      List<HostedReplica> replicas = cluster.getReplicas(shard);
      if (cluster.findPrimary(shard) == null || !replicas.stream().allMatch(Liveness::isIdle)) {
        return replicas.stream()
            .map(replica -> "\n" + replica + ": " + replica.findStatus())
            .collect(Collectors.joining("", "shard " + shard + " is not idle:", ""));
      }
    }
    return cluster.getPlacement().findUnfinishedMove();
  }

  /** Describes a replica outside {@code lostSite} that has a transaction in doubt; else null. */
  public static @Nullable String findInDoubtReplica(SimulatedCluster cluster, String lostSite) {
    for (HostedReplica replica : cluster.getReplicas()) {
      NodeStatus status = replica.findStatus();
      if (!replica.getMachine().getSite().equals(lostSite)
          && (status == null || !status.inDoubt().isEmpty())) {
        return replica + " is in doubt: " + status;
      }
    }
    return null;
  }

  /** Describes a replica that is down or still keeps the outcome of a commit; else null. */
  public static @Nullable String findKeptOutcome(SimulatedCluster cluster) {
    for (HostedReplica replica : cluster.getReplicas()) {
      NodeStatus status = replica.findStatus();
      if (status == null || status.outcomeCount() > 0) {
        return replica + " keeps outcomes: " + status;
      }
    }
    return null;
  }

  private static boolean isIdle(HostedReplica replica) {
    NodeStatus status = replica.findStatus();
    return status != null
        && status.role() != NodeStatus.Role.RECOVERING
        && status.proofAgeNanos() >= 0
        && status.proofAgeNanos() < SECONDS.toNanos(1)
        && status.inDoubt().isEmpty()
        && status.lockCount() == 0
        && status.openTransactionCount() == 0
        && status.waitingReadCount() == 0
        && replica.getEngineFiles().getOpenReaderCount() == status.retainedSnapshots().size();
  }
}
