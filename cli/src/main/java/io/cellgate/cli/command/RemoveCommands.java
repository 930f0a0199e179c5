package io.cellgate.cli.command;

import io.cellgate.cli.local.ClusterResizer;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TopologyFile;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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
      ClusterConfig config = resizer.loadPresentConfig();
      List<ProcessConfig> processes = selectProcesses(config);
      if (processes.isEmpty()) {
        throw new CommandException("no process is selected; name some with --id");
      }
      resizer.removeProcesses(processes);
      List<String> removedIds = processes.stream().map(ProcessConfig::id).toList();
      output.printf("Processes that are leaving: %d.%n", removedIds.size());
      if (noWait) {
        return;
      }
      resizer.waitForMoves(
          progress -> Collections.disjoint(progress.leavingIds(), removedIds), output);
      TopologyFile.write(admin.getConfig());
      if (isLocalCluster()) {
        ProcessLauncher launcher = new ProcessLauncher(config);
        launcher.stopProcesses(removedIds);
        launcher.releaseResources(removedIds);
        removedIds.forEach(id -> DurableFiles.deleteTree(new DataDirectory(config, id).getPath()));
      } else {
        output.println(
            "They stop by themselves. Disable their services, and delete their data directories.");
      }
    }
  }
}
