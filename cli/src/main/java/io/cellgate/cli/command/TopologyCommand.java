package io.cellgate.cli.command;

import io.cellgate.server.CommandException;
import io.cellgate.server.config.CacheSize;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.ClusterSettings;
import io.cellgate.server.config.Hosts;
import io.cellgate.server.config.NodeLayout;
import io.cellgate.server.config.Placement;
import io.cellgate.server.config.PlacementPlanner;
import io.cellgate.server.config.PortSource;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.Secrets;
import io.cellgate.server.config.TopologyFile;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The commands that generate and validate a topology file. */
@Command(
    name = "topology",
    description = "Generates and validates the topology file of a deployed cluster.",
    subcommands = {TopologyCommand.Generate.class, TopologyCommand.Check.class})
final class TopologyCommand {
  static void requireRange(String option, int value, int maximum) {
    if (value < 1 || value > maximum) {
      throw new CommandException(option + " is " + value + ", expected 1 to " + maximum);
    }
  }

  @Command(name = "generate", description = "Writes a new cluster's topology file and secrets.")
  static final class Generate implements Runnable, PortSource {
    @Spec private CommandSpec spec;

    @Option(
        names = "--site",
        required = true,
        paramLabel = "SITE=HOST[,HOST...]",
        description = "A site and its hosts. Give three sites.")
    private List<String> sites;

    @Option(
        names = "--routers",
        paramLabel = "SITE=HOST[,HOST...]",
        description = "The hosts of a site's routers (default: every host of the site).")
    private List<String> routers = new ArrayList<>();

    @Option(
        names = "--shards",
        required = true,
        paramLabel = "COUNT",
        description = "The shard count, which cannot change later.")
    private int shardCount;

    @Option(
        names = "--nodes-per-host",
        paramLabel = "COUNT",
        description = "The nodes on each host (default: 1, or 2 in a site with one host).")
    private @Nullable Integer nodesPerHost;

    @Mixin private LayoutOptions layoutOptions;

    @Option(
        names = "--output",
        required = true,
        paramLabel = "FILE",
        description = "The file to create.")
    private Path file;

    @Option(
        names = "--data-dir",
        paramLabel = "DIR",
        description = "The data directory on every host (default: ${DEFAULT-VALUE}).")
    private String dataDirectory = "/var/lib/cellgate";

    @Option(
        names = "--port",
        paramLabel = "PORT",
        description = "Every router's MySQL port (default: ${DEFAULT-VALUE}).")
    private int mysqlPort = 15_306;

    @Option(
        names = "--first-port",
        paramLabel = "PORT",
        description =
            "The first of each host's other ports, two per process (default: ${DEFAULT-VALUE}).")
    private int firstPort = 16_000;

    @Option(
        names = "--no-tls",
        description = "Send all data unencrypted. Only for trusted networks.")
    private boolean noTls;

    @Option(
        names = "--allow-faults",
        description = "Accept 'cellgate fault'. Only for test clusters.")
    private boolean allowFaults;

    @Option(
        names = "--primary-site",
        paramLabel = "SITE",
        description = "The site that keeps every primary while it is healthy (default: none).")
    private String primarySite = "";

    private final Map<String, Integer> portCountsByHost = new HashMap<>();

    @Override
    public void run() {
      requireRange("--shards", shardCount, TopologyFile.MAX_SHARD_COUNT);
      requireRange("--port", mysqlPort, TopologyFile.MAX_PORT);
      requireRange("--first-port", firstPort, TopologyFile.MAX_PORT);
      NodeLayout layout =
          Objects.requireNonNullElse(
              layoutOptions.findLayout(
                  "--nodes-per-host", nodesPerHost, 1, NodeLayout::createPerHost),
              NodeLayout.DEFAULT);
      Map<String, List<String>> hostsBySite = parseHostsBySite("--site", sites);
      Map<String, List<String>> routerHostsBySite = parseHostsBySite("--routers", routers);
      if (!hostsBySite.keySet().containsAll(routerHostsBySite.keySet())) {
        throw new CommandException(
            "--routers names the sites %s, expected only %s"
                .formatted(routerHostsBySite.keySet(), hostsBySite.keySet()));
      }
      Placement placement =
          new PlacementPlanner(hostsBySite, shardCount, layout, primarySite)
              .createPlacement(routerHostsBySite, this);
      ClusterSettings settings =
          ClusterSettings.create(
              dataDirectory, !noTls, allowFaults, Duration.ZERO, CacheSize.AUTOMATIC);
      ClusterConfig config =
          new ClusterConfig(file, settings, placement).withPrimarySite(primarySite);
      for (Path path : List.of(config.getFile(), config.getSecrets().directory())) {
        if (Files.exists(path)) {
          throw new CommandException(
              path + " already exists; a new file would describe a different cluster");
        }
      }
      config
          .getSecrets()
          .createSecrets(
              Objects.requireNonNullElseGet(
                  System.getenv("CELLGATE_PASSWORD"), Secrets::generatePassword));
      TopologyFile.write(config);
      PrintWriter output = spec.commandLine().getOut();
      printHosts(config, output);
      output.printf("%nWrote %s and %s.%n", config.getFile(), config.getSecrets().directory());
      if (!noTls) {
        output.println("Next: cellgate certificates --config " + file);
      }
      output.flush();
    }

    @Override
    public int nextPort(String host) {
      return firstPort + portCountsByHost.merge(host, 1, Integer::sum) - 1;
    }

    @Override
    public int getMysqlPort(int siteIndex) {
      return mysqlPort;
    }

    private static Map<String, List<String>> parseHostsBySite(String option, List<String> values) {
      Map<String, List<String>> hostsBySite = new TreeMap<>();
      for (String text : values) {
        try {
          String[] parts = text.split("=", 2);
          if (parts.length < 2 || parts[1].isBlank()) {
            throw new IllegalArgumentException("expected SITE=HOST[,HOST...]");
          }
          List<String> hosts =
              hostsBySite.computeIfAbsent(
                  TopologyFile.parseName(parts[0].strip()), _ -> new ArrayList<>());
          Arrays.stream(parts[1].strip().split("[,\\s]+")).map(Hosts::parse).forEach(hosts::add);
          if (hosts.isEmpty() || Set.copyOf(hosts).size() != hosts.size()) {
            throw new IllegalArgumentException("expected at least one host, and each only once");
          }
        } catch (IllegalArgumentException e) {
          throw new CommandException(option + " '" + text + "' is invalid: " + e.getMessage(), e);
        }
      }
      return hostsBySite;
    }
  }

  @Command(name = "check", description = "Validates a topology file and summarizes it by host.")
  static final class Check extends ClusterSubcommand {
    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      printHosts(config, output);
      output.printf(
          "%nCluster %s is valid: %d shards, TLS %s.%n",
          config.getSettings().formatClusterId(),
          config.getTopology().getShardCount(),
          config.getSettings().tls() ? "on" : "off");
    }
  }

  private static void printHosts(ClusterConfig config, PrintWriter output) {
    TextTable table = new TextTable("SITE", "HOST", "ROUTERS", "NODES", "REPLICAS", "PORTS");
    config.getProcesses().stream()
        .collect(
            Collectors.groupingBy(
                process -> process.site() + " " + process.host(),
                TreeMap::new,
                Collectors.toList()))
        .values()
        .forEach(processes -> {
          long routerCount = processes.stream().filter(ProcessConfig::isRouter).count();
          List<Integer> ports =
              processes.stream().flatMap(process -> process.getPorts().stream()).sorted().toList();
          table.addRow(
              processes.getFirst().site(),
              processes.getFirst().host(),
              routerCount,
              processes.size() - routerCount,
              processes.stream()
                  .filter(process -> !process.isRouter())
                  .mapToInt(node -> config.getTopology().getHostedReplicas(node.id()).size())
                  .sum(),
              formatRanges(ports));
        });
    table.print(output);
    config.getTopology().getSites().stream()
        .filter(site -> lacksSecondHost(config, site))
        .forEach(site ->
            output.printf(
                "Warning: all nodes of site %s share one host with a router, so each read through that router waits for a round trip to another site. Give the site three hosts with nodes, or put its routers on other hosts.%n",
                site));
  }

  private static boolean lacksSecondHost(ClusterConfig config, String site) {
    Map<Boolean, Set<String>> machinesByIsRouter =
        config.getProcesses().stream()
            .filter(process -> process.site().equals(site))
            .collect(
                Collectors.partitioningBy(
                    ProcessConfig::isRouter,
                    Collectors.mapping(
                        process -> Objects.requireNonNull(config.findMachineName(process.id())),
                        Collectors.toSet())));
    Set<String> nodeMachines = machinesByIsRouter.getOrDefault(false, Set.of());
    return nodeMachines.size() == 1
        && machinesByIsRouter.getOrDefault(true, Set.of()).containsAll(nodeMachines);
  }

  private static String formatRanges(List<Integer> sortedPorts) {
    List<String> ranges = new ArrayList<>();
    int startIndex = 0;
    for (int index = 0; index < sortedPorts.size(); index++) {
      if (index + 1 == sortedPorts.size()
          || sortedPorts.get(index + 1) != sortedPorts.get(index) + 1) {
        ranges.add(
            sortedPorts.get(startIndex)
                + (index == startIndex ? "" : "-" + sortedPorts.get(index)));
        startIndex = index + 1;
      }
    }
    return String.join(", ", ranges);
  }
}
