package io.cellgate.cli.local;

import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.ProcessConfig;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;

/** Finds processes whose lock file was moved, deleted or replaced while they ran. */
final class UnlockedProcesses {
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;
  private static final String CLUSTER_ID_PREFIX = "-Dcellgate.cluster.id=";

  private UnlockedProcesses() {}

  /** Returns the JVM option that identifies a process's cluster without its files. */
  static String formatClusterIdOption(ClusterConfig config) {
    return CLUSTER_ID_PREFIX + config.getSettings().formatClusterId();
  }

  /**
   * Returns this cluster's processes that have the command line of one of {@code ids}, if its port
   * is open. Throws {@link CommandException} if such a command line has no cluster id.
   */
  static List<ProcessHandle> findProcesses(ClusterConfig config, Collection<String> ids) {
    return ProcessHandle.allProcesses()
        .filter(handle -> {
          List<String> arguments = handle.info().arguments().map(List::of).orElse(List.of());
          return isProcessOf(handle.pid(), arguments, config, ids)
              && hasClusterId(handle.pid(), arguments, config);
        })
        .toList();
  }

  /** The path and the ports are no proof: the topology file may have been overwritten. */
  private static boolean hasClusterId(long pid, List<String> arguments, ClusterConfig config) {
    if (arguments.stream().noneMatch(argument -> argument.startsWith(CLUSTER_ID_PREFIX))) {
      throw new CommandException(
          ("pid %d still runs as %s, but has no lock file in %s and no cluster id in its command"
                  + " line; kill it if it belongs to cluster %s")
              .formatted(
                  pid,
                  getOptionValue(arguments, "--id"),
                  config.getDataRoot(),
                  config.getSettings().formatClusterId()));
    }
    return arguments.contains(formatClusterIdOption(config));
  }

  private static boolean isProcessOf(
      long pid, List<String> arguments, ClusterConfig config, Collection<String> ids) {
    String id = getOptionValue(arguments, "--id");
    if (!ids.contains(id) || !getOptionValue(arguments, "-jar").endsWith("/cellgate.jar")) {
      return false;
    }
    ProcessConfig process = config.getProcess(id);
    try (Socket socket = new Socket()) {
      if (!arguments.contains(process.getKind())
          || !Files.isSameFile(getTopologyFile(pid, arguments), config.getFile())) {
        return false;
      }
      // An earlier cluster at the same path can have the same command line, but other ports.
      socket.connect(config.getListenAddress(process, process.port()), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      // The backlog of a paused process can be full.
      return e instanceof SocketTimeoutException;
    }
  }

  /** Without /proc, the result for a relative path does not exist. */
  private static Path getTopologyFile(long pid, List<String> arguments) {
    return Path.of("/proc", Long.toString(pid), "cwd")
        .resolve(getOptionValue(arguments, "--config"));
  }

  private static String getOptionValue(List<String> arguments, String option) {
    int index = arguments.indexOf(option) + 1;
    if (index > 0 && index < arguments.size()) {
      return arguments.get(index);
    }
    return arguments.stream()
        .filter(argument -> argument.startsWith(option + "="))
        .map(argument -> argument.substring(option.length() + 1))
        .findFirst()
        .orElse("");
  }
}
