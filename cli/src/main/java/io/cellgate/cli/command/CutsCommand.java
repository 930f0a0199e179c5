package io.cellgate.cli.command;

import io.cellgate.cli.export.ClusterExports;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.RetainedSnapshotStatus;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The commands for the cuts that exports and long snapshots have retained. */
@Command(
    name = "cuts",
    description = "Lists and releases retained snapshots.",
    subcommands = {CutsCommand.ListCuts.class, CutsCommand.ReleaseCut.class})
final class CutsCommand {
  /** Returns each cut's status on every reachable replica that holds it, by hexadecimal id. */
  private static Map<String, List<RetainedSnapshotStatus>> findCuts(
      NodeClient client, PrintWriter output) {
    Map<ReplicaSpec, Reply.SnapshotList> lists = client.listRetainedSnapshots();
    if (lists.isEmpty()) {
      throw new CommandException("no node is reachable");
    }
    int unreachableCount = client.getTopology().getReplicas().size() - lists.size();
    if (unreachableCount > 0) {
      output.println(
          "Unreachable replicas: "
              + unreachableCount
              + ". Their cuts last until the lease expires.");
    }
    return lists.values().stream()
        .flatMap(list -> list.cuts().stream())
        .sorted(Comparator.comparingLong(RetainedSnapshotStatus::position))
        .collect(
            Collectors.groupingBy(
                cut -> HexFormat.of().toHexDigits(cut.id()),
                LinkedHashMap::new,
                Collectors.toList()));
  }

  /** The owner has user names and paths, which must not control the operator's terminal. */
  static String formatOwner(RetainedSnapshotStatus cut) {
    return cut.owner().replaceAll("\\p{Cntrl}", "?");
  }

  @Command(name = "list", description = "Lists the retained snapshots, oldest first.")
  static final class ListCuts extends ClusterSubcommand {
    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      TextTable table =
          new TextTable("ID", "AGE", "COPIES", "DURABLE", "LEASE LEFT", "MAX RETAINED", "OWNER");
      try (NodeClient client = ClusterExports.connectToNodes(config)) {
        findCuts(client, output).forEach((id, replicas) -> addRow(table, id, replicas, client));
      }
      if (table.isEmpty()) {
        output.println("No cut is retained.");
      } else {
        table.print(output);
      }
    }

    private static void addRow(
        TextTable table, String id, List<RetainedSnapshotStatus> replicas, NodeClient client) {
      RetainedSnapshotStatus first = replicas.getFirst();
      long leaseNanos =
          replicas.stream()
              .mapToLong(RetainedSnapshotStatus::remainingLeaseNanos)
              .min()
              .orElseThrow();
      long retainedBytes =
          replicas.stream().mapToLong(RetainedSnapshotStatus::retainedBytes).max().orElseThrow();
      table.addRow(
          id,
          Duration.ofNanos(client.getPosition() - first.position()).toSeconds() + " s",
          replicas.size(),
          replicas.stream().filter(RetainedSnapshotStatus::durable).count(),
          Duration.ofNanos(leaseNanos).toSeconds() + " s",
          String.format(Locale.ROOT, "%.1f MB", retainedBytes / 1e6),
          formatOwner(first));
    }
  }

  @Command(
      name = "release",
      description = "Releases a retained snapshot. The export or snapshot that uses it fails.")
  static final class ReleaseCut extends ClusterSubcommand {
    @Parameters(paramLabel = "ID", description = "An id from 'cellgate cuts list'.")
    private String id;

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      try (NodeClient client = ClusterExports.connectToNodes(config)) {
        List<RetainedSnapshotStatus> replicas =
            findCuts(client, output).get(id.strip().toLowerCase(Locale.ROOT));
        if (replicas == null) {
          throw new CommandException("no reachable node holds a cut with id '" + id + "'");
        }
        client.releaseCut(replicas.getFirst().id());
        output.println("Released the cut on " + replicas.size() + " replicas.");
      }
    }
  }
}
