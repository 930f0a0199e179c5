package io.cellgate.cli.local;

import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TopologyFile;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the ids and ports of processes that join a cluster. */
public final class NewProcesses {
  private ClusterConfig config;
  private final List<ProcessConfig> processes = new ArrayList<>();

  /** What the user chose. Each null value takes a default. */
  public record Choice(
      @Nullable String id,
      @Nullable String host,
      @Nullable Integer port,
      @Nullable Integer httpPort,
      @Nullable Integer mysqlPort) {
    public static final Choice DEFAULT = new Choice(null, null, null, null, null);
  }

  public NewProcesses(ClusterConfig config) {
    this.config = config;
  }

  public List<ProcessConfig> getProcesses() {
    return List.copyOf(processes);
  }

  public void addProcess(boolean isRouter, String site, Choice choice) {
    ProcessConfig sibling =
        config.getProcessIds(site).stream()
            .map(config::getProcess)
            .filter(process -> process.isRouter() == isRouter)
            .findFirst()
            .orElseThrow();
    String host = Objects.requireNonNullElse(choice.host(), LocalCluster.HOST);
    String id =
        Objects.requireNonNullElseGet(
            choice.id(), () -> chooseId(sibling.getKind() + "-" + site + "-"));
    if (config.isKnown(id)) {
      throw new CommandException(
          "the cluster has or had a process with the id '" + id + "', and no id is used twice");
    }
    NavigableSet<Integer> usedPorts =
        config.getProcesses().stream()
            .filter(process -> process.host().equals(host))
            .flatMap(process -> process.getPorts().stream())
            .collect(Collectors.toCollection(TreeSet::new));
    Stream.of(choice.port(), choice.httpPort(), choice.mysqlPort())
        .filter(Objects::nonNull)
        .forEach(usedPorts::add);
    ProcessConfig process =
        new ProcessConfig(
            id,
            site,
            host,
            choosePort(choice.port(), sibling.port(), host, usedPorts),
            choosePort(choice.httpPort(), sibling.httpPort(), host, usedPorts),
            choosePort(choice.mysqlPort(), sibling.mysqlPort(), host, usedPorts),
            0);
    processes.add(process);
    config =
        config.withPlacementMap(PlacementMap.create(List.of(process), PlacementMap.State.ACTIVE));
  }

  private String chooseId(String prefix) {
    return Stream.iterate(0, index -> index + 1)
        .map(index -> prefix + index)
        .filter(id -> !config.isKnown(id))
        .findFirst()
        .orElseThrow();
  }

  /**
   * The default is the first free port from that of a process of the same kind and site; 0 stays 0.
   */
  private static int choosePort(
      @Nullable Integer chosen, int siblingPort, String host, Set<Integer> usedPorts) {
    if (chosen != null || siblingPort == 0) {
      return Objects.requireNonNullElse(chosen, 0);
    }
    for (int port = siblingPort; port <= TopologyFile.MAX_PORT; port++) {
      if (!usedPorts.contains(port)
          && (!host.equals(LocalCluster.HOST) || PortAllocator.isFree(port))) {
        usedPorts.add(port);
        return port;
      }
    }
    throw new CommandException("host " + host + " has no free port from " + siblingPort);
  }
}
