package io.cellgate.server.admin;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonValue;
import io.cellgate.node.NodeStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The state of every process; the output of {@code cluster status --json}. */
public record ClusterStatus(String clusterId, List<Router> routers, List<Node> nodes) {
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
   * One node.
   *
   * @param lagMillis how far its closed position is behind the highest of its shard
   */
  public record Node(
      String id,
      String site,
      int shard,
      Role role,
      String host,
      int httpPort,
      @Nullable Long pid,
      String dataDir,
      long readsServed,
      @Nullable Long lagMillis,
      int inDoubtCount,
      String problem,
      @Nullable ProcessStatus process) {
    public @Nullable NodeStatus findState() {
      return process == null ? null : process.server().node();
    }
  }

  public List<Node> getReplicas(int shard) {
    return nodes.stream().filter(node -> node.shard() == shard).toList();
  }

  public Node getNode(String id) {
    return nodes.stream().filter(node -> node.id().equals(id)).findFirst().orElseThrow();
  }

  /** Returns the primary of {@code shard}, or null. A deposed one may not know it yet. */
  public @Nullable Node findPrimary(int shard) {
    return getReplicas(shard).stream()
        .filter(node -> node.role() == Role.PRIMARY)
        .max(
            Comparator.comparingLong(node -> requireNonNull(node.findState()).replication().term()))
        .orElse(null);
  }

  public int countShards() {
    return nodes.getLast().shard() + 1;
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
