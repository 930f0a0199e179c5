package io.cellgate.cli.command;

import io.cellgate.server.CommandException;
import io.cellgate.server.admin.AdminRequest;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.ClusterStatus;
import io.cellgate.server.admin.Polling;
import io.cellgate.server.admin.ProcessAddress;
import io.cellgate.server.admin.ProcessStatus;
import io.cellgate.server.admin.ResizeLock;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.Hosts;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.server.config.TopologyFile;
import io.cellgate.transport.netty.Peer;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "replace-node",
    description =
        "Gives dead nodes or routers a new address, in the topology file and in every running process. A node then starts empty and copies its shards from its peers.")
final class ReplaceNodeCommand extends ClusterSubcommand {
  @ArgGroup(multiplicity = "1")
  private Selection selection;

  private static final class Selection {
    @Option(names = "--id", split = ",", paramLabel = "ID", description = "The dead processes.")
    private @Nullable List<String> ids;

    @Option(
        names = "--old-host",
        paramLabel = "HOST",
        description = "A dead host, to replace all its processes.")
    private @Nullable String oldHost;
  }

  @Option(
      names = "--host",
      required = true,
      paramLabel = "HOST",
      description = "The new host, in the same site.")
  private String host;

  @Option(names = "--port", paramLabel = "PORT", description = "The new port (default: unchanged).")
  private @Nullable Integer port;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "The new HTTP port (default: unchanged).")
  private @Nullable Integer httpPort;

  @Override
  void execute(ClusterConfig config, PrintWriter output) {
    DataDirectory.requireConfigUser(config);
    List<String> ids = selectIds(config);
    List<String> otherIds =
        config.getProcessIds().stream().filter(otherId -> !ids.contains(otherId)).toList();
    try (ClusterAdmin admin = new ClusterAdmin(config);
        ResizeLock lock = new ResizeLock(admin)) {
      ClusterStatus status = admin.getStatus();
      // All at once, because the hosts of a partly replaced placement can be invalid.
      ClusterConfig newConfig =
          config.withProcesses(
              ids.stream()
                  .map(id -> replaceProcess(config, config.getProcess(id), status))
                  .toList());
      List<String> runningIds =
          otherIds.stream().filter(status.collectProcessStatuses()::containsKey).toList();
      lock.lockProcesses(runningIds);
      Map<String, ProcessStatus> statuses = admin.getProcessStatuses(runningIds);
      ProcessAddress.requireCurrentFile(newConfig, statuses);
      Map<String, String> errors = announceAddresses(admin, lock, newConfig, ids, otherIds);
      Map<String, String> refusals = new TreeMap<>(errors);
      refusals.keySet().retainAll(statuses.keySet());
      int informedCount = otherIds.size() - errors.size();
      // An address that some process has stored is irrevocable.
      boolean writesFile = refusals.isEmpty() || informedCount > 0;
      if (writesFile) {
        TopologyFile.updateFile(
            config,
            stored -> stored.withProcesses(ids.stream().map(newConfig::getProcess).toList()));
      }
      if (!refusals.isEmpty()) {
        throw new CommandException(
            "%d processes stored the new address, and %s %s, but these running processes did not store it; correct the cause and repeat the command with --id:%s"
                .formatted(
                    informedCount,
                    config.getFile(),
                    writesFile ? "has it" : "is unchanged",
                    Polling.formatProblems(ClusterAdmin.formatErrors(refusals))));
      }
      for (String id : ids) {
        ProcessConfig replacement = newConfig.getProcess(id);
        output.printf(
            "%s is now at %s.%n", id, Hosts.formatAddress(replacement.host(), replacement.port()));
      }
      output.printf("Processes informed: %d.%n", informedCount);
      warnOfSpares(status, ids, output);
      if (!errors.isEmpty()) {
        output.println(
            "These must be restarted with the new file, or informed by repeating this command with --id:"
                + Polling.formatProblems(ClusterAdmin.formatErrors(errors)));
      }
    }
    output.println("Next:");
    if (config.getSettings().tls()) {
      output.println(
          "  - run 'cellgate certificates' if the host is new, and copy its secrets to it");
    }
    output.println("  - copy " + config.getFile() + " to every host");
    output.printf(
        "  - on %s, with no data directories for them, run 'cluster start --id %s'%n",
        host, String.join(",", ids));
  }

  /** Returns the error of each of {@code recipientIds} that did not store all addresses. */
  private static Map<String, String> announceAddresses(
      ClusterAdmin admin,
      ResizeLock lock,
      ClusterConfig newConfig,
      List<String> ids,
      List<String> recipientIds) {
    Map<String, Peer> peers = newConfig.getPeers();
    Map<String, String> errors = new TreeMap<>();
    for (String id : ids) {
      errors.putAll(
          admin.sendRequest(
              recipientIds.stream()
                  .filter(recipientId -> !errors.containsKey(recipientId))
                  .toList(),
              new AdminRequest.SetAddress(
                  ProcessAddress.fromPeer(Objects.requireNonNull(peers.get(id))),
                  lock.getOwnerId())));
    }
    return errors;
  }

  private List<String> selectIds(ClusterConfig config) {
    if (selection.ids != null) {
      return selection.ids.stream().map(String::strip).distinct().toList();
    }
    List<String> ids =
        config.getProcesses().stream()
            .filter(process -> process.host().equalsIgnoreCase(selection.oldHost))
            .map(ProcessConfig::id)
            .toList();
    if (ids.isEmpty()) {
      throw new CommandException("no process has the host '" + selection.oldHost + "'");
    }
    return ids;
  }

  private ProcessConfig replaceProcess(
      ClusterConfig config, ProcessConfig process, ClusterStatus status) {
    ProcessConfig replacement = createReplacement(process);
    if (replacement.withGeneration(process.generation()).equals(process)) {
      if (process.generation() == 0) {
        throw new CommandException(
            process.id()
                + " already has this address; to rebuild it there, on the same machine or a new one, start it with an empty data directory");
      }
      // Repeating the command only repeats the announcement.
      return process;
    }
    requireTlsBeyondLoopback(config, replacement);
    requireReplaceable(status, process);
    return replacement;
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

  static void requireTlsBeyondLoopback(ClusterConfig config, ProcessConfig replacement) {
    boolean wasLoopback =
        config.getProcesses().stream().allMatch(process -> Hosts.isLoopback(process.host()));
    if (wasLoopback && !config.getSettings().tls() && !Hosts.isLoopback(replacement.host())) {
      throw new CommandException(
          "this cluster is on loopback without TLS, so --host must be a loopback address");
    }
  }

  /**
   * A commit needs the whole history in two sites, and the emptied replica stops being a holder.
   */
  private static void warnOfSpares(ClusterStatus status, List<String> ids, PrintWriter output) {
    long shardCount =
        status.replicas().stream()
            .filter(spare ->
                spare.role() == ClusterStatus.Role.SPARE
                    && spare.state() != null
                    && spare.state().replication().gap() != null
                    && status.getVoters(spare.shard()).stream()
                        .anyMatch(voter ->
                            ids.contains(voter.node()) && voter.site().equals(spare.site())))
            .count();
    if (shardCount > 0) {
      output.printf(
          "Warning: in %d shards, a spare without rows relies on a replaced replica. If a site is down, they take no writes from that replica's start until one copy has ended. To avoid that, start it once 'cluster status' shows a lag for each spare.%n",
          shardCount);
    }
  }

  private static void requireReplaceable(ClusterStatus status, ProcessConfig process) {
    Stream<String> runningIds =
        Stream.concat(
            status.nodes().stream().filter(node -> node.pid() != null).map(ClusterStatus.Node::id),
            status.routers().stream()
                .filter(router -> router.pid() != null)
                .map(ClusterStatus.Router::id));
    if (runningIds.anyMatch(process.id()::equals)) {
      throw new CommandException(process.id() + " is still running; stop it first");
    }
    for (ClusterStatus.Replica hosted : status.replicas()) {
      if (hosted.node().equals(process.id())
          && status.getReplicas(hosted.shard()).stream()
              .allMatch(replica -> replica.role() == ClusterStatus.Role.DOWN)) {
        throw new CommandException(
            "no replica of shard " + hosted.shard() + " answered, so none could be informed");
      }
    }
  }
}
