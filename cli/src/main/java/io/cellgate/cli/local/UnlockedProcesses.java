package io.cellgate.cli.local;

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

  private UnlockedProcesses() {}

  /**
   * Returns the processes that have the command line of one of {@code ids}, if its port is open.
   */
  static List<ProcessHandle> findProcesses(ClusterConfig config, Collection<String> ids) {
    return ProcessHandle.allProcesses().filter(handle -> isProcessOf(handle, config, ids)).toList();
  }

  private static boolean isProcessOf(
      ProcessHandle handle, ClusterConfig config, Collection<String> ids) {
    List<String> arguments = handle.info().arguments().map(List::of).orElse(List.of());
    String id = getOptionValue(arguments, "--id");
    if (!ids.contains(id) || !getOptionValue(arguments, "-jar").endsWith("/cellgate.jar")) {
      return false;
    }
    ProcessConfig process = config.getProcess(id);
    Path file = Path.of(getOptionValue(arguments, "--config"));
    try (Socket socket = new Socket()) {
      if (!arguments.contains(process.getKind())
          || !file.isAbsolute()
          || !Files.isSameFile(file, config.getFile())) {
        return false;
      }
      // An earlier cluster at the same path has the same command line, but other ports.
      socket.connect(config.getListenAddress(process, process.port()), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      // The backlog of a paused process can be full.
      return e instanceof SocketTimeoutException;
    }
  }

  private static String getOptionValue(List<String> arguments, String option) {
    int index = arguments.indexOf(option) + 1;
    return index > 0 && index < arguments.size() ? arguments.get(index) : "";
  }
}
