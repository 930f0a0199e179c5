package io.cellgate.cli.command;

import static io.cellgate.cli.command.RecoveryPlan.getLog;
import static java.util.Objects.requireNonNull;

import io.cellgate.replication.RecoveryEpoch;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.Polling;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Placement;
import io.cellgate.server.config.PlacementMap;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Follows the forced recovery of {@code shards}. An acceptance of data loss is only in memory, so a
 * recovery outlasts a restart only once the shard has a quorum without it.
 */
record RecoveryMonitor(
    Supplier<ClusterStatus> getStatus, Supplier<ClusterConfig> getConfig, List<Integer> shards) {
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(60);

  /**
   * Returns once every shard has a primary and a verified quorum. Only the elections have a
   * timeout, because an emptied replica first copies its shard.
   */
  void waitUntilDurable(PrintWriter output) {
    ClusterStatus status = waitForPrimaries();
    shards.forEach(shard -> output.println("Shard " + shard + " has a primary again."));
    List<String> printedProblems = List.of();
    for (List<String> problems = findProblems(status);
        !problems.isEmpty();
        problems = findProblems(waitForPrimaries())) {
      if (!problems.equals(printedProblems)) {
        printedProblems = problems;
        output.println(
            "Waiting for %d verified voters in each shard. Restart no node meanwhile:%s"
                .formatted(Placement.QUORUM_SIZE, Polling.formatProblems(problems)));
        output.flush();
      }
      Polling.sleepFor(Duration.ofMillis(500));
    }
    output.println("The recovery is complete.");
  }

  private ClusterStatus waitForPrimaries() {
    AtomicReference<ClusterStatus> latest = new AtomicReference<>();
    Polling.waitUntilResolved(
        "the recovery did not finish",
        ELECTION_TIMEOUT,
        () -> {
          ClusterStatus status = getStatus.get();
          latest.set(status);
          return shards.stream()
              .filter(shard -> !hasElectedPrimary(status, shard))
              .map(shard -> "shard " + shard + " has no primary; see 'cluster status'")
              .toList();
        });
    return requireNonNull(latest.get());
  }

  /** A primary has its role only after its first commit, which can wait for a voter's copy. */
  static boolean hasElectedPrimary(ClusterStatus status, int shard) {
    return status.findPrimary(shard) != null
        || status.getReplicas(shard).stream()
            .map(ClusterStatus.Replica::state)
            .anyMatch(state ->
                state != null && state.copy() != null && state.replication().primaryIndex() >= 0);
  }

  /** Describes the replicas for which a shard without a verified quorum waits. */
  private List<String> findProblems(ClusterStatus status) {
    return shards.stream()
        .flatMap(shard -> findProblems(getConfig.get().getShard(shard), status).stream())
        .toList();
  }

  private static List<String> findProblems(PlacementMap.Shard configuration, ClusterStatus status) {
    int shard = configuration.voters().getFirst().shard();
    ClusterStatus.Replica primary = status.findPrimary(shard);
    if (primary == null) {
      return List.of(
          "shard " + shard + ": the first commit waits for a copy; see 'cluster status'");
    }
    long epoch = RecoveryEpoch.fromTerm(getLog(primary).term());
    // A replica that was verified before the recovery can still have the discarded history.
    Set<String> recoveredIds =
        status.getReplicas(shard).stream()
            .filter(replica ->
                replica.state() != null
                    && getLog(replica).verified()
                    && RecoveryEpoch.fromTerm(getLog(replica).lastTerm()) == epoch)
            .map(ClusterStatus.Replica::id)
            .collect(Collectors.toSet());
    if (configuration.countVoters(voter -> recoveredIds.contains(voter.id()))
        >= Placement.QUORUM_SIZE) {
      return List.of();
    }
    return status.getReplicas(shard).stream()
        .filter(replica -> !recoveredIds.contains(replica.id()))
        .map(replica ->
            replica.id() + ": " + (replica.problem().isEmpty() ? "catching up" : replica.problem()))
        .toList();
  }
}
