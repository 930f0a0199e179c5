package io.cellgate.cli.command;

import io.cellgate.cli.local.ClusterCreation;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.server.config.ClusterConfig;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The commands that start and stop the processes of this machine. */
final class LifecycleCommands {
  private LifecycleCommands() {}

  abstract static class HostCommand extends ClusterSubcommand {
    @Mixin ProcessSelector selector;

    @Override
    boolean needsPresentPlacement() {
      return false;
    }
  }

  @Command(name = "start", description = "Starts this machine's processes that are not running.")
  static final class Start extends HostCommand {

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      List<String> ids = selector.selectLocalIds(config);
      int startedCount = new ProcessLauncher(config).startProcesses(ids).size();
      output.printf(
          "Processes started: %d. Already running: %d.%n", startedCount, ids.size() - startedCount);
    }
  }

  @Command(name = "down", description = "Stops this machine's processes and keeps their data.")
  static final class Down extends HostCommand {

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      ProcessLauncher launcher = new ProcessLauncher(config);
      // A replaced process still runs here, although the file gives it another host.
      List<String> ids = selector.selectLocalIds(config, launcher::isRunningHere);
      int runningCount = launcher.findPids(ids).size();
      launcher.stopProcesses(ids);
      runningCount += launcher.killUnlockedProcesses(ids);
      // A node's rollback-detection record lets it vote after its next start, even in a site loss.
      boolean isClusterStopped =
          isLocalCluster() && launcher.findPids(config.getProcessIds()).isEmpty();
      launcher.releaseResources(isClusterStopped ? config.getProcessIds() : List.of());
      output.printf(
          "Processes stopped: %d. The data remains in %s.%n", runningCount, config.getDataRoot());
    }
  }

  @Command(
      name = "create",
      description =
          "Prepares this machine's nodes to form a new deployed cluster. Run it once on each host, before the first start.")
  static final class Create extends HostCommand {

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      List<String> ids = selector.selectLocalIds(config);
      ClusterCreation.requireNoOlderCluster(config, ids);
      ClusterCreation.markNodes(config, ids);
      output.println(
          "The nodes are prepared. Each shard forms when all five of its replicas have started.");
    }
  }
}
