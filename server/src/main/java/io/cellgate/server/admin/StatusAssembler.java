package io.cellgate.server.admin;

import io.cellgate.core.shard.Cluster;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.NodeStatus;
import io.cellgate.router.routing.RouterStatus;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.server.config.DataDirectory;
import io.cellgate.server.config.PlacementMap;
import io.cellgate.server.config.ProcessConfig;
import io.cellgate.transport.netty.ClusterGeneration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines the processes' replies into a {@link ClusterStatus}. */
public final class StatusAssembler {
  private final ClusterConfig config;
  private final Map<String, AdminReply> replies;
  private final boolean readsLockFiles;
  private final ClusterGeneration newestGeneration;
  private final Map<String, Long> remainingDowntimeSeconds = new HashMap<>();

  /**
   * @param readsLockFiles whether to find the pid of a silent process from its data directory
   */
  public StatusAssembler(
      ClusterConfig config, Map<String, AdminReply> replies, boolean readsLockFiles) {
    this.config = config;
    this.replies = replies;
    this.readsLockFiles = readsLockFiles;
    this.newestGeneration =
        ProcessStatus.findNewestGeneration(
            config,
            replies.values().stream().flatMap(reply -> Stream.ofNullable(reply.status())).toList());
    replies.values().stream()
        .flatMap(reply -> Stream.ofNullable(reply.status()))
        .flatMap(process -> Stream.ofNullable(process.server().logRetention()))
        .flatMap(retention -> retention.remainingDowntimeSeconds().entrySet().stream())
        .forEach(peer -> remainingDowntimeSeconds.merge(peer.getKey(), peer.getValue(), Math::min));
  }

  public ClusterStatus assembleStatus() {
    List<ReplicaSpec> specs = config.getTopology().getReplicas();
    long[] highestPositions = new long[config.getTopology().getShardCount()];
    for (ReplicaSpec spec : specs) {
      NodeStatus state = findState(spec);
      if (state != null) {
        highestPositions[spec.shard()] =
            Math.max(highestPositions[spec.shard()], state.closedPosition());
      }
    }
    List<ClusterStatus.Replica> replicas =
        specs.stream().map(spec -> assembleReplica(spec, highestPositions[spec.shard()])).toList();
    ClusterStatus replicasOnly = new ClusterStatus("", List.of(), List.of(), replicas, "");
    Map<String, List<ClusterStatus.Replica>> replicasByNode =
        replicas.stream().collect(Collectors.groupingBy(ClusterStatus.Replica::node));
    return new ClusterStatus(
        config.getSettings().formatClusterId(),
        config.getRouters().stream().map(this::assembleRouter).toList(),
        config.getNodes().stream()
            .map(node ->
                assembleNode(
                    node,
                    replicasByNode.getOrDefault(node.id(), List.of()),
                    StopCheck.create(List.of(node.id()), config, replicasOnly)))
            .toList(),
        replicas,
        config.getPrimarySite());
  }

  private ClusterStatus.Router assembleRouter(ProcessConfig router) {
    ProcessStatus process = getReply(router.id()).status();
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
        state == null ? "" : state.lastRefusal(),
        state == null || state.unavailableShardCount() == 0
            ? getProblem(router)
            : "it reaches no primary or no readable replica of "
                + state.unavailableShardCount()
                + " shards",
        process);
  }

  private ClusterStatus.Replica assembleReplica(ReplicaSpec spec, long highestPosition) {
    AdminReply reply = getReply(spec.nodeId());
    ProcessStatus process = reply.status();
    NodeStatus state = findState(spec);
    ClusterStatus.Role absentRole =
        process == null ? ClusterStatus.Role.DOWN : ClusterStatus.Role.RECOVERING;
    ClusterStatus.Role role = state == null ? absentRole : getRole(state, highestPosition);
    return new ClusterStatus.Replica(
        spec.id(),
        spec.nodeId(),
        spec.site(),
        spec.shard(),
        process != null
                && config.getShard(spec.shard()).toConfiguration().isLearner(spec.id())
                && role != ClusterStatus.Role.PRIMARY
            ? ClusterStatus.Role.LEARNER
            : role,
        process != null && process.draining(),
        state == null ? 0 : state.readsServed(),
        state == null
                || state.appliedIndex() == 0
                || (role == ClusterStatus.Role.SPARE && !state.readable())
            ? null
            : TimeUnit.NANOSECONDS.toMillis(getLagNanos(state, highestPosition)),
        state == null ? 0 : state.inDoubt().size(),
        process == null ? reply.error() : process.server().describeReplicaProblem(spec.id()),
        state);
  }

  /** A verified replica votes, but it has not recovered until it has caught up with its shard. */
  private static ClusterStatus.Role getRole(NodeStatus state, long highestPosition) {
    boolean isCatchingUp =
        state.role() == NodeStatus.Role.REPLICA
            && !state.readable()
            && highestPosition - state.closedPosition() > Cluster.MAX_STALENESS_NANOS;
    return isCatchingUp
        ? ClusterStatus.Role.RECOVERING
        : ClusterStatus.Role.valueOf(state.role().name());
  }

  /** Its own clock shows the lag of a whole shard, and its peers that of a clock that is behind. */
  private static long getLagNanos(NodeStatus state, long highestPosition) {
    return Math.max(state.lagNanos(), highestPosition - state.closedPosition());
  }

  private ClusterStatus.Node assembleNode(
      ProcessConfig node, List<ClusterStatus.Replica> replicas, StopCheck stopCheck) {
    List<RouterStatus.Node> measurements = getMeasurements(node);
    List<ClusterStatus.Role> roles = replicas.stream().map(ClusterStatus.Replica::role).toList();
    return new ClusterStatus.Node(
        node.id(),
        node.site(),
        replicas.size() == 1 ? replicas.getFirst().shard() : null,
        Stream.of(ClusterStatus.Role.RECOVERING, ClusterStatus.Role.PRIMARY)
            .filter(roles::contains)
            .findFirst()
            .orElse(
                getReply(node.id()).status() == null
                    ? ClusterStatus.Role.DOWN
                    : ClusterStatus.Role.REPLICA),
        node.host(),
        node.httpPort(),
        findPid(node),
        new DataDirectory(config, node.id()).getPath().toString(),
        replicas.size(),
        Collections.frequency(roles, ClusterStatus.Role.PRIMARY),
        replicas.stream().mapToLong(ClusterStatus.Replica::readsServed).sum(),
        replicas.stream()
            .map(ClusterStatus.Replica::lagMillis)
            .filter(Objects::nonNull)
            .max(Comparator.naturalOrder())
            .orElse(null),
        replicas.stream().mapToInt(ClusterStatus.Replica::inDoubtCount).sum(),
        measurements.stream()
            .map(measured -> TimeUnit.NANOSECONDS.toMicros(measured.readLatencyNanos()))
            .max(Comparator.naturalOrder())
            .orElse(null),
        getNodeProblem(node, replicas),
        describeSlowness(getReply(node.id()).status(), measurements),
        stopCheck.findProblems().stream().findFirst().orElse(""),
        remainingDowntimeSeconds.get(node.id()),
        config.getState(node.id()) == PlacementMap.State.LEAVING,
        getReply(node.id()).status());
  }

  /** A node has not recovered while spares vote for it, although it may serve reads. */
  private String getNodeProblem(ProcessConfig node, List<ClusterStatus.Replica> replicas) {
    String problem = getProblem(node);
    long replacedCount =
        replicas.stream()
            .map(replica -> config.getShard(replica.shard()).toConfiguration().findReplaced())
            .filter(replaced -> replaced != null && replaced.nodeId().equals(node.id()))
            .count();
    return problem.isEmpty() && replacedCount > 0
        ? "catching up: spares still vote for %d of its replicas".formatted(replacedCount)
        : problem;
  }

  /** Returns what the routers in the site of {@code node} measure for it. */
  private List<RouterStatus.Node> getMeasurements(ProcessConfig node) {
    return config.getRouters().stream()
        .filter(router -> router.site().equals(node.site()))
        .flatMap(router -> Stream.ofNullable(getReply(router.id()).status()))
        .flatMap(process -> Stream.ofNullable(process.server().router()))
        .flatMap(router -> Stream.ofNullable(router.nodes().get(node.id())))
        .toList();
  }

  private static String describeSlowness(
      @Nullable ProcessStatus process, List<RouterStatus.Node> measurements) {
    if (process == null) {
      return "";
    }
    Stream<String> readSlowness =
        measurements.stream()
            .filter(measured -> measured.readShare() < 1 || !measured.refusal().isEmpty())
            .min(Comparator.comparingDouble(RouterStatus.Node::readShare))
            .stream()
            .flatMap(measured ->
                Stream.of(
                    "it gets %d%% of its reads".formatted(Math.round(100 * measured.readShare())),
                    measured.refusal()));
    return Stream.concat(Stream.of(process.server().findSlowness()), readSlowness)
        .filter(reason -> !reason.isEmpty())
        .collect(Collectors.joining("; "));
  }

  private AdminReply getReply(String id) {
    return replies.getOrDefault(id, AdminReply.createFailure(id + " was removed from the cluster"));
  }

  private @Nullable NodeStatus findState(ReplicaSpec replica) {
    ProcessStatus process = getReply(replica.nodeId()).status();
    return process == null ? null : process.server().replicas().get(replica.id());
  }

  private String getProblem(ProcessConfig process) {
    AdminReply reply = getReply(process.id());
    ProcessStatus status = reply.status();
    if (status != null && !status.generation().includesGeneration(newestGeneration)) {
      return "it missed a forced recovery; restart it with a topology file whose cluster_generation is \"%s\""
          .formatted(newestGeneration);
    }
    return status == null ? reply.error() : status.server().problem();
  }

  private @Nullable Long findPid(ProcessConfig process) {
    ProcessStatus status = getReply(process.id()).status();
    if (status != null) {
      return status.pid();
    }
    return readsLockFiles ? new DataDirectory(config, process.id()).findPid() : null;
  }
}
