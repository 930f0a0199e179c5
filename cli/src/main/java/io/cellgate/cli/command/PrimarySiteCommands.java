package io.cellgate.cli.command;

import io.cellgate.cli.local.ClusterResizer;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.config.ClusterConfig;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that choose where the primaries are. */
final class PrimarySiteCommands {
  private PrimarySiteCommands() {}

  @Command(
      name = "set-primary-site",
      description =
          "Keeps every primary in one site while it is healthy, and gives it two replicas of each shard.")
  static final class SetPrimarySite extends ClusterSubcommand {
    @Option(names = "--site", required = true, paramLabel = "SITE", description = "The site.")
    private String site;

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      // An empty name would clear the primary site.
      config.getProcessIds(site);
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        ClusterResizer resizer = new ClusterResizer(admin);
        resizer.setPrimarySite(site);
        List<Integer> shards = resizer.waitForPrimaries(ClusterResizer.PRIMARY_SITE_TIMEOUT);
        if (!shards.isEmpty()) {
          throw new CommandException(
              "site %s is now the primary site, but lacks the primaries of %d shards, such as shard %d; they move once its replicas are healthy and undrained, and their shards' moves have ended"
                  .formatted(site, shards.size(), shards.getFirst()));
        }
        output.println("Site " + site + " is the primary site, and has every primary.");
        printMoves(resizer, output);
      }
    }
  }

  @Command(name = "clear-primary-site", description = "Spreads the primaries over the sites again.")
  static final class ClearPrimarySite extends ClusterSubcommand {
    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        ClusterResizer resizer = new ClusterResizer(admin);
        resizer.setPrimarySite("");
        output.println("The cluster has no primary site. Its primaries move within seconds.");
        printMoves(resizer, output);
      }
    }
  }

  private static void printMoves(ClusterResizer resizer, PrintWriter output) {
    ClusterResizer.Progress progress = resizer.getProgress();
    int moveCount = progress.runningCount() + progress.waitingCount();
    if (moveCount > 0) {
      output.println(moveCount + " replicas have yet to move; 'cluster moves' shows the progress.");
    }
  }
}
