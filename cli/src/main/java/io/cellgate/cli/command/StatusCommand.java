package io.cellgate.cli.command;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.version.VersionState;
import io.cellgate.node.NodeStatus;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Durations;
import io.cellgate.server.config.Faults;
import io.cellgate.server.config.Hosts;
import io.cellgate.server.config.Json;
import io.cellgate.server.config.Placement;
import io.cellgate.server.config.PlacementMap;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Shows shards, primaries, lag and site cuts.")
final class StatusCommand extends ClusterSubcommand {
  private static final int MAX_UNFILTERED_REPLICA_COUNT = 80;
  private static final long LAG_THRESHOLD_MILLIS = 1000;

  @Option(names = "--all-replicas", description = "List every replica, also above 16 shards.")
  private boolean allReplicas;

  @Option(
      names = "--json",
      description = "Print JSON, with each process's CPU time, memory and counters.")
  private boolean json;

  @Override
  boolean needsPresentPlacement() {
    return false;
  }

  @Override
  void execute(ClusterConfig storedConfig, PrintWriter output) {
    ClusterConfig config;
    ClusterStatus status;
    try (ClusterAdmin admin = new ClusterAdmin(storedConfig)) {
      status = admin.getStatus();
      config = admin.getConfig();
    }
    if (json) {
      output.print(Json.formatIndented(status));
      return;
    }
    printRouters(status, output);
    output.println();
    // With a node per replica, the two tables would repeat each other.
    if (!config.getPlacement().hasNodePerReplica()
        || !config.getPlacementMap().equals(PlacementMap.EMPTY)) {
      printNodes(status, output);
      output.println();
    }
    printReplicas(status, output);
    long downCount =
        status.nodes().stream().filter(node -> node.role() == ClusterStatus.Role.DOWN).count();
    output.printf(
        "%n%d of %d shards have a primary that can serve. %d of %d nodes are down.%n",
        status.countServingShards(), status.countShards(), downCount, status.nodes().size());
    if (!status.primarySite().isEmpty()) {
      output.printf(
          "The primary site is %s, and has %d of the primaries.%n",
          status.primarySite(),
          status.countShards() - status.listShardsLedOutside(status.primarySite()).size());
    }
    printRemainingDowntimes(status, output);
    printPendingUpgrade(status, output);
    printPartialTransactions(status, output);
    long spareCount =
        config.getPlacementMap().shards().values().stream()
            .filter(shard -> shard.toConfiguration().findSpare() != null)
            .count();
    if (spareCount > 0) {
      output.println(
          spareCount
              + " shards have a spare voter until the replica that it replaces has caught up.");
    }
    long moveCount =
        status.replicas().size() - status.countShards() * Placement.REPLICA_COUNT - spareCount;
    if (moveCount > 0) {
      output.println(moveCount + " replicas are moving; 'cluster moves' shows the progress.");
    }
    Faults faults = Faults.read(config);
    faults
        .partitionedSites()
        .forEach(site -> output.println("Injected fault: site " + site + " is partitioned."));
    faults
        .blockedLinks()
        .forEach(link ->
            output.printf(
                "Injected fault: site %s cannot send to site %s.%n",
                link.fromSite(), link.toSite()));
    faults
        .lagNanosById()
        .forEach((id, nanos) ->
            output.println(
                "Injected fault: "
                    + id
                    + " lags by "
                    + Durations.format(Duration.ofNanos(nanos))
                    + "."));
  }

  private static void printRemainingDowntimes(ClusterStatus status, PrintWriter output) {
    for (ClusterStatus.Node node : status.nodes()) {
      Long seconds = node.remainingDowntimeSeconds();
      if (seconds == null || node.role() != ClusterStatus.Role.DOWN) {
        continue;
      }
      if (seconds == 0) {
        output.println(
            node.id() + " lacks entries that have left the log, so it will need a copy.");
      } else {
        output.printf(
            "%s can stay down for another %d h %02d min, and still catch up from the log.%n",
            node.id(), seconds / 3600, seconds / 60 % 60);
      }
    }
  }

  private static void printPartialTransactions(ClusterStatus status, PrintWriter output) {
    status
        .collectProcessStatuses()
        .forEach((id, process) -> {
          if (process.counters().getOrDefault(NodeStatus.PARTIAL_TRANSACTIONS_COUNTER, 0L) > 0) {
            output.println(
                id
                    + " has found a transaction that one shard has committed and another has lost, as after a restore of disks from different times. Its log names the shards.");
          }
        });
  }

  private static void printPendingUpgrade(ClusterStatus status, PrintWriter output) {
    List<VersionState> upgraded =
        Stream.concat(
                status.routers().stream().flatMap(router -> Stream.ofNullable(router.process())),
                status.nodes().stream().flatMap(node -> Stream.ofNullable(node.process())))
            .map(ProcessStatus::versions)
            .filter(versions -> versions.newest() > Math.max(versions.oldest(), versions.active()))
            .toList();
    if (!upgraded.isEmpty()) {
      output.printf(
          "%d of %d processes run a release with %s, and wait for 'cluster finalize-upgrade'.%n",
          upgraded.size(), status.routers().size() + status.nodes().size(), upgraded.getFirst());
    }
  }

  private static void printRouters(ClusterStatus status, PrintWriter output) {
    TextTable table = new TextTable("ROUTER", "SITE", "MYSQL", "STATE", "PID", "CUT AGE", "NOTE");
    for (ClusterStatus.Router router : status.routers()) {
      table.addRow(
          router.id(),
          router.site(),
          Hosts.formatAddress(router.host(), router.port()),
          router.process() == null ? "down" : "up",
          router.pid(),
          formatMillis(router.cutAgeMillis()),
          formatNote(isDraining(router.process()), router.problem()));
    }
    table.print(output);
  }

  private static void printNodes(ClusterStatus status, PrintWriter output) {
    TextTable table =
        new TextTable(
            "NODE", "SITE", "STATE", "PID", "REPLICAS", "PRIMARIES", "MAX LAG", "READS", "NOTE");
    for (ClusterStatus.Node node : status.nodes()) {
      boolean isUp = node.process() != null;
      table.addRow(
          node.id(),
          node.site(),
          (isUp ? "up" : "down") + (node.leaving() ? ", leaving" : ""),
          node.pid(),
          node.replicaCount(),
          isUp ? node.primaryCount() : null,
          formatMillis(node.lagMillis()),
          isUp ? node.readsServed() : null,
          formatNote(
              isDraining(node.process()),
              node.problem().isEmpty() ? node.slowness() : node.problem()));
    }
    table.print(output);
  }

  /** Of many replicas on few nodes, prints only those that need attention, unless asked for all. */
  private void printReplicas(ClusterStatus status, PrintWriter output) {
    boolean printsAll =
        allReplicas
            || status.replicas().size()
                <= Math.max(MAX_UNFILTERED_REPLICA_COUNT, status.nodes().size());
    Map<String, ClusterStatus.Node> nodesById =
        status.nodes().stream().collect(Collectors.toMap(ClusterStatus.Node::id, node -> node));
    TextTable table =
        new TextTable(
            "SHARD",
            "REPLICA",
            "NODE",
            "SITE",
            "ROLE",
            "PID",
            "TERM",
            "APPLIED",
            "LAG",
            "IN DOUBT",
            "READS",
            "NOTE");
    for (ClusterStatus.Replica replica : status.replicas()) {
      NodeStatus state = replica.state();
      if (printsAll || needsAttention(replica)) {
        table.addRow(
            replica.shard(),
            replica.id(),
            replica.node(),
            replica.site(),
            replica.role(),
            requireNonNull(nodesById.get(replica.node())).pid(),
            state == null ? null : state.replication().term(),
            state == null ? null : state.appliedIndex(),
            formatMillis(replica.lagMillis()),
            state == null ? null : replica.inDoubtCount(),
            state == null ? null : replica.readsServed(),
            formatNote(replica.draining(), describeReplica(replica, nodesById)));
      }
    }
    if (!table.isEmpty()) {
      table.print(output);
    }
    if (!printsAll) {
      output.println(
          "Only running replicas that lag or cannot serve are listed; --all-replicas lists all.");
    }
  }

  /** A node with one replica has no row of its own for its slowness. */
  private static String describeReplica(
      ClusterStatus.Replica replica, Map<String, ClusterStatus.Node> nodesById) {
    ClusterStatus.Node node = requireNonNull(nodesById.get(replica.node()));
    return replica.problem().isEmpty() && node.id().equals(replica.id())
        ? node.slowness()
        : replica.problem();
  }

  private static boolean needsAttention(ClusterStatus.Replica replica) {
    Long lagMillis = replica.lagMillis();
    return replica.role() != ClusterStatus.Role.DOWN
        && (!replica.problem().isEmpty()
            || (lagMillis != null && lagMillis > LAG_THRESHOLD_MILLIS));
  }

  private static @Nullable String formatMillis(@Nullable Long millis) {
    return millis == null ? null : millis + " ms";
  }

  private static boolean isDraining(@Nullable ProcessStatus process) {
    return process != null && process.draining();
  }

  private static String formatNote(boolean draining, String problem) {
    return draining ? "drained " + problem : problem;
  }
}
