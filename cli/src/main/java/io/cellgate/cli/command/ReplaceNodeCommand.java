package io.cellgate.cli.command;

import io.cellgate.cli.CommandException;
import io.cellgate.cli.admin.AdminRequest;
import io.cellgate.cli.admin.ClusterAdmin;
import io.cellgate.cli.admin.ClusterStatus;
import io.cellgate.cli.admin.Polling;
import io.cellgate.cli.config.ClusterConfig;
import io.cellgate.cli.config.Hosts;
import io.cellgate.cli.config.ProcessConfig;
import io.cellgate.cli.config.TopologyFile;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "replace-node",
    description =
        "Gives a dead node a new address, in the topology file and in every running process. It then starts empty and copies its shard from its peers.")
final class ReplaceNodeCommand extends ClusterSubcommand {
  @Option(names = "--id", required = true, paramLabel = "ID", description = "The dead node.")
  private String id;

  @Option(
      names = "--host",
      required = true,
      paramLabel = "HOST",
      description = "Its new host, in the same site.")
  private String host;

  @Option(names = "--port", paramLabel = "PORT", description = "Its new port (default: unchanged).")
  private @Nullable Integer port;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "Its new HTTP port (default: unchanged).")
  private @Nullable Integer httpPort;

  @Override
  void execute(ClusterConfig config, PrintWriter output) {
    ProcessConfig node = config.getNode(id);
    ProcessConfig replacement = createReplacement(node);
    // Repeating the command only repeats the announcement.
    boolean isRepeated = replacement.withGeneration(node.generation()).equals(node);
    if (isRepeated && node.generation() == 0) {
      throw new CommandException(
          id
              + " already has this address; to rebuild it in place, empty its data directory and start it");
    }
    ClusterConfig newConfig = isRepeated ? config : config.withProcess(replacement);
    requireTlsBeyondLoopback(config, replacement);
    List<String> otherIds =
        config.getProcessIds().stream().filter(otherId -> !otherId.equals(id)).toList();
    try (ClusterAdmin admin = new ClusterAdmin(config)) {
      if (!isRepeated) {
        requireReplaceable(admin.getStatus(), node);
        TopologyFile.write(newConfig);
      }
      Map<String, String> errors =
          admin.sendRequest(otherIds, new AdminRequest.SetAddress(newConfig.getNode(id).toPeer()));
      output.printf(
          "%s is now at %s. Processes informed: %d.%n",
          id,
          Hosts.formatAddress(replacement.host(), replacement.port()),
          otherIds.size() - errors.size());
      if (!errors.isEmpty()) {
        output.println(
            "These must be restarted with the new file, or informed by repeating this command:"
                + Polling.formatProblems(ClusterAdmin.formatErrors(errors)));
      }
    }
    output.println("Next:");
    if (config.getSettings().tls()) {
      output.println(
          "  - run 'cellgate certificates' if the host is new, and copy its secrets to it");
    }
    output.println("  - copy " + config.getFile() + " to every host");
    output.println(
        "  - on "
            + replacement.host()
            + ", with no data directory for "
            + id
            + ", run 'cluster start --id "
            + id
            + "'");
  }

  private ProcessConfig createReplacement(ProcessConfig node) {
    int newPort = Objects.requireNonNullElse(port, node.port());
    TopologyCommand.requireRange("--port", newPort, TopologyFile.MAX_PORT);
    if (httpPort != null) {
      TopologyCommand.requireRange("--http-port", httpPort, TopologyFile.MAX_PORT);
    }
    try {
      return node.createReplacement(
          Hosts.parse(host), newPort, Objects.requireNonNullElse(httpPort, node.httpPort()));
    } catch (IllegalArgumentException e) {
      throw new CommandException("--host is invalid: " + e.getMessage(), e);
    }
  }

  private static void requireTlsBeyondLoopback(ClusterConfig config, ProcessConfig replacement) {
    boolean wasLoopback =
        config.getProcesses().stream().allMatch(process -> Hosts.isLoopback(process.host()));
    if (wasLoopback && !config.getSettings().tls() && !Hosts.isLoopback(replacement.host())) {
      throw new CommandException(
          "this cluster is on loopback without TLS, so --host must be a loopback address");
    }
  }

  private static void requireReplaceable(ClusterStatus status, ProcessConfig node) {
    for (ClusterStatus.Node copy : status.getCopies(node.shard())) {
      if (copy.id().equals(node.id()) && copy.pid() != null) {
        throw new CommandException(
            node.id() + " is still running with pid " + copy.pid() + "; stop it first");
      }
    }
    long informedCount =
        status.getCopies(node.shard()).stream().filter(copy -> copy.process() != null).count();
    if (informedCount == 0) {
      throw new CommandException(
          "no copy of shard " + node.shard() + " answered, so none could be informed");
    }
  }
}
