package io.cellgate.cli.command;

import io.cellgate.server.CommandException;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Hosts;
import io.cellgate.server.config.ProcessConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that choose some of a cluster's processes. */
final class ProcessSelector {
  @Option(names = "--id", paramLabel = "ID", split = ",", description = "Only these processes.")
  private List<String> ids = new ArrayList<>();

  @Option(names = "--site", paramLabel = "SITE", description = "Only this site's processes.")
  private @Nullable String site;

  @Option(names = "--host", paramLabel = "HOST", description = "Only this host's processes.")
  private @Nullable String host;

  boolean isEmpty() {
    return ids.isEmpty() && site == null && host == null;
  }

  /** Returns the processes that match every given option. */
  List<String> selectIds(ClusterConfig config) {
    List<String> selected =
        new ArrayList<>(site == null ? config.getProcessIds() : config.getProcessIds(site));
    if (!ids.isEmpty()) {
      selected.retainAll(ids.stream().map(id -> config.getProcess(id.strip()).id()).toList());
    }
    if (host != null) {
      selected.removeIf(id -> !config.getProcess(id).host().equalsIgnoreCase(host));
    }
    if (selected.isEmpty()) {
      throw new CommandException(
          "no process in " + config.getFile() + " matches the given --id, --site and --host");
    }
    return selected;
  }

  /** Returns those of {@link #selectIds} whose host is this machine. */
  List<String> selectLocalIds(ClusterConfig config) {
    return selectLocalIds(config, _ -> false);
  }

  /** Like the other overload, and also returns those that {@code runsHere}, whatever their host. */
  List<String> selectLocalIds(ClusterConfig config, Predicate<String> runsHere) {
    List<String> selected = selectIds(config);
    Map<String, Boolean> localHosts = new TreeMap<>();
    List<String> localIds =
        selected.stream()
            .filter(id ->
                localHosts.computeIfAbsent(config.getProcess(id).host(), Hosts::isLocal)
                    || runsHere.test(id))
            .toList();
    if (!localIds.isEmpty()) {
      return localIds;
    }
    boolean mayBeBehindNat = mayBeBehindNat(config);
    if (mayBeBehindNat && host != null) {
      return selected;
    }
    throw new CommandException(
        "no selected process is on this machine; run the command on "
            + String.join(", ", localHosts.keySet())
            + (mayBeBehindNat ? ". Behind NAT, name this machine with --host" : ""));
  }

  /** A machine that has the address of one host is certainly no other host. */
  private static boolean mayBeBehindNat(ClusterConfig config) {
    return !config.getSettings().listenAddress().isEmpty()
        && config.getProcesses().stream()
            .map(ProcessConfig::host)
            .distinct()
            .noneMatch(Hosts::isLocal);
  }
}
