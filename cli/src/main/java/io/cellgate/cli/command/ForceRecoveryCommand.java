package io.cellgate.cli.command;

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
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "force-recovery",
    description =
        "Restarts a shard that has no quorum from the replicas that are running. Without --accept-data-loss, it only states what may be lost.")
final class ForceRecoveryCommand extends ClusterSubcommand {
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(60);

  @Option(
      names = "--shard",
      required = true,
      paramLabel = "SHARD",
      description = "The shard's number.")
  private int shard;

  @Option(
      names = "--accept-data-loss",
      description = "Proceed, although acknowledged writes may be lost.")
  private boolean acceptDataLoss;

  @Override
  void execute(ClusterConfig config, PrintWriter output) {
    List<String> replicaIds = config.getReplicaIds(shard);
    try (ClusterAdmin admin = new ClusterAdmin(config)) {
      ClusterStatus status = admin.getStatus();
      ClusterStatus.Node primary = status.findPrimary(shard);
      if (primary != null) {
        throw new CommandException(
            "shard " + shard + " has a primary, " + primary.id() + ", and needs no recovery");
      }
      List<String> runningIds =
          replicaIds.stream().filter(id -> status.getNode(id).process() != null).toList();
      printReplicas(status, output);
      if (runningIds.size() < Placement.QUORUM_SIZE) {
        throw new CommandException(
            "only "
                + runningIds.size()
                + " replicas are running, and recovery takes "
                + Placement.QUORUM_SIZE
                + "; start more, with empty data directories if need be, or use 'cluster replace-node'");
      }
      printPossibleLoss(runningIds, output);
      if (!acceptDataLoss) {
        throw new CommandException(
            "nothing was changed; to proceed, repeat the command with --accept-data-loss");
      }
      List<String> errors =
          ClusterAdmin.formatErrors(
              admin.sendRequest(runningIds, new AdminRequest.AcceptDataLoss()));
      if (!errors.isEmpty()) {
        throw new CommandException(
            "some replicas did not answer:" + Polling.formatProblems(errors));
      }
      Polling.waitUntilResolved(
          "shard " + shard + " elected no primary",
          ELECTION_TIMEOUT,
          () ->
              admin.getStatus().findPrimary(shard) == null
                  ? List.of("see 'cluster status'")
                  : List.of());
    }
    output.println("Shard " + shard + " has a primary again.");
  }

  private void printReplicas(ClusterStatus status, PrintWriter output) {
    TextTable table = new TextTable("NODE", "ROLE", "TERM", "LAST INDEX", "NOTE");
    for (ClusterStatus.Node replica : status.getReplicas(shard)) {
      NodeStatus state = replica.findState();
      table.addRow(
          replica.id(),
          replica.role(),
          state == null ? null : state.replication().term(),
          state == null ? null : state.replication().lastIndex(),
          replica.problem());
    }
    table.print(output);
  }

  private void printPossibleLoss(List<String> runningIds, PrintWriter output) {
    output.printf(
        """

        Shard %d would continue from the logs of %s.
        What may be lost:
          - every acknowledged write that is in none of these logs, even if a stopped replica has it;
          - this shard's part of cross-shard transactions among those writes, while other shards keep theirs;
          - the promise of position tokens issued for those writes.
        If the stopped replicas can return, start them instead: all five recover by themselves while at most two disks are empty.
        Otherwise, empty their data directories before they ever start again.
        """,
        shard, String.join(", ", runningIds));
  }
}
