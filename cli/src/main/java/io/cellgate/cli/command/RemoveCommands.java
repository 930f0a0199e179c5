package io.cellgate.cli.command;

import static java.util.Objects.requireNonNull;

import io.cellgate.cli.local.ClusterResizer;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TopologyFile;
import io.cellgate.server.process.NodeProcess;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that remove processes from a running cluster. */
abstract class RemoveCommands extends ClusterSubcommand {
  @Option(
      names = "--id",
      split = ",",
      paramLabel = "ID",
      description = "The processes, running or not.")
  List<String> ids = new ArrayList<>();

  @Option(names = "--no-wait", description = "Return at once. The removal continues by itself.")
  private boolean noWait;

  @Command(
      name = "remove-node",
      description = "Moves all replicas off nodes, which then delete their data and stop.")
  static final class RemoveNode extends RemoveCommands {
    @Option(
        names = "--single-replica-nodes",
        description = "All nodes that were created for one replica each.")
    private boolean singleReplicaNodes;

    @Override
    List<ProcessConfig> selectProcesses(ClusterConfig config) {
      return Stream.concat(
              ids.stream().map(id -> config.getNode(id.strip())),
              config.getNodes().stream()
                  .filter(node -> singleReplicaNodes && config.isSingleReplicaNode(node.id())))
          .distinct()
          .toList();
    }
  }

  @Command(
      name = "remove-router",
      description = "Stops routers once their clients have left, and removes them.")
  static final class RemoveRouter extends RemoveCommands {
    @Override
    List<ProcessConfig> selectProcesses(ClusterConfig config) {
      List<ProcessConfig> routers =
          ids.stream().map(id -> config.getProcess(id.strip())).distinct().toList();
      for (ProcessConfig router : routers) {
        if (!router.isRouter()) {
          throw new CommandException("'" + router.id() + "' is a node, expected a router");
        }
      }
      return routers;
    }
  }

  abstract List<ProcessConfig> selectProcesses(ClusterConfig config);

  @Override
  boolean needsPresentPlacement() {
    return false;
  }

  @Override
  void execute(ClusterConfig storedConfig, PrintWriter output) {
    try (ClusterAdmin admin = new ClusterAdmin(storedConfig)) {
      ClusterResizer resizer = new ClusterResizer(admin);
      AtomicReference<ClusterConfig> previousConfig = new AtomicReference<>(storedConfig);
      List<ProcessConfig> processes =
          resizer.removeProcesses(config -> {
            previousConfig.set(config);
            List<ProcessConfig> selected = selectProcesses(config);
            if (selected.isEmpty()) {
              throw new CommandException("no process is selected; name some with --id");
            }
            return selected;
          });
      List<String> removedIds = processes.stream().map(ProcessConfig::id).toList();
      output.printf("Processes that are leaving: %d.%n", removedIds.size());
      if (noWait) {
        return;
      }
      resizer.waitForMoves(
          progress -> Collections.disjoint(progress.leavingIds(), removedIds), output);
      TopologyFile.updateFile(admin.getConfig(), UnaryOperator.identity());
      if (isLocalCluster()) {
        deleteDirectories(requireNonNull(previousConfig.get()), removedIds, output);
      } else {
        output.println(
            "They stop by themselves. Disable their services, and delete their data directories.");
      }
    }
  }

  private static void deleteDirectories(
      ClusterConfig config, List<String> ids, PrintWriter output) {
    ProcessLauncher launcher = new ProcessLauncher(config);
    launcher.stopProcesses(ids);
    launcher.releaseResources(ids);
    for (String id : ids) {
      DataDirectory directory = new DataDirectory(config, id);
      if (NodeProcess.hasConflictingReplica(directory)) {
        output.println(
            directory.getPath()
                + " is kept, because it has committed writes that their shard lacks.");
      } else {
        DurableFiles.deleteTree(directory.getPath());
        DurableFiles.deleteTree(directory.getInstanceMarker());
      }
    }
  }
}
