package io.cellgate.cli.command;

import io.cellgate.cli.local.ClusterResizer;
import io.cellgate.cli.local.NewProcesses;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Hosts;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TopologyFile;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that add processes to a running cluster. */
abstract class AddCommands extends ClusterSubcommand {
  private static final int MAX_COUNT = 256;

  @Option(
      names = "--site",
      required = true,
      split = ",",
      paramLabel = "SITE",
      description = "The sites that get a process.")
  private List<String> sites;

  @Option(
      names = "--count",
      paramLabel = "COUNT",
      description = "The processes per site (default: 1).")
  private int count = 1;

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "The new id (default: the next in the site).")
  private @Nullable String id;

  @Option(names = "--host", paramLabel = "HOST", description = "Its host. Required with --config.")
  private @Nullable String host;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "Its port for other processes (default: a free one).")
  private @Nullable Integer port;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "Its HTTP port (default: a free one).")
  private @Nullable Integer httpPort;

  @Command(
      name = "add-node",
      description = "Adds nodes to a running cluster. Replicas move to them by themselves.")
  static final class AddNode extends AddCommands {
    @Option(names = "--no-wait", description = "Return without waiting for the moves.")
    private boolean noWait;

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        ClusterResizer resizer = new ClusterResizer(admin);
        addProcesses(config, resizer, false, null, output);
        if (!isLocalCluster()) {
          output.println("  - run 'cluster moves' to follow the replicas that move there");
        } else if (!noWait) {
          resizer.waitForMoves(ClusterResizer.Progress::isSettled, output);
        }
      }
    }
  }

  @Command(name = "add-router", description = "Adds routers to a running cluster.")
  static final class AddRouter extends AddCommands {
    @Option(
        names = "--mysql-port",
        paramLabel = "PORT",
        description = "Its port for clients (default: a free one).")
    private @Nullable Integer mysqlPort;

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        addProcesses(config, new ClusterResizer(admin), true, mysqlPort, output);
      }
    }
  }

  @Override
  boolean needsPresentPlacement() {
    return false;
  }

  final void addProcesses(
      ClusterConfig config,
      ClusterResizer resizer,
      boolean isRouter,
      @Nullable Integer mysqlPort,
      PrintWriter output) {
    NewProcesses.Choice choice = parseChoice(mysqlPort);
    List<ProcessConfig> processes =
        resizer.addProcesses(present -> chooseProcesses(present, isRouter, choice));
    for (ProcessConfig process : processes) {
      output.printf(
          "Added %s at %s.%n",
          process.id(),
          Hosts.formatAddress(process.host(), isRouter ? process.mysqlPort() : process.port()));
    }
    output.flush();
    if (isLocalCluster()) {
      resizer.startLocally(processes);
      return;
    }
    output.println("Next:");
    if (config.getSettings().tls()) {
      output.println(
          "  - run 'cellgate certificates' if the host is new, and copy its secrets to it");
    }
    output.printf(
        "  - open the ports %s of %s, and copy %s to it%n",
        processes.stream().flatMap(process -> process.getPorts().stream()).toList(),
        host,
        config.getFile());
    output.printf(
        "  - there, run 'cluster start --id %s', and not 'cluster create'%n",
        processes.stream().map(ProcessConfig::id).collect(Collectors.joining(",")));
  }

  private List<ProcessConfig> chooseProcesses(
      ClusterConfig config, boolean isRouter, NewProcesses.Choice choice) {
    NewProcesses chosen = new NewProcesses(config);
    for (String site : sites) {
      for (int index = 0; index < count; index++) {
        chosen.addProcess(isRouter, site.strip(), choice);
      }
    }
    List<ProcessConfig> processes = chosen.getProcesses();
    processes.forEach(process -> ReplaceNodeCommand.requireTlsBeyondLoopback(config, process));
    return processes;
  }

  private NewProcesses.Choice parseChoice(@Nullable Integer mysqlPort) {
    TopologyCommand.requireRange("--count", count, MAX_COUNT);
    if (host == null && !isLocalCluster()) {
      throw new CommandException("a deployed cluster needs --host");
    }
    if (count * sites.size() > 1
        && Stream.of(id, port, httpPort, mysqlPort).anyMatch(Objects::nonNull)) {
      throw new CommandException(
          "--id and the port options are for one process, but --site and --count name "
              + count * sites.size());
    }
    requirePort("--port", port);
    requirePort("--http-port", httpPort);
    requirePort("--mysql-port", mysqlPort);
    try {
      return new NewProcesses.Choice(
          id == null ? null : TopologyFile.parseName(id),
          host == null ? null : Hosts.parse(host),
          port,
          httpPort,
          mysqlPort);
    } catch (IllegalArgumentException e) {
      throw new CommandException("--id or --host is invalid: " + e.getMessage(), e);
    }
  }

  private static void requirePort(String option, @Nullable Integer value) {
    if (value != null) {
      TopologyCommand.requireRange(option, value, TopologyFile.MAX_PORT);
    }
  }
}
