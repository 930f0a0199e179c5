package io.cellgate.cli.command;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.Polling;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.admin.ResizeLock;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Placement;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.TopologyFile;
import io.cellgate.transport.netty.ClusterGeneration;
import io.cellgate.transport.netty.GenerationState;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Moves the processes that answer into a new {@link ClusterGeneration}, which fences all others. It
 * precedes every forced recovery. See journal/cluster-generations.md.
 */
final class GenerationChange {
  private final ClusterAdmin admin;
  private final ClusterStatus status;
  private final Map<String, ProcessStatus> membersById;
  private final ClusterGeneration parent;

  GenerationChange(ClusterAdmin admin, ClusterStatus status) {
    this.admin = admin;
    this.status = status;
    this.membersById = status.collectProcessStatuses();
    this.parent = ProcessStatus.findNewestGeneration(admin.getConfig(), membersById.values());
  }

  /** Throws a {@link CommandException} if a process of {@code status} is fenced. */
  static void requireOneGeneration(ClusterConfig config, ClusterStatus status) {
    Map<String, ProcessStatus> processesById = status.collectProcessStatuses();
    ClusterGeneration newest = ProcessStatus.findNewestGeneration(config, processesById.values());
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
   * Returns whether {@code shard} can have three verified voters only with an excluded node. That
   * node rejoins unverified, so the shard then needs all five voters.
   */
  boolean fencesQuorum(int shard) {
    Set<String> verifiedIds =
        status.getReplicas(shard).stream()
            .filter(replica -> replica.state() != null && replica.state().replication().verified())
            .map(ClusterStatus.Replica::id)
            .collect(Collectors.toSet());
    Predicate<ReplicaSpec> isVerified = voter -> verifiedIds.contains(voter.id());
    PlacementMap.Shard configuration = admin.getConfig().getShard(shard);
    return configuration.countVoters(isVerified) < Placement.QUORUM_SIZE
        && configuration.countVoters(
                isVerified.or(voter -> !membersById.containsKey(voter.nodeId())))
            >= Placement.QUORUM_SIZE;
  }

  /**
   * Returns the new generation once every member and the topology file have it.
   *
   * @param clockPosition the highest position clock in the cluster
   */
  ClusterGeneration startGeneration(long clockPosition) {
    return startGeneration(clockPosition, (_, _) -> {});
  }

  /**
   * Like {@link #startGeneration(long)}, and runs {@code startRecovery} with the new generation and
   * the {@link AdminRequest.UnderLock#lockOwnerId} before it releases the lock.
   */
  ClusterGeneration startGeneration(
      long clockPosition, ObjLongConsumer<ClusterGeneration> startRecovery) {
    ClusterConfig config = admin.getConfig();
    long clusterAgeNanos = clockPosition - config.getTopology().getInitialPosition();
    SecureRandom random = new SecureRandom();
    ClusterGeneration child =
        new ClusterGeneration(
            RecoveryEpoch.chooseNextEpoch(findHighestEpoch(), clusterAgeNanos, random),
            random.nextLong());
    try (ResizeLock lock = new ResizeLock(admin)) {
      lock.lockProcesses(membersById.keySet());
      requireStates(id -> requireNonNull(membersById.get(id)).generation());
      sendToMembers(new AdminRequest.PrepareGeneration(parent, child, lock.getOwnerId()));
      // The lease may have expired meanwhile.
      lock.lockProcesses(membersById.keySet());
      requireStates(_ -> new GenerationState(parent, child));
      TopologyFile.updateFile(
          config, stored -> stored.withSettings(stored.getSettings().withGeneration(child)));
      sendToMembers(new AdminRequest.ActivateGeneration(child, lock.getOwnerId()));
      sendToMembers(new AdminRequest.DiscardCommitVotes());
      startRecovery.accept(child, lock.getOwnerId());
    }
    return child;
  }

  /** A second child would replace one that another command has activated on some members. */
  private void requireStates(Function<String, GenerationState> getExpectedState) {
    Map<String, ProcessStatus> currentById = admin.getProcessStatuses(membersById.keySet());
    for (String id : membersById.keySet()) {
      ProcessStatus current = currentById.get(id);
      if (current == null || !current.generation().equals(getExpectedState.apply(id))) {
        throw new CommandException(
            "no recovery was started, because %s has stopped answering or another command has changed its cluster generation; repeat the command if a shard still has no primary"
                .formatted(id));
      }
    }
  }

  /** A process that is down may have activated a generation that the members have only prepared. */
  private long findHighestEpoch() {
    long epoch =
        membersById.values().stream()
            .mapToLong(member -> member.generation().prepared().recoveryEpoch())
            .reduce(parent.recoveryEpoch(), Math::max);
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
