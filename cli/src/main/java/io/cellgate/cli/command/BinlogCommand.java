package io.cellgate.cli.command;

import io.cellgate.backup.load.TargetCluster;
import io.cellgate.binlog.BinlogHead;
import io.cellgate.binlog.CheckpointStore;
import io.cellgate.binlog.event.BinlogFile;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.router.binlog.ConsumerStatus;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.admin.ServerStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.Durations;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.catalog.BinlogSetting;
import io.cellgate.sql.catalog.Catalog;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands for the binlog, which routers serve to MySQL replicas and Debezium. */
@Command(
    name = "binlog",
    description = "Enables, disables and shows the binlog.",
    subcommands = {
      BinlogCommand.Enable.class,
      BinlogCommand.Disable.class,
      BinlogCommand.Status.class
    })
final class BinlogCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Works on the cluster as the operator, so it needs no router and no SQL password. */
  abstract static class Subcommand extends ClusterSubcommand {
    abstract void execute(ClusterConfig config, TargetCluster cluster, PrintWriter output)
        throws InterruptedException;

    @Override
    final void execute(ClusterConfig config, PrintWriter output) {
      try (TargetCluster cluster = new TargetCluster(config, TIMEOUT)) {
        execute(config, cluster, output);
      } catch (DatabaseException error) {
        throw new CommandException(error.getMessage(), error);
      } catch (InterruptedException error) {
        Thread.currentThread().interrupt();
        throw new CommandException("interrupted", error);
      }
    }

    static CheckpointStore openStore(TargetCluster cluster) {
      return new CheckpointStore(request -> cluster.commitRequests(List.of(request)).getFirst());
    }

    /** Returns null until a router has started the first file of {@code setting}. */
    static @Nullable BinlogHead findHead(TargetCluster cluster, BinlogSetting setting)
        throws InterruptedException {
      BinlogHead head = openStore(cluster).readHead();
      return head != null && head.epoch() == setting.epoch() ? head : null;
    }
  }

  @Command(
      name = "enable",
      description =
          "Enables the binlog, or changes its retention. Open transactions get error 1213.")
  static final class Enable extends Subcommand {
    private static final Duration DEFAULT_RETENTION = Duration.ofDays(1);
    private static final Duration MIN_RETENTION = Duration.ofSeconds(10);
    private static final Duration MAX_RETENTION = Duration.ofDays(30);

    /** A router that can reach replicas has read the catalog again after this time. */
    private static final Duration ROUTER_TIMEOUT = Duration.ofSeconds(6);

    @Option(
        names = "--retention",
        paramLabel = "DURATION",
        description = "How far a consumer can fall behind (default: 24h, or the present value).")
    private @Nullable Duration retention;

    @Override
    void execute(ClusterConfig config, TargetCluster cluster, PrintWriter output)
        throws InterruptedException {
      if (retention != null
          && (retention.compareTo(MIN_RETENTION) < 0 || retention.compareTo(MAX_RETENTION) > 0)) {
        throw new CommandException(
            "--retention must be from %ds to %dh"
                .formatted(MIN_RETENTION.toSeconds(), MAX_RETENTION.toHours()));
      }
      BinlogSetting previous = cluster.readCatalog().findBinlog();
      Duration chosen =
          retention != null
              ? retention
              : previous != null ? previous.retention() : DEFAULT_RETENTION;
      cluster.executeDdl(new DdlStatement.SetBinlog(chosen));
      waitForRouters(config, cluster.readCatalog());
      long deadlineNanoTime = System.nanoTime() + TIMEOUT.toNanos();
      while (true) {
        BinlogSetting setting = cluster.readCatalog().findBinlog();
        BinlogHead head = setting == null ? null : findHead(cluster, setting);
        if (head != null) {
          output.printf(
              "The binlog is enabled, with the UUID %s and a retention of %s.%n",
              head.getLastFile().source(), Durations.format(chosen));
          return;
        } else if (System.nanoTime() - deadlineNanoTime > 0) {
          throw new CommandException(
              "the binlog is enabled, but no router has started it; see 'cellgate cluster status'");
        }
        Thread.sleep(100);
      }
    }

    /** A router whose cached catalog lacks the setting would report an empty gtid_executed. */
    private static void waitForRouters(ClusterConfig config, Catalog catalog)
        throws InterruptedException {
      List<String> routerIds = config.getRouters().stream().map(ProcessConfig::id).toList();
      var request = new AdminRequest.ConfirmCatalog(catalog.getGeneration(), catalog.getPosition());
      long deadlineNanoTime = System.nanoTime() + ROUTER_TIMEOUT.toNanos();
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        while (!admin.isConfirmedByAll(routerIds, request, config.getPlacementMap().computeDigest())
            && System.nanoTime() - deadlineNanoTime < 0) {
          Thread.sleep(100);
        }
      }
    }
  }

  @Command(
      name = "disable",
      description = "Disables and deletes the binlog. Its consumers get error 1236.")
  static final class Disable extends Subcommand {
    @Override
    void execute(ClusterConfig config, TargetCluster cluster, PrintWriter output)
        throws InterruptedException {
      if (cluster.readCatalog().findBinlog() != null) {
        cluster.executeDdl(new DdlStatement.SetBinlog(null));
      }
      output.println("The binlog is disabled.");
    }
  }

  @Command(name = "status", description = "Shows the retained files and each consumer's lag.")
  static final class Status extends Subcommand {
    @Override
    void execute(ClusterConfig config, TargetCluster cluster, PrintWriter output)
        throws InterruptedException {
      BinlogSetting setting = cluster.readCatalog().findBinlog();
      BinlogHead head = setting == null ? null : findHead(cluster, setting);
      if (setting == null || head == null) {
        output.println(
            setting == null
                ? "The binlog is disabled."
                : "The binlog is enabled, but no router has started it.");
        return;
      }
      BinlogFile first = openStore(cluster).readHeader(head.firstNumber()).file();
      BinlogFile last = head.getLastFile();
      output.println("Retention:        " + Durations.format(setting.retention()));
      output.println("Purged GTIDs:     " + first.formatGtidsBefore(first.firstGtid()));
      output.printf(
          "Oldest file:      %s, from %s%n",
          first.getName(), formatTime(first.startPosition() + first.clockOffsetNanos()));
      output.printf(
          "Last checkpoint:  %s, at %s, by %s%n%n",
          last.getName(),
          formatTime(head.last().position() + last.clockOffsetNanos()),
          head.writerId());
      printConsumers(config, output);
    }

    private static Instant formatTime(long epochNanos) {
      return Instant.EPOCH.plusNanos(epochNanos).truncatedTo(ChronoUnit.SECONDS);
    }

    private static void printConsumers(ClusterConfig config, PrintWriter output) {
      List<String> routerIds = config.getRouters().stream().map(ProcessConfig::id).toList();
      Map<String, ProcessStatus> statuses;
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        statuses = admin.getProcessStatuses(routerIds);
      }
      TextTable table =
          new TextTable(
              "ROUTER", "CONNECTION", "USER", "ADDRESS", "SERVER ID", "SENT THROUGH", "LAG");
      for (String id : routerIds) {
        ProcessStatus status = statuses.get(id);
        ServerStatus.Router router = status == null ? null : status.server().router();
        if (router == null) {
          output.println(id + " does not answer.");
          continue;
        }
        for (ConsumerStatus consumer : router.binlogConsumers()) {
          table.addRow(
              id,
              consumer.connectionId(),
              consumer.user(),
              consumer.address(),
              consumer.serverId(),
              consumer.fileName() + ":" + consumer.offset(),
              String.format(Locale.ROOT, "%.1f s", consumer.lagNanos() / 1e9));
        }
      }
      if (table.isEmpty()) {
        output.println("No consumer is connected.");
      } else {
        table.print(output);
      }
    }
  }
}
