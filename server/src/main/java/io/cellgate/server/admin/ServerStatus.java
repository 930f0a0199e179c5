package io.cellgate.server.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.cellgate.node.NodeStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The protocol state of a node or a router.
 *
 * @param problem why the process cannot serve; empty if it can
 */
public record ServerStatus(String problem, @Nullable NodeStatus node, @Nullable Router router) {
  /**
   * A router's view of the shards.
   *
   * @param cutAgeNanos how far {@code siteCut} is behind the router's clock; -1 if there is none
   * @param unavailableShardCount the shards with no primary or no readable replica known to the
   *     router
   * @param avoidedReplicaIds the replicas in the router's site that lag, are unresponsive or cannot
   *     serve reads
   */
  public record Router(
      long siteCut,
      long cutAgeNanos,
      int unavailableShardCount,
      @JsonProperty("avoided_copy_ids") List<String> avoidedReplicaIds) {}
}
