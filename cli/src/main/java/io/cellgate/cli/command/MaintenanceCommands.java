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
        if (isDryRun) {
          checkStop(ids, admin, output);
          return;
        }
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
        admin.waitUntilDrained(ids);
        Polling.waitUntilResolved(
            "the processes are drained but must keep running; retry later, or use 'cuts release'."
                + " Retained snapshots did not end or gain another holder",
            SNAPSHOT_TIMEOUT,
            () -> admin.checkStop(ids).findLostSnapshots());
        if (!errors.isEmpty()) {
          throw new CommandException(
              "these processes stay in service if they run, and the others are drained; repeat the command when they answer, or select only the others:"
                  + Polling.formatProblems(errors));
        }
      }
      output.println(
          "Drained. The processes can be stopped; 'cluster undrain' returns them to service.");
    }

    private static void requireQuorumWithout(List<String> ids, ClusterAdmin admin) {
      Polling.waitUntilResolved(
          "the drain is refused, because too few other replicas were in service",
          QUORUM_TIMEOUT,
          () -> admin.checkStop(ids).findLostQuorums());
    }

    private static void checkStop(List<String> ids, ClusterAdmin admin, PrintWriter output) {
      ClusterStatus status = admin.getStatus();
      List<String> problems =
          new ArrayList<>(StopCheck.create(ids, admin.getConfig(), status).findProblems());
      if (status.routers().stream().anyMatch(router -> ids.contains(router.id()))
          && status.routers().stream()
              .noneMatch(router -> !ids.contains(router.id()) && takesClients(router))) {
        problems.add("no other router takes clients");
      }
      if (!problems.isEmpty()) {
        throw new CommandException(
            "the processes cannot be stopped now:" + Polling.formatProblems(problems));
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

    private static boolean takesClients(ClusterStatus.Router router) {
      ProcessStatus process = router.process();
      return process != null && !process.draining() && process.server().problem().isEmpty();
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
