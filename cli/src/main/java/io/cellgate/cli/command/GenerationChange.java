package io.cellgate.cli.command;

import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.Polling;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.TopologyFile;
import io.cellgate.transport.netty.ClusterGeneration;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;

/**
 * Moves the processes that answer into a new {@link ClusterGeneration}, which fences all others. It
 * precedes every forced recovery. See journal/cluster-generations.md.
 */
final class GenerationChange {
  private final ClusterAdmin admin;
  private final Map<String, ProcessStatus> membersById;
  private final ClusterGeneration parent;

  GenerationChange(ClusterAdmin admin, ClusterStatus status) {
    this.admin = admin;
    this.membersById = status.collectProcessStatuses();
    this.parent = ProcessStatus.findNewestGeneration(membersById.values());
  }

  /** Throws a {@link CommandException} if a process of {@code status} is fenced. */
  static void requireOneGeneration(ClusterStatus status) {
    Map<String, ProcessStatus> processesById = status.collectProcessStatuses();
    ClusterGeneration newest = ProcessStatus.findNewestGeneration(processesById.values());
    List<String> fencedIds =
        processesById.entrySet().stream()
            .filter(member -> !member.getValue().generation().includesGeneration(newest))
            .map(Map.Entry::getKey)
            .toList();
    if (!fencedIds.isEmpty()) {
      throw new CommandException(
          "nothing was changed, because %s missed an earlier forced recovery; stop them, or restart them with a topology file whose cluster_generation is \"%s\""
              .formatted(String.join(", ", fencedIds), newest));
    }
  }

  /** Returns the processes that did not answer. */
  List<String> listExcludedIds() {
    return admin.getConfig().getProcessIds().stream()
        .filter(id -> !membersById.containsKey(id))
        .toList();
  }

  /**
   * Returns the new generation once every member and the topology file have it.
   *
   * @param clockPosition the highest position clock in the cluster
   */
  ClusterGeneration startGeneration(long clockPosition) {
    ClusterConfig config = admin.getConfig();
    long clusterAgeNanos = clockPosition - config.getTopology().getInitialPosition();
    SecureRandom random = new SecureRandom();
    ClusterGeneration child =
        new ClusterGeneration(
            RecoveryEpoch.chooseNextEpoch(findHighestEpoch(config), clusterAgeNanos, random),
            random.nextLong());
    sendToMembers(new AdminRequest.PrepareGeneration(parent, child));
    TopologyFile.write(config.withSettings(config.getSettings().withGeneration(child)));
    sendToMembers(new AdminRequest.ActivateGeneration(child));
    sendToMembers(new AdminRequest.DiscardCommitVotes());
    return child;
  }

  private long findHighestEpoch(ClusterConfig config) {
    long epoch =
        Math.max(config.getSettings().generation().recoveryEpoch(), parent.recoveryEpoch());
    return membersById.values().stream()
        .flatMap(member -> member.server().replicas().values().stream())
        .mapToLong(replica -> RecoveryEpoch.fromTerm(replica.replication().term()))
        .reduce(epoch, Math::max);
  }

  private void sendToMembers(AdminRequest request) {
    Map<String, String> errors = admin.sendRequest(membersById.keySet(), request);
    if (!errors.isEmpty()) {
      throw new CommandException(
          "no recovery was started, because some processes did not enter the new cluster generation; correct the cause or stop them, and repeat the command:"
              + Polling.formatProblems(ClusterAdmin.formatErrors(errors)));
    }
  }
}
