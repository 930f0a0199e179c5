package io.cellgate.server.admin;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonValue;
import io.cellgate.node.NodeStatus;
import io.cellgate.server.config.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state of every process and replica; the output of {@code cluster status --json}.
 *
 * @param replicas by shard, and each shard's in order of preference as primary; an incoming one is
 *     last
 * @param primarySite empty if the cluster has none
 */
public record ClusterStatus(
    String clusterId,
    List<Router> routers,
    List<Node> nodes,
    List<Replica> replicas,
    String primarySite) {
  public enum Role {
    PRIMARY,
    REPLICA,
    LEARNER,
    SPARE,
    RECOVERING,
    DOWN;

    @JsonValue
    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * One router.
   *
   * @param port its MySQL port
   * @param pid null if it is not running, or is unreachable on another machine
   * @param cutAgeMillis how far its site cut is behind its clock; null if it has none
   * @param process null if it did not answer
   */
  public record Router(
      String id,
      String site,
      String host,
      int port,
      int httpPort,
      @Nullable Long pid,
      @Nullable Long cutAgeMillis,
      String lastRefusal,
      String problem,
      @Nullable ProcessStatus process) {}

  /**
   * One node, with the sum or the maximum of its replicas' values.
   *
   * @param shard null if it hosts several replicas
   * @param role recovering if any of its replicas is, and otherwise primary if any is
   * @param readLatencyMicros the highest 98th percentile that a router of its site measures
   * @param slowness why its peers or its site's routers avoid it; empty if they do not
   * @param remainingDowntimeSeconds how much longer it can stay down and still catch up from the
   *     log of each of its peers; 0 if it needs a copy, and null unless a peer misses it
   * @param leaving whether it is being removed
   * @param stopProblem what would be lost if it alone stopped now; empty if nothing
   */
  public record Node(
      String id,
      String site,
      @Nullable Integer shard,
      Role role,
      String host,
      int httpPort,
      @Nullable Long pid,
      String dataDir,
      int replicaCount,
      int primaryCount,
      long readsServed,
      @Nullable Long lagMillis,
      int inDoubtCount,
      @Nullable Long readLatencyMicros,
      String problem,
      String slowness,
      String stopProblem,
      @Nullable Long remainingDowntimeSeconds,
      boolean leaving,
      @Nullable ProcessStatus process) {}

  /**
   * One replica.
   *
   * @param lagMillis how far its closed position is behind its clock, or the highest of its shard
   * @param state null unless it runs; the JSON output has it in the node's {@code process}
   */
  public record Replica(
      String id,
      String node,
      String site,
      int shard,
      Role role,
      boolean draining,
      long readsServed,
      @Nullable Long lagMillis,
      int inDoubtCount,
      String problem,
      @JsonIgnore @Nullable NodeStatus state) {}

  public List<Replica> getReplicas(int shard) {
    int start = Math.min(shard * Placement.REPLICA_COUNT, replicas.size());
    // Each earlier shard can have an incoming replica as well.
    while (start < replicas.size() && replicas.get(start).shard() < shard) {
      start++;
    }
    int end = start;
    while (end < replicas.size() && replicas.get(end).shard() == shard) {
      end++;
    }
    return replicas.subList(start, end);
  }

  /** Returns the replicas of {@code shard} without an incoming one. */
  public List<Replica> getVoters(int shard) {
    return getReplicas(shard).subList(0, Placement.REPLICA_COUNT);
  }

  /** Returns the status of each node and router that has answered, by id. */
  public Map<String, ProcessStatus> collectProcessStatuses() {
    Map<String, ProcessStatus> statuses = new LinkedHashMap<>();
    nodes.forEach(node -> statuses.computeIfAbsent(node.id(), _ -> node.process()));
    routers.forEach(router -> statuses.computeIfAbsent(router.id(), _ -> router.process()));
    return statuses;
  }

  public Node getNode(String id) {
    return nodes.stream().filter(node -> node.id().equals(id)).findFirst().orElseThrow();
  }

  /** Returns whether the node of {@code replica} answers, and is about to run it. */
  public boolean isStarting(Replica replica) {
    ProcessStatus process = getNode(replica.node()).process();
    return replica.state() == null
        && process != null
        && !process.server().stopReasons().containsKey(replica.id());
  }

  public Replica getReplica(String id) {
    return replicas.stream().filter(replica -> replica.id().equals(id)).findFirst().orElseThrow();
  }

  /** Returns the primary of {@code shard}, or null. A deposed one may not know it yet. */
  public @Nullable Replica findPrimary(int shard) {
    return getReplicas(shard).stream()
        .filter(replica -> replica.role() == Role.PRIMARY)
        .max(
            Comparator.comparingLong(
                replica -> requireNonNull(replica.state()).replication().term()))
        .orElse(null);
  }

  public int countShards() {
    return replicas.getLast().shard() + 1;
  }

  /** Counts the shards whose primary reports no problem, such as that it cannot commit. */
  public long countServingShards() {
    return IntStream.range(0, countShards())
        .filter(shard -> {
          Replica primary = findPrimary(shard);
          return primary != null && primary.problem().isEmpty();
        })
        .count();
  }

  /** Returns the shards whose primary is not in {@code site}. */
  public List<Integer> listShardsLedOutside(String site) {
    return IntStream.range(0, countShards())
        .filter(shard -> {
          Replica primary = findPrimary(shard);
          return primary == null || !primary.site().equals(site);
        })
        .boxed()
        .toList();
  }

  /** Returns the shards with no primary, and the running processes that cannot serve. */
  public List<String> findProblems() {
    List<String> problems = new ArrayList<>();
    for (int shard = 0; shard < countShards(); shard++) {
      if (findPrimary(shard) == null) {
        problems.add("shard " + shard + " has no primary");
      }
    }
    for (Node node : nodes) {
      if (node.pid() != null && !node.problem().isEmpty()) {
        problems.add(node.id() + ": " + node.problem());
      }
    }
    for (Router router : routers) {
      if (router.pid() != null && !router.problem().isEmpty()) {
        problems.add(router.id() + ": " + router.problem());
      }
    }
    return problems;
  }
}
