package io.cellgate.cli.command;

import io.cellgate.cli.bench.Demo;
import io.cellgate.cli.local.LocalCluster;
import io.cellgate.cli.local.ProcessLauncher;
import io.cellgate.cli.local.ShutdownGuard;
import io.cellgate.server.CommandException;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DurableFiles;
import io.cellgate.server.config.TopologyFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the {@link Demo} on a temporary cluster. */
@Command(
    name = "demo",
    description =
        "Starts a temporary cluster, runs checked marketplace traffic while a site is cut off, exports, and cleans up.")
final class DemoCommand implements Callable<Integer> {
  /** The fewest that have cross-shard transactions, so that the demo also runs on 2 cores. */
  private static final int SHARD_COUNT = 2;

  @Spec private CommandSpec spec;

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "Site a's MySQL port; b and c use the next two (default: free ports).")
  private @Nullable Integer port;

  @Override
  public Integer call() throws IOException {
    LocalCluster.Options options =
        LocalCluster.Options.DEFAULT.withShardCount(SHARD_COUNT).withFreePort();
    if (port != null) {
      TopologyCommand.requireRange("--port", port, TopologyFile.MAX_PORT - 2);
      options = options.withPort(port);
    }
    PrintWriter output = spec.commandLine().getOut();
    Path directory = Files.createTempDirectory("cellgate-demo-");
    ShutdownGuard guard = new ShutdownGuard();
    AtomicReference<@Nullable ClusterConfig> startedCluster = new AtomicReference<>();
    try {
      output.println(
          "Starting "
              + SHARD_COUNT
              + " shards of 5 replicas in sites a, b and c, 40 ms apart, in "
              + directory);
      ClusterConfig config = LocalCluster.up(directory, options);
      startedCluster.set(config);
      try (ClusterAdmin admin = new ClusterAdmin(config)) {
        new Demo(config, admin, output).run();
      }
      return 0;
    } catch (SQLException e) {
      throw new CommandException("the demo failed: " + e.getMessage(), e);
    } catch (InterruptedException e) {
      throw new CommandException("interrupted", e);
    } finally {
      guard.closeAfter(() -> removeCluster(startedCluster.get(), directory, output));
    }
  }

  private static void removeCluster(
      @Nullable ClusterConfig config, Path directory, PrintWriter output) {
    if (config != null) {
      ProcessLauncher launcher = new ProcessLauncher(config);
      launcher.killProcesses(config.getProcessIds());
      launcher.releaseResources(config.getProcessIds());
    }
    DurableFiles.deleteTree(directory);
    output.println("Stopped the cluster and deleted its data.");
  }
}
