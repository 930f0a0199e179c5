package io.cellgate.server.admin;

import static java.util.Objects.requireNonNull;

import io.cellgate.node.NodeStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.ProcessConfig;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Combines the processes' replies into a {@link ClusterStatus}. */
final class StatusAssembler {
  private static final String READS_SERVED_COUNTER = "node_reads_served_total";

  private final ClusterConfig config;
  private final Map<String, AdminReply> replies;
  private final boolean readsLockFiles;

  /**
   * @param readsLockFiles whether to find the pid of a silent process from its data directory
   */
  StatusAssembler(ClusterConfig config, Map<String, AdminReply> replies, boolean readsLockFiles) {
    this.config = config;
    this.replies = replies;
    this.readsLockFiles = readsLockFiles;
  }

  ClusterStatus assembleStatus() {
    long[] highestPositions = new long[config.getTopology().getShardCount()];
    for (ProcessConfig node : config.getNodes()) {
      NodeStatus state = findState(node);
      if (state != null) {
        highestPositions[node.shard()] =
            Math.max(highestPositions[node.shard()], state.closedPosition());
      }
    }
    return new ClusterStatus(
        config.getSettings().formatClusterId(),
        config.getRouters().stream().map(this::assembleRouter).toList(),
        config.getNodes().stream()
            .map(node -> assembleNode(node, highestPositions[node.shard()]))
            .toList());
  }

  private ClusterStatus.Router assembleRouter(ProcessConfig router) {
    ProcessStatus process = getReply(router).status();
    ServerStatus.Router state = process == null ? null : process.server().router();
    return new ClusterStatus.Router(
        router.id(),
        router.site(),
        router.host(),
        router.mysqlPort(),
        router.httpPort(),
        findPid(router),
        state == null || state.cutAgeNanos() < 0
            ? null
            : TimeUnit.NANOSECONDS.toMillis(state.cutAgeNanos()),
        state == null || state.unavailableShardCount() == 0
            ? getProblem(router)
            : "it knows no primary or no readable replica of "
                + state.unavailableShardCount()
                + " shards",
        process);
  }

  private ClusterStatus.Node assembleNode(ProcessConfig node, long highestPosition) {
    ProcessStatus process = getReply(node).status();
    NodeStatus state = findState(node);
    return new ClusterStatus.Node(
        node.id(),
        node.site(),
        node.shard(),
        state == null ? ClusterStatus.Role.DOWN : ClusterStatus.Role.valueOf(state.role().name()),
        node.host(),
        node.httpPort(),
        findPid(node),
        new DataDirectory(config, node.id()).getPath().toString(),
        process == null ? 0 : process.counters().getOrDefault(READS_SERVED_COUNTER, 0L),
        state == null || state.appliedIndex() == 0
            ? null
            : TimeUnit.NANOSECONDS.toMillis(highestPosition - state.closedPosition()),
        state == null ? 0 : state.inDoubt().size(),
        getProblem(node),
        process);
  }

  private AdminReply getReply(ProcessConfig process) {
    return requireNonNull(replies.get(process.id()));
  }

  private @Nullable NodeStatus findState(ProcessConfig node) {
    ProcessStatus process = getReply(node).status();
    return process == null ? null : process.server().node();
  }

  private String getProblem(ProcessConfig process) {
    AdminReply reply = getReply(process);
    ProcessStatus status = reply.status();
    return status == null ? reply.error() : status.server().problem();
  }

  private @Nullable Long findPid(ProcessConfig process) {
    ProcessStatus status = getReply(process).status();
    if (status != null) {
      return status.pid();
    }
    return readsLockFiles ? new DataDirectory(config, process.id()).findPid() : null;
  }
}
