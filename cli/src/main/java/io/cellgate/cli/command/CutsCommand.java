package io.cellgate.cli.command;

import io.cellgate.cli.export.ClusterExports;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.transport.protocol.CutDirectory;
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
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for named cuts, and for those that exports and long snapshots have retained. */
@Command(
    name = "cuts",
    description = "Creates, lists and releases retained snapshots.",
    subcommands = {
      CutsCommand.CreateCut.class,
      CutsCommand.ListCuts.class,
      CutsCommand.ReleaseCut.class
    })
final class CutsCommand {
  private static final Duration MIN_LEASE = Duration.ofSeconds(5);
  private static final Duration MAX_LEASE = Duration.ofDays(366);

  static void checkLease(Duration lease) {
    if (lease.compareTo(MIN_LEASE) < 0) {
      throw new CommandException("--lease must be at least " + MIN_LEASE.toSeconds() + "s");
    } else if (lease.compareTo(MAX_LEASE) > 0) {
      throw new CommandException("--lease must be at most " + MAX_LEASE.toHours() + "h");
    }
  }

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
    return new CutDirectory(lists.values())
        .getLiveCuts()
        .sorted(Comparator.comparingLong(RetainedSnapshotStatus::position))
        .collect(
            Collectors.groupingBy(
                cut -> HexFormat.of().toHexDigits(cut.id()),
                LinkedHashMap::new,
                Collectors.toList()));
  }

  @Command(name = "create", description = "Retains a cut under a name, for exports and SQL.")
  static final class CreateCut extends ClusterSubcommand {
    @Parameters(paramLabel = "NAME", description = CutDirectory.NAME_RULE + ".")
    private String name;

    @Option(
        names = "--at-token",
        paramLabel = "TOKEN",
        description = "Exactly this token's cut, which can be a few seconds old (default: now).")
    private @Nullable String token;

    @Option(
        names = "--lease",
        paramLabel = "DURATION",
        description = "How long the cut lasts (default: 48h).")
    private Duration lease = Duration.ofDays(2);

    @Mixin private RetentionLimits limits;

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      checkLease(lease);
      String cutToken =
          ClusterExports.createNamedCut(
              config, name, token, lease, limits.diskBudgetBytes, limits.timeout);
      output.println(
          "Retained cut " + name + " at " + cutToken + " for " + lease.toSeconds() + " s.");
    }
  }

  @Command(name = "list", description = "Lists the retained snapshots, oldest first.")
  static final class ListCuts extends ClusterSubcommand {
    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      TextTable table =
          new TextTable(
              "ID", "AGE", "COPIES", "DURABLE", "LEASE LEFT", "MAX RETAINED", "OWNER OR NAME");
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
          first.formatOwner());
    }
  }

  @Command(
      name = "release",
      description = "Releases a retained snapshot. The export or snapshot that uses it fails.")
  static final class ReleaseCut extends ClusterSubcommand {
    @Parameters(paramLabel = "NAME|ID", description = "A name or id from 'cellgate cuts list'.")
    private String nameOrId;

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      output.println(
          "Released the cut on "
              + ClusterExports.releaseCut(config, nameOrId.strip())
              + " replicas.");
    }
  }
}
