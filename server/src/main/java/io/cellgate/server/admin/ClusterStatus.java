package io.cellgate.server.admin;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonValue;
import io.cellgate.node.NodeStatus;
import io.cellgate.server.config.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state of every process and replica; the output of {@code cluster status --json}.
 *
 * @param replicas by shard, and each shard's in order of preference as primary
 */
public record ClusterStatus(
    String clusterId, List<Router> routers, List<Node> nodes, List<Replica> replicas) {
  public enum Role {
    PRIMARY,
    REPLICA,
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
      String problem,
      @Nullable ProcessStatus process) {}

  /**
   * One node, with the sum or the maximum of its replicas' values.
   *
   * @param shard null if it hosts several replicas
   * @param role recovering if any of its replicas is, and otherwise primary if any is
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
      String problem,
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
    return replicas.subList(shard * Placement.REPLICA_COUNT, (shard + 1) * Placement.REPLICA_COUNT);
  }

  public Node getNode(String id) {
    return nodes.stream().filter(node -> node.id().equals(id)).findFirst().orElseThrow();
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
    return replicas.size() / Placement.REPLICA_COUNT;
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
