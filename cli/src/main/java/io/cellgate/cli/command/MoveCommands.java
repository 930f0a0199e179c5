package io.cellgate.cli.command;

import io.cellgate.cli.local.ClusterResizer;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.config.ClusterConfig;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that follow and hasten the moves of replicas. */
final class MoveCommands {
  private MoveCommands() {}

  @Command(
      name = "moves",
      description = "Shows the progress of the replicas that are moving, until none is left.")
  static final class Moves extends ClusterSubcommand {
    @Option(names = "--no-wait", description = "Print the progress once.")
    private boolean noWait;

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        ClusterResizer resizer = new ClusterResizer(admin);
        if (noWait) {
          output.println("Replicas: " + ClusterResizer.formatProgress(resizer.getProgress()));
        } else {
          resizer.waitForMoves(ClusterResizer.Progress::isSettled, output);
        }
      }
    }
  }

  @Command(
      name = "repair",
      description =
          "Rebuilds the replicas of the nodes that are down on other nodes now, without waiting for replace_after.")
  static final class Repair extends ClusterSubcommand {
    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        ClusterResizer resizer = new ClusterResizer(admin);
        resizer.waitForMoves(_ -> resizer.requestRepair(), output);
      }
    }
  }
}
