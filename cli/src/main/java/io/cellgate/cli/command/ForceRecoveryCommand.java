package io.cellgate.cli.command;

import static java.util.Objects.requireNonNull;

import io.cellgate.node.NodeStatus;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.Polling;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Placement;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "force-recovery",
    description =
        "Restarts shards that have no quorum from the replicas that are running. Without --accept-data-loss, it only states what may be lost.")
final class ForceRecoveryCommand extends ClusterSubcommand {
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(60);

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

  @Override
  void execute(ClusterConfig config, PrintWriter output) {
    try (ClusterAdmin admin = new ClusterAdmin(config)) {
      ClusterStatus status = admin.getStatus();
      List<Integer> shards = selectShards(config, status);
      printReplicas(shards, status, output);
      shards.forEach(shard -> requireRunningQuorum(shard, status));
      printPossibleLoss(shards, status, output);
      if (!acceptDataLoss) {
        throw new CommandException(
            "nothing was changed; to proceed, repeat the command with --accept-data-loss");
      }
      List<String> nodeIds =
          shards.stream()
              .flatMap(shard -> getRunningReplicas(shard, status).stream())
              .map(ClusterStatus.Replica::node)
              .distinct()
              .toList();
      List<String> errors =
          ClusterAdmin.formatErrors(
              admin.sendRequest(
                  nodeIds,
                  new AdminRequest.AcceptDataLoss(Set.copyOf(shards), findHighestClock(status))));
      if (!errors.isEmpty()) {
        throw new CommandException("some nodes did not answer:" + Polling.formatProblems(errors));
      }
      Polling.waitUntilResolved(
          "the recovery did not finish",
          ELECTION_TIMEOUT,
          () -> {
            ClusterStatus current = admin.getStatus();
            return shards.stream()
                .filter(shard -> current.findPrimary(shard) == null)
                .map(shard -> "shard " + shard + " elected no primary; see 'cluster status'")
                .toList();
          });
      shards.forEach(shard -> output.println("Shard " + shard + " has a primary again."));
    }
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

  private static long findHighestClock(ClusterStatus status) {
    return status.replicas().stream()
        .map(ClusterStatus.Replica::state)
        .filter(Objects::nonNull)
        .mapToLong(state -> state.closedPosition() + state.lagNanos())
        .max()
        .orElseThrow();
  }

  private static List<ClusterStatus.Replica> getRunningReplicas(int shard, ClusterStatus status) {
    return status.getReplicas(shard).stream().filter(replica -> replica.state() != null).toList();
  }

  private static void requireRunningQuorum(int shard, ClusterStatus status) {
    long runningCount =
        status.getVoters(shard).stream().filter(replica -> replica.state() != null).count();
    if (runningCount < Placement.QUORUM_SIZE) {
      throw new CommandException(
          "only %d replicas of shard %d are running, and recovery takes %d; start more nodes, with empty data directories if need be, or use 'cluster replace-node'"
              .formatted(runningCount, shard, Placement.QUORUM_SIZE));
    }
  }

  private static void printReplicas(
      List<Integer> shards, ClusterStatus status, PrintWriter output) {
    TextTable table = new TextTable("REPLICA", "NODE", "ROLE", "TERM", "LAST INDEX", "NOTE");
    for (int shard : shards) {
      for (ClusterStatus.Replica replica : status.getReplicas(shard)) {
        NodeStatus state = replica.state();
        table.addRow(
            replica.id(),
            replica.node(),
            replica.role(),
            state == null ? null : state.replication().term(),
            state == null ? null : state.replication().lastIndex(),
            replica.problem());
      }
    }
    table.print(output);
  }

  private static void printPossibleLoss(
      List<Integer> shards, ClusterStatus status, PrintWriter output) {
    output.println();
    for (int shard : shards) {
      output.printf(
          "Shard %d would continue from the logs of %s.%n",
          shard,
          getRunningReplicas(shard, status).stream()
              .map(ClusterStatus.Replica::id)
              .collect(Collectors.joining(", ")));
    }
    output.print(
        """
        What may be lost:
          - every acknowledged write that is in none of these logs, even if a stopped replica has it;
          - the shard's part of cross-shard transactions among those writes, while other shards keep theirs;
          - the promise of position tokens issued for those writes.
        If the stopped nodes can return, start them instead: all five replicas recover by themselves while at most two disks are empty.
        Otherwise, empty their data directories before they ever start again. That discards their replicas of other shards too.
        """);
  }
}
