package io.cellgate.cli.command;

import io.cellgate.node.NodeStatus;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Durations;
import io.cellgate.server.config.Faults;
import io.cellgate.server.config.Hosts;
import io.cellgate.server.config.Json;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Shows shards, primaries, lag and site cuts.")
final class StatusCommand extends ClusterSubcommand {
  @Option(
      names = "--json",
      description = "Print JSON, with each process's CPU time, memory and counters.")
  private boolean json;

  @Override
  void execute(ClusterConfig config, PrintWriter output) {
    ClusterStatus status;
    try (ClusterAdmin admin = new ClusterAdmin(config)) {
      status = admin.getStatus();
    }
    if (json) {
      output.print(Json.formatIndented(status));
      return;
    }
    printRouters(status, output);
    output.println();
    printNodes(status, output);
    long servingCount =
        IntStream.range(0, status.countShards())
            .filter(shard -> status.findPrimary(shard) != null)
            .count();
    long downCount =
        status.nodes().stream().filter(node -> node.role() == ClusterStatus.Role.DOWN).count();
    output.printf(
        "%n%d of %d shards have a primary. %d of %d nodes are down.%n",
        servingCount, status.countShards(), downCount, status.nodes().size());
    Faults faults = Faults.read(config);
    faults
        .partitionedSites()
        .forEach(site -> output.println("Injected fault: site " + site + " is partitioned."));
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
          formatNote(router.process(), router.problem()));
    }
    table.print(output);
  }

  private static void printNodes(ClusterStatus status, PrintWriter output) {
    TextTable table =
        new TextTable(
            "SHARD",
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
    for (ClusterStatus.Node node : status.nodes()) {
      NodeStatus state = node.findState();
      table.addRow(
          node.shard(),
          node.id(),
          node.site(),
          node.role(),
          node.pid(),
          state == null ? null : state.replication().term(),
          state == null ? null : state.appliedIndex(),
          formatMillis(node.lagMillis()),
          state == null ? null : node.inDoubtCount(),
          state == null ? null : node.readsServed(),
          formatNote(node.process(), node.problem()));
    }
    table.print(output);
  }

  private static @Nullable String formatMillis(@Nullable Long millis) {
    return millis == null ? null : millis + " ms";
  }

  private static String formatNote(@Nullable ProcessStatus process, String problem) {
    return process != null && process.draining() ? "drained " + problem : problem;
  }
}
