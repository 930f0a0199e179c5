package io.cellgate.cli.command;

import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.Polling;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Durations;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands that inject and remove faults. */
@Command(
    name = "fault",
    description = "Injects faults into a cluster that allows them, as local ones do.",
    subcommands = {
      FaultCommand.Partition.class,
      FaultCommand.Lag.class,
      FaultCommand.SlowDisk.class,
      FaultCommand.Heal.class
    })
final class FaultCommand {
  @Command(
      name = "partition",
      description =
          "Silently stalls all traffic between a site and the others, or between two sites. Clients still reach all routers.")
  static final class Partition extends ClusterSubcommand {
    @Option(names = "--site", paramLabel = "SITE", description = "The site to cut off.")
    private @Nullable String site;

    @Option(
        names = "--between",
        split = ",",
        paramLabel = "SITE",
        description = "Two sites to cut from each other, such as a,b.")
    private @Nullable List<String> sites;

    @Option(
        names = "--one-way",
        description = "With --between, stall only what the first site sends to the second.")
    private boolean oneWay;

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        if (site != null && sites == null && !oneWay) {
          requireDelivery(admin.partitionSite(site));
          output.println("Site " + site + " is partitioned.");
        } else if (site == null && sites != null) {
          partitionBetween(admin, sites, output);
        } else {
          throw new CommandException("give either --site SITE, or --between SITE,SITE [--one-way]");
        }
      }
    }

    private void partitionBetween(ClusterAdmin admin, List<String> pair, PrintWriter output) {
      if (pair.size() != 2 || pair.get(0).equals(pair.get(1))) {
        throw new CommandException(
            "--between takes two different sites, such as a,b, not " + String.join(",", pair));
      }
      requireDelivery(admin.partitionBetween(pair.get(0), pair.get(1), oneWay));
      output.printf(
          "Site %s cannot %s site %s.%n", pair.get(0), oneWay ? "send to" : "reach", pair.get(1));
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

  @Command(
      name = "slow-disk",
      description = "Makes each disk read and sync of a node take longer, one at a time.")
  static final class SlowDisk extends ClusterSubcommand {
    @Option(names = "--id", required = true, paramLabel = "NODE", description = "The node.")
    private String id;

    @Option(
        names = "--delay",
        required = true,
        paramLabel = "DURATION",
        description = "The delay, such as 50ms; 0 removes it.")
    private Duration delay;

    @Override
    void execute(ClusterConfig config, PrintWriter output) {
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        requireDelivery(admin.setDiskDelay(id, delay));
      }
      output.println("The disk of " + id + " takes " + Durations.format(delay) + " longer.");
    }
  }

  @Command(name = "heal", description = "Removes all injected faults.")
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
