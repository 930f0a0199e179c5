package io.cellgate.cli.command;

import io.cellgate.binlog.BinlogService;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.PlacementFile;
import io.cellgate.server.process.NodeProcess;
import io.cellgate.server.process.RouterProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The commands that run one process in the foreground. */
abstract class ServerCommands implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The topology file.")
  Path configFile;

  @Option(
      names = "--id",
      required = true,
      paramLabel = "ID",
      description = "The process's id in that file.")
  String id;

  @Command(name = "node", description = "Runs one node and its replicas in the foreground.")
  static final class Node extends ServerCommands {
    @Spec private CommandSpec spec;

    /** For bin/cellgate, which sizes the JVM by the count. */
    @Option(names = "--print-replica-count", hidden = true)
    private boolean printReplicaCount;

    @Override
    public Integer call() throws IOException, InterruptedException {
      ClusterConfig config = PlacementFile.readWithTopology(configFile);
      if (printReplicaCount) {
        spec.commandLine().getOut().println(config.estimateReplicaCount(config.getNode(id).id()));
      } else {
        NodeProcess.run(config, id);
      }
      return 0;
    }
  }

  @Command(name = "router", description = "Runs one router in the foreground.")
  static final class Router extends ServerCommands {
    @Override
    public Integer call() throws IOException, InterruptedException {
      RouterProcess.run(PlacementFile.readWithTopology(configFile), id, BinlogService::start);
      return 0;
    }
  }
}
