package io.cellgate.cli.command;

import static java.util.Objects.requireNonNull;

import io.cellgate.node.NodeStatus;
import io.cellgate.replication.EntryId;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.PlacementReport;
import io.cellgate.server.admin.Polling;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.Placement;
import io.cellgate.transport.netty.ClusterGeneration;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "force-recovery",
    description =
        "Restarts shards that have no quorum from the replicas that are running. Without --accept-data-loss, it only states what may be lost.")
final class ForceRecoveryCommand extends ClusterSubcommand {
  private static final Duration COMPARISON_TIMEOUT = Duration.ofSeconds(30);

  @ArgGroup(multiplicity = "1")
  private Selection selection;

  private static final class Selection {
    @Option(names = "--shard", paramLabel = "SHARD", description = "The shard's number.")
    private @Nullable Integer shard;

    @Option(names = "--all-shards", description = "Every shard that has no primary.")
    private boolean allShards;
  }

  @Option(
      names = "--accept-data-loss",
      description = "Proceed, although acknowledged writes may be lost.")
  private boolean acceptDataLoss;

  @Option(
      names = "--accept-quorum-loss",
      description =
          "Proceed, although other shards need nodes that do not answer, and then wait for all five of their replicas.")
  private boolean acceptQuorumLoss;

  @Option(
      names = "--accept-unknown-voters",
      description =
          "Proceed, although the shards' replicas may have moved to nodes that do not answer. Power those off first.")
  private boolean acceptUnknownVoters;

  @Override
  void execute(ClusterConfig config, PrintWriter output) {
    try (ClusterAdmin admin = new ClusterAdmin(config)) {
      ClusterStatus status = waitUntilLogsAreCompared(admin);
      GenerationChange generationChange = new GenerationChange(admin, status);
      List<RecoveryPlan> plans = createPlans(admin.getConfig(), status);
      printReplicas(plans, status, output);
      plans.forEach(ForceRecoveryCommand::requireRunningQuorum);
      requireSingleHistory(plans, output);
      requireNoNewerNonVoter(plans, status, admin);
      printPossibleLoss(plans, output);
      printExcludedProcesses(generationChange.listExcludedIds(), output);
      if (!acceptQuorumLoss) {
        requireOtherQuorums(plans, status, generationChange);
      }
      if (!acceptUnknownVoters) {
        requireKnownVoters(plans, admin.getConfig(), status);
      }
      if (!acceptDataLoss) {
        throw new CommandException(
            "nothing was changed; to proceed, repeat the command with --accept-data-loss");
      }
      long position = findHighestClock(status);
      DataDirectory.requireConfigUser(config);
      generationChange.startGeneration(
          position,
          (generation, lockOwnerId) -> {
            output.printf(
                "%s now has the cluster_generation \"%s\". Copy it to every host that stays in the cluster.%n",
                config.getFile(), generation);
            sendAcceptance(admin, plans, position, generation, lockOwnerId);
          });
      new RecoveryMonitor(
              admin::getStatus, admin::getConfig, plans.stream().map(RecoveryPlan::shard).toList())
          .waitUntilDurable(output);
    }
  }

  private static void sendAcceptance(
      ClusterAdmin admin,
      List<RecoveryPlan> plans,
      long position,
      ClusterGeneration generation,
      long lockOwnerId) {
    List<String> nodeIds =
        plans.stream()
            .flatMap(plan -> plan.running().stream())
            .map(ClusterStatus.Replica::node)
            .distinct()
            .toList();
    AdminRequest request =
        new AdminRequest.AcceptDataLoss(
            plans.stream()
                .collect(
                    Collectors.toMap(RecoveryPlan::shard, plan -> plan.findNewestLast(position))),
            generation.recoveryEpoch(),
            plans.stream()
                .collect(Collectors.toMap(RecoveryPlan::shard, RecoveryPlan::findCompleteLast)),
            lockOwnerId);
    List<String> errors = ClusterAdmin.formatErrors(admin.sendRequest(nodeIds, request));
    if (!errors.isEmpty()) {
      throw new CommandException(
          "some nodes did not confirm the request, but the recovery can still start within a minute; repeat the command if a shard then has no primary:"
              + Polling.formatProblems(errors));
    }
  }

  /** Returns a status in which each shard that can recover has compared all its running logs. */
  private ClusterStatus waitUntilLogsAreCompared(ClusterAdmin admin) {
    AtomicReference<ClusterStatus> latest = new AtomicReference<>();
    Polling.waitUntilResolved(
        "nothing was changed, because the logs could not be compared",
        COMPARISON_TIMEOUT,
        () -> {
          ClusterStatus status = admin.getStatus();
          latest.set(status);
          GenerationChange.requireOneGeneration(admin.getConfig(), status);
          return createPlans(admin.getConfig(), status).stream()
              .flatMap(plan -> describeIncompleteComparison(plan, status).stream())
              .toList();
        });
    return requireNonNull(latest.get());
  }

  /** A voter that is still starting may have the newest log. */
  private static Optional<String> describeIncompleteComparison(
      RecoveryPlan plan, ClusterStatus status) {
    List<ClusterStatus.Replica> starting =
        status.getVoters(plan.shard()).stream().filter(status::isStarting).toList();
    if (!starting.isEmpty()) {
      return Optional.of(
          "these replicas are still starting: %s; wait for them, or stop their nodes if their data may be discarded"
              .formatted(formatReplicas(starting)));
    }
    if (plan.runningVoterCount() < Placement.QUORUM_SIZE
        || plan.findUnconfirmedReplicas().equals(plan.findConflictingReplicas())) {
      return Optional.empty();
    }
    if (RecoveryMonitor.hasElectedPrimary(status, plan.shard())) {
      return Optional.of(
          "shard %d has elected a primary, whose first commit waits for a copy; wait for it, and restart no node meanwhile"
              .formatted(plan.shard()));
    }
    return Optional.of(
        "the newest log, of %s, is not known to have the commits of %s; connect their nodes, or stop or empty those whose data may be discarded"
            .formatted(
                formatReplica(plan.findSource()), formatReplicas(plan.findUnconfirmedReplicas())));
  }

  private List<RecoveryPlan> createPlans(ClusterConfig config, ClusterStatus status) {
    return selectShards(config, status).stream()
        .map(shard -> RecoveryPlan.fromStatus(config.getShard(shard), status))
        .toList();
  }

  private List<Integer> selectShards(ClusterConfig config, ClusterStatus status) {
    if (selection.allShards) {
      List<Integer> shards =
          IntStream.range(0, status.countShards())
              .filter(shard -> status.findPrimary(shard) == null)
              .boxed()
              .toList();
      if (shards.isEmpty()) {
        throw new CommandException("every shard has a primary, and needs no recovery");
      }
      return shards;
    }
    int shard = requireNonNull(selection.shard);
    config.getReplicas(shard);
    ClusterStatus.Replica primary = status.findPrimary(shard);
    if (primary != null) {
      throw new CommandException(
          "shard " + shard + " has a primary, " + primary.id() + ", and needs no recovery");
    }
    return List.of(shard);
  }

  static long findHighestClock(ClusterStatus status) {
    return status.replicas().stream()
        .flatMap(replica -> Stream.ofNullable(replica.state()))
        .mapToLong(state -> state.closedPosition() + state.lagNanos())
        .max()
        .orElseThrow();
  }

  /** Only the operator knows which of two histories is the right one. */
  private static void requireSingleHistory(List<RecoveryPlan> plans, PrintWriter output) {
    List<RecoveryPlan> conflicts =
        plans.stream().filter(plan -> !plan.findConflictingReplicas().isEmpty()).toList();
    if (conflicts.isEmpty()) {
      return;
    }
    output.println();
    for (RecoveryPlan plan : conflicts) {
      output.printf(
          "Shard %d: the newest log, of %s, lacks commits of %s.%n",
          plan.shard(),
          formatReplica(plan.findSource()),
          formatReplicas(plan.findConflictingReplicas()));
    }
    output.print(
        """
        If the node with the newest log was restored from the wrong backup, stop it, move its data directory away, and start it.
        Do the same if it missed the most recent forced recovery: the newest log has the highest term, but not always the most recent writes.
        To keep that log instead, empty the other named replicas; see "A shard has no quorum" in docs/site-loss-runbook.md.
        Then repeat the command if a shard still has no primary.
        """);
    throw new CommandException(
        "nothing was changed, because the logs belong to different histories");
  }

  private static void requireNoNewerNonVoter(
      List<RecoveryPlan> plans, ClusterStatus status, ClusterAdmin admin) {
    List<PlacementReport.History> retired =
        admin.getExchange().pull(status.collectProcessStatuses().keySet()).values().stream()
            .flatMap(report -> report.listHistories().stream())
            .toList();
    List<String> ids =
        plans.stream()
            .flatMap(plan -> plan.findNewerNonVoterIds(status, retired).stream())
            .toList();
    if (!ids.isEmpty()) {
      throw new CommandException(
          "nothing was changed, because these learners or replaced replicas have commits that every running voter lacks, and cannot be elected: %s. Start a voter that has its data. To give those writes up, stop their nodes, move their data directories away, and start them empty"
              .formatted(String.join(", ", ids)));
    }
  }

  private static String formatReplicas(List<ClusterStatus.Replica> replicas) {
    return replicas.stream()
        .map(ForceRecoveryCommand::formatReplica)
        .collect(Collectors.joining(", "));
  }

  private static String formatReplica(ClusterStatus.Replica replica) {
    return replica.id().equals(replica.node())
        ? replica.id()
        : replica.id() + " on " + replica.node();
  }

  private static void requireRunningQuorum(RecoveryPlan plan) {
    long runningCount = plan.runningVoterCount();
    if (runningCount < Placement.QUORUM_SIZE) {
      throw new CommandException(
          "only %d replicas of shard %d are running, and recovery takes %d; start more nodes, with empty data directories if need be, or use 'cluster replace-node'"
              .formatted(runningCount, plan.shard(), Placement.QUORUM_SIZE));
    }
  }

  private static void requireOtherQuorums(
      List<RecoveryPlan> plans, ClusterStatus status, GenerationChange generationChange) {
    List<Integer> shards =
        IntStream.range(0, status.countShards())
            .filter(shard -> plans.stream().noneMatch(plan -> plan.shard() == shard))
            .filter(generationChange::fencesQuorum)
            .boxed()
            .toList();
    if (!shards.isEmpty()) {
      throw new CommandException(
          "nothing was changed, because the shards %s need nodes that did not answer, and would have no quorum until all five of their replicas run; reconnect those nodes, or add --accept-quorum-loss"
              .formatted(shards));
    }
  }

  private static void requireKnownVoters(
      List<RecoveryPlan> plans, ClusterConfig config, ClusterStatus status) {
    List<String> nodeIds = RecoveryPlan.findPossibleVoterNodeIds(plans, config, status);
    if (!nodeIds.isEmpty()) {
      throw new CommandException(
          "nothing was changed, because too few processes with their data answered to confirm the listed replicas. They may have moved to %s, which could continue as a separate cluster; power off those nodes and all that were added since this site last ran, and add --accept-unknown-voters"
              .formatted(String.join(", ", nodeIds)));
    }
  }

  private static void printReplicas(
      List<RecoveryPlan> plans, ClusterStatus status, PrintWriter output) {
    TextTable table =
        new TextTable("REPLICA", "NODE", "ROLE", "TERM", "LAST TERM", "LAST INDEX", "NOTE");
    for (RecoveryPlan plan : plans) {
      for (ClusterStatus.Replica replica : status.getReplicas(plan.shard())) {
        NodeStatus state = replica.state();
        EntryId last = state == null ? null : plan.getLastEntry(replica);
        table.addRow(
            replica.id(),
            replica.node(),
            replica.role(),
            state == null ? null : state.replication().term(),
            last == null ? null : last.term(),
            last == null ? null : last.index(),
            replica.problem());
      }
    }
    table.print(output);
  }

  private static void printExcludedProcesses(List<String> excludedIds, PrintWriter output) {
    if (!excludedIds.isEmpty()) {
      output.printf(
          "These processes did not answer. The cluster refuses them after the recovery, until they are started with the new topology file: %s.%n",
          String.join(", ", excludedIds));
    }
  }

  private static void printPossibleLoss(List<RecoveryPlan> plans, PrintWriter output) {
    output.println();
    for (RecoveryPlan plan : plans) {
      output.printf(
          "Shard %d would continue from the newest running log, that of %s.%n",
          plan.shard(), formatReplica(plan.findSource()));
      for (ClusterStatus.Replica replica : plan.running()) {
        if (plan.hasUnfillableGap(replica)) {
          output.printf(
              "The log of %s counts only through index %d. Its later entries follow a gap that no running replica can fill, and would be discarded.%n",
              formatReplica(replica), plan.getLastEntry(replica).index());
        }
      }
    }
    output.print(
        """
        What may be lost:
          - every acknowledged write that the newest running log lacks, even if another replica has it;
          - the shard's part of cross-shard transactions among those writes, while other shards keep theirs;
          - the promise of position tokens issued for those writes.
        If the stopped nodes can return, start them instead: five running replicas recover by themselves if at most two have an empty disk or commits that the newest log lacks.
        If they are started with the new topology file after the recovery, their replicas of these shards discard those writes.
        First stop every node that is down, or power off its machine. Do the same, for good, with the old machine of every node that was rebuilt or replaced.
        Three of them that are only hung or cut off can keep serving, as a separate cluster, the routers that miss the recovery.
        """);
  }
}
