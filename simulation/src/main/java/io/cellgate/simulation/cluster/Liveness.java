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
   * Describes a shard with no primary, or a copy that is unhealthy or holds anything; else null.
   */
  public static @Nullable String findBusyCopy(SimulatedCluster cluster) {
    for (int shard = 0; shard < cluster.getConfig().shardCount(); shard++) {
      List<SimulatedNode> copies = cluster.getCopies(shard);
      if (cluster.findPrimary(shard) == null || !copies.stream().allMatch(Liveness::isIdle)) {
        return copies.stream()
            .map(copy -> "\n" + copy + ": " + copy.findStatus())
            .collect(Collectors.joining("", "shard " + shard + " is not idle:", ""));
      }
    }
    return null;
  }

  /** Describes a copy outside {@code lostSite} that has a transaction in doubt; else null. */
  public static @Nullable String findInDoubtCopy(SimulatedCluster cluster, String lostSite) {
    for (SimulatedNode copy : cluster.getNodes()) {
      NodeStatus status = copy.findStatus();
      if (!copy.getMachine().getSite().equals(lostSite)
          && (status == null || !status.inDoubt().isEmpty())) {
        return copy + " is in doubt: " + status;
      }
    }
    return null;
  }

  private static boolean isIdle(SimulatedNode copy) {
    NodeStatus status = copy.findStatus();
    return status != null
        && status.role() != NodeStatus.Role.RECOVERING
        && status.proofAgeNanos() >= 0
        && status.proofAgeNanos() < SECONDS.toNanos(1)
        && status.inDoubt().isEmpty()
        && status.lockCount() == 0
        && status.openTransactionCount() == 0
        && status.waitingReadCount() == 0
        && copy.getData().engine().getOpenReaderCount() == status.frozenCuts().size();
  }
}
