package io.cellgate.server.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.cellgate.core.runtime.DurationHistogram;
import io.cellgate.node.NodeStatus;
import io.cellgate.replication.RetentionStatus;
import io.cellgate.router.binlog.ConsumerStatus;
import io.cellgate.router.routing.RouterStatus;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The protocol state of a node or a router.
 *
 * @param problem why the process cannot serve; empty if it can
 * @param replicas the running replicas of a node, by id
 * @param stopReasons why replicas of a node stay stopped until an operator acts, by id
 * @param logRetention null for a router
 */
public record ServerStatus(
    String problem,
    Map<String, NodeStatus> replicas,
    Map<String, String> stopReasons,
    @Nullable RetentionStatus logRetention,
    @Nullable Router router) {
  /** Returns why the replica {@code id} cannot serve, or nothing. */
  public String describeReplicaProblem(String id) {
    return stopReasons.getOrDefault(id, describeProblem(replicas.get(id)));
  }

  /** Returns why {@code replica}, which is null until it has started, cannot serve, or nothing. */
  public static String describeProblem(@Nullable NodeStatus replica) {
    if (replica == null) {
      return "it is starting";
    }
    if (replica.copy() != null) {
      String problem = replica.replication().problem();
      return (problem.isEmpty() ? "catching up: " : problem + "; ")
          + replica.copy().describeProgress();
    }
    if (!replica.replication().problem().isEmpty()
        || replica.readable()
        || replica.role() == NodeStatus.Role.SPARE) {
      return replica.replication().problem();
    }
    return "it has no recent freshness proof, so it serves no reads";
  }

  /** Returns why this node is too slow to lead shards, or an empty string. */
  public String findSlowness() {
    return replicas.values().stream()
        .map(replica -> replica.replication().slowness())
        .filter(slowness -> !slowness.isEmpty())
        .findFirst()
        .orElse("");
  }

  /** Returns the state of a node with one replica, which the JSON output also has as "node". */
  @JsonProperty(value = "node", access = JsonProperty.Access.READ_ONLY)
  public @Nullable NodeStatus findOnlyReplica() {
    return replicas.size() == 1 ? replicas.values().iterator().next() : null;
  }

  /**
   * A router's view of the shards.
   *
   * @param cutAgeNanos how far {@code siteCut} is behind the router's clock; -1 if there is none
   * @param unavailableShardCount the shards with no primary or no readable replica known to the
   *     router
   * @param avoidedReplicaIds the replicas in the router's site that lag, are unresponsive or cannot
   *     serve reads
   * @param lastRefusal the last error 9001, 9002 or 9003 that a client got, or an empty string
   */
  public record Router(
      long siteCut,
      long cutAgeNanos,
      int unavailableShardCount,
      @JsonProperty("avoided_copy_ids") List<String> avoidedReplicaIds,
      List<RouterStatus.Shard> shards,
      Map<String, RouterStatus.Node> nodes,
      DurationHistogram.Snapshot staleness,
      Map<String, DurationHistogram.Snapshot> statementDurations,
      String lastRefusal,
      // A router of an earlier release reports none.
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<ConsumerStatus> binlogConsumers) {}
}
