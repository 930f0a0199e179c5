package io.cellgate.cli.command;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.NodeStatus;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.Polling;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.admin.StopCheck;
import io.cellgate.server.config.ClusterConfig;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The operator commands that cannot lose data. */
final class MaintenanceCommands {
  private MaintenanceCommands() {}

  @Command(
      name = "drain",
      description =
          "Moves primaries and reads off a node, host or site. Drained replicas still replicate and vote.")
  static final class Drain extends ClusterSubcommand {
    private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(10);

    /** A change of primary takes replicas out of service for a moment. */
    private static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(5);

    @Mixin private ProcessSelector selector;

    @Option(
        names = "--dry-run",
        description = "Only say whether the processes can be stopped now; exit status 1 if not.")
    private boolean isDryRun;

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      if (selector.isEmpty()) {
        throw new CommandException("choose what to drain with --id, --site or --host");
      }
      List<String> ids = selector.selectIds(config);
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
<<<<<<< HEAD
        requireQuorumWithout(ids, admin);
        List<String> undrainedIds =
            admin.getProcessStatuses(ids).entrySet().stream()
                .filter(entry -> !entry.getValue().draining())
                .map(Map.Entry::getKey)
                .toList();
        List<String> errors = setDraining(admin, ids, true);
        try {
          // Of two simultaneous drains, at least one now sees the other.
          requireQuorumWithout(ids, admin);
        } catch (CommandException e) {
          admin.sendRequest(undrainedIds, new AdminRequest.SetDraining(false));
          throw e;
        }
||||||| 8202c94b
        requireQuorumWithout(ids, admin.getStatus());
        setDraining(admin, ids, true, output);
=======
        if (isDryRun) {
          checkStop(ids, admin.getStatus(), output);
          return;
        }
        List<String> lostQuorums = StopCheck.create(ids, admin.getStatus()).findLostQuorums();
        if (!lostQuorums.isEmpty()) {
          throw new CommandException("nothing was drained:" + Polling.formatProblems(lostQuorums));
        }
        setDraining(admin, ids, true, output);
>>>>>>> patch
        admin.waitUntilDrained(ids);
        Polling.waitUntilResolved(
            "the processes are drained but must keep running; retry later, or use 'cuts release'."
                + " Retained snapshots did not end or gain another holder",
            SNAPSHOT_TIMEOUT,
<<<<<<< HEAD
            () -> findDependentSnapshots(ids, admin.getStatus()));
        if (!errors.isEmpty()) {
          throw new CommandException(
              "these processes stay in service if they run, and the others are drained; repeat the command when they answer, or select only the others:"
                  + Polling.formatProblems(errors));
        }
||||||| 8202c94b
            () -> findDependentSnapshots(ids, admin.getStatus()));
=======
            () -> StopCheck.create(ids, admin.getStatus()).findLostSnapshots());
>>>>>>> patch
      }
      output.println(
          "Drained. The processes can be stopped; 'cluster undrain' returns them to service.");
    }

<<<<<<< HEAD
    private static void requireQuorumWithout(List<String> ids, ClusterAdmin admin) {
      Polling.waitUntilResolved(
          "the drain is refused, because too few other replicas were in service",
          QUORUM_TIMEOUT,
          () -> findShardsWithoutQuorum(ids, admin.getStatus()));
    }

    private static List<String> findShardsWithoutQuorum(List<String> ids, ClusterStatus status) {
      List<String> problems = new ArrayList<>();
      for (int shard = 0; shard < status.countShards(); shard++) {
        List<ClusterStatus.Replica> replicas = status.getReplicas(shard);
        long remainingCount =
            replicas.stream()
                .filter(replica -> !ids.contains(replica.node()) && isInService(replica))
                .count();
        if (replicas.stream().anyMatch(replica -> ids.contains(replica.node()))
            && remainingCount < Placement.QUORUM_SIZE) {
          problems.add(
              "draining would leave shard "
                  + shard
                  + " with "
                  + remainingCount
                  + " replicas in service, and a quorum takes "
                  + Placement.QUORUM_SIZE);
        }
||||||| 8202c94b
    private static void requireQuorumWithout(List<String> ids, ClusterStatus status) {
      for (int shard = 0; shard < status.countShards(); shard++) {
        List<ClusterStatus.Replica> replicas = status.getReplicas(shard);
        long remainingCount =
            replicas.stream()
                .filter(replica -> !ids.contains(replica.node()) && isInService(replica))
                .count();
        if (replicas.stream().anyMatch(replica -> ids.contains(replica.node()))
            && remainingCount < Placement.QUORUM_SIZE) {
          throw new CommandException(
              "draining would leave shard "
                  + shard
                  + " with "
                  + remainingCount
                  + " replicas in service, and a quorum takes "
                  + Placement.QUORUM_SIZE);
        }
=======
    private static void checkStop(List<String> ids, ClusterStatus status, PrintWriter output) {
      List<String> problems = new ArrayList<>(StopCheck.create(ids, status).findProblems());
      if (status.routers().stream().anyMatch(router -> ids.contains(router.id()))
          && status.routers().stream()
              .noneMatch(router -> !ids.contains(router.id()) && takesClients(router))) {
        problems.add("no other router takes clients");
>>>>>>> patch
      }
<<<<<<< HEAD
      return problems;
    }

    /** Describes each snapshot that one of {@code ids} holds, and no undrained replica does. */
    private static List<String> findDependentSnapshots(List<String> ids, ClusterStatus status) {
      List<String> problems = new ArrayList<>();
      for (ClusterStatus.Replica replica : status.replicas()) {
        for (RetainedSnapshotStatus snapshot : getCompleteSnapshots(replica)) {
          if (ids.contains(replica.node())
              && status.getReplicas(replica.shard()).stream()
                  .filter(other -> !other.draining())
                  .flatMap(other -> getCompleteSnapshots(other).stream())
                  .noneMatch(held -> held.id() == snapshot.id())) {
            problems.add(
                "%s holds cut %016x (%s), which no undrained replica of its shard has"
                    .formatted(replica.id(), snapshot.id(), CutsCommand.formatOwner(snapshot)));
          }
        }
||||||| 8202c94b
    }

    /** Describes each snapshot that one of {@code ids} holds, and no undrained replica does. */
    private static List<String> findDependentSnapshots(List<String> ids, ClusterStatus status) {
      List<String> problems = new ArrayList<>();
      for (ClusterStatus.Replica replica : status.replicas()) {
        for (RetainedSnapshotStatus snapshot : getCompleteSnapshots(replica)) {
          if (ids.contains(replica.node())
              && status.getReplicas(replica.shard()).stream()
                  .filter(other -> !other.draining())
                  .flatMap(other -> getCompleteSnapshots(other).stream())
                  .noneMatch(held -> held.id() == snapshot.id())) {
            problems.add(
                "%s holds cut %016x (%s), which no undrained replica of its shard has"
                    .formatted(replica.id(), snapshot.id(), CutsCommand.formatOwner(snapshot)));
          }
        }
=======
      if (!problems.isEmpty()) {
        throw new CommandException(
            "the processes cannot be stopped now:" + Polling.formatProblems(problems));
>>>>>>> patch
      }
      int primaryCount =
          status.nodes().stream()
              .filter(node -> ids.contains(node.id()))
              .mapToInt(ClusterStatus.Node::primaryCount)
              .sum();
      output.println(
          "The processes can be stopped now. "
              + (primaryCount == 0
                  ? "They host no primary."
                  : "Drain them first, or the writes of "
                      + primaryCount
                      + " shards wait for an election."));
    }

<<<<<<< HEAD
    private static List<RetainedSnapshotStatus> getCompleteSnapshots(
        ClusterStatus.Replica replica) {
      NodeStatus state = replica.state();
      return state == null
          ? List.of()
          : state.retainedSnapshots().stream()
              .filter(snapshot -> snapshot.durable() || snapshot.kind() != SnapshotKind.EXPORT)
              .toList();
    }

    private static boolean isInService(ClusterStatus.Replica replica) {
      return replica.state() != null
          && replica.problem().isEmpty()
          && !replica.draining()
          && replica.role() != ClusterStatus.Role.RECOVERING;
||||||| 8202c94b
    private static List<RetainedSnapshotStatus> getCompleteSnapshots(
        ClusterStatus.Replica replica) {
      NodeStatus state = replica.state();
      return state == null
          ? List.of()
          : state.retainedSnapshots().stream()
              .filter(snapshot -> snapshot.durable() || snapshot.kind() != SnapshotKind.EXPORT)
              .toList();
    }

    private static boolean isInService(ClusterStatus.Replica replica) {
      return replica.state() != null
          && !replica.draining()
          && replica.role() != ClusterStatus.Role.RECOVERING;
=======
    private static boolean takesClients(ClusterStatus.Router router) {
      ProcessStatus process = router.process();
      return process != null && !process.draining() && process.server().problem().isEmpty();
>>>>>>> patch
    }
  }

  @Command(name = "undrain", description = "Returns drained processes to service (default: all).")
  static final class Undrain extends ClusterSubcommand {
    @Mixin private ProcessSelector selector;

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        List<String> errors = setDraining(admin, selector.selectIds(config), false);
        if (!errors.isEmpty()) {
          throw new CommandException(
              "these processes stay drained if they were, and the others are in service; repeat the command when they answer:"
                  + Polling.formatProblems(errors));
        }
      }
      output.println("Returned to service.");
    }
  }

  @Command(name = "move-primary", description = "Makes a replica the primary of its shard.")
  static final class MovePrimary extends ClusterSubcommand {
    @Option(
        names = "--id",
        required = true,
        paramLabel = "ID",
        description = "The new primary, or its node.")
    private String id;

    @Option(
        names = "--shard",
        paramLabel = "SHARD",
        description = "The shard, if --id is a node with several replicas.")
    private @Nullable Integer shard;

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      ReplicaSpec replica = selectReplica(config);
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        admin.movePrimary(replica);
      }
      output.println(replica.id() + " is the primary of shard " + replica.shard() + ".");
    }

    private ReplicaSpec selectReplica(ClusterConfig config) {
      config.getNode(config.getTopology().getProcessId(id));
      List<ReplicaSpec> matches =
          (shard == null ? config.getTopology().getReplicas() : config.getReplicas(shard))
              .stream()
                  .filter(replica -> replica.id().equals(id) || replica.nodeId().equals(id))
                  .toList();
      if (matches.isEmpty()) {
        throw new CommandException(
            "'" + id + "' is neither a replica of shard " + shard + " nor the node of one");
      }
      if (matches.size() > 1) {
        throw new CommandException(
            id + " hosts " + matches.size() + " replicas; add --shard, or give a replica's id");
      }
      return matches.getFirst();
    }
  }

  @Command(
      name = "in-doubt",
      description = "Lists cross-shard transactions that are prepared and not yet resolved.")
  static final class InDoubt extends ClusterSubcommand {
    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      ClusterStatus status;
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        status = admin.getStatus();
      }
      TextTable table = new TextTable("TRANSACTION", "SHARD", "AGE", "PARTICIPANTS", "REPORTED BY");
      for (int shard = 0; shard < status.countShards(); shard++) {
        ClusterStatus.Replica newest =
            status.getReplicas(shard).stream()
                .filter(replica -> replica.state() != null)
                .max(
                    Comparator.comparingLong(
                        replica -> requireNonNull(replica.state()).appliedIndex()))
                .orElse(null);
        if (newest == null) {
          table.addRow("unknown", shard, null, null, "no replica answered");
          continue;
        }
        for (NodeStatus.InDoubt transaction : requireNonNull(newest.state()).inDoubt()) {
          table.addRow(
              transaction.transactionId(),
              shard,
              TimeUnit.NANOSECONDS.toMillis(transaction.ageNanos()) + " ms",
              transaction.participants(),
              newest.id());
        }
      }
      if (table.isEmpty()) {
        output.println("No transaction is in doubt.");
      } else {
        table.print(output);
      }
    }
  }

  /** Returns the errors of the processes that did not answer, unless none did. */
  private static List<String> setDraining(ClusterAdmin admin, List<String> ids, boolean draining) {
    List<String> errors =
        ClusterAdmin.formatErrors(admin.sendRequest(ids, new AdminRequest.SetDraining(draining)));
    if (errors.size() == ids.size()) {
      throw new CommandException("no selected process answered:" + Polling.formatProblems(errors));
    }
    return errors;
  }
}
