package io.cellgate.cli.command;

import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.Polling;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Durations;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that inject and remove faults. */
@Command(
    name = "fault",
    description = "Injects faults into a cluster that allows them, as local ones do.",
    subcommands = {FaultCommand.Partition.class, FaultCommand.Lag.class, FaultCommand.Heal.class})
final class FaultCommand {
  @Command(
      name = "partition",
      description =
          "Silently stalls all traffic between a site and the others. Clients still reach its routers.")
  static final class Partition extends ClusterSubcommand {
    @Option(
        names = "--site",
        required = true,
        paramLabel = "SITE",
        description = "The site to cut off.")
    private String site;

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        requireDelivery(admin.partitionSite(site));
      }
      output.println("Site " + site + " is partitioned.");
    }
  }

  @Command(
      name = "lag",
      description =
          "Delays the apply of committed entries on a replica or a whole node, or a router's RESOLVE after PREPARE.")
  static final class Lag extends ClusterSubcommand {
    @Option(
        names = "--id",
        required = true,
        paramLabel = "ID",
        description = "The replica, node or router.")
    private String id;

    @Option(
        names = "--delay",
        required = true,
        paramLabel = "DURATION",
        description = "The delay, such as 20s; 0 removes it.")
    private Duration delay;

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        requireDelivery(admin.setLag(id, delay));
      }
      output.println(id + " lags by " + Durations.format(delay) + ".");
    }
  }

  @Command(name = "heal", description = "Removes all partitions and lag.")
  static final class Heal extends ClusterSubcommand {
    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        requireDelivery(admin.healFaults());
      }
      output.println("All injected faults are removed.");
    }
  }

  private static void requireDelivery(Map<String, String> errors) {
    if (!errors.isEmpty()) {
      throw new CommandException(
          "these processes keep their previous faults; repeat the command when they answer:"
              + Polling.formatProblems(ClusterAdmin.formatErrors(errors)));
    }
  }
}
