package io.cellgate.router.cut;

import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.ReplicaCall;
import io.cellgate.transport.protocol.Reply;
import java.util.List;
import java.util.function.LongConsumer;

/** Implements one {@link CutOptions.Recency} for one {@link CutSession}. */
interface CutPolicy {
  CutPolicy BOUNDED_STALENESS = (_, _, callback) -> callback.accept(0);

  static CutPolicy create(ClusterClient client, CutOptions options) {
    return switch (options.recency()) {
      case BOUNDED_STALENESS -> BOUNDED_STALENESS;
      // A router that has just started does not know which writes it has acknowledged.
      case ROUTER_WRITES ->
          client.getMonitor().getRecentWrites().hasStartCut()
              ? new RouterWritesPolicy(client)
              : new StrongReadPolicy(client);
      case STRONG -> new StrongReadPolicy(client);
    };
  }

  /** Returns whether a cached result, which has passed no uncertainty check, may answer a read. */
  default boolean allowsCache() {
    return true;
  }

  /**
   * Passes the lowest cut for the first batch to {@code callback}, at once or later.
   *
   * @param scope of everything that the session will read
   */
  void findMinPosition(List<ShardRequest> requests, Footprint.Scope scope, LongConsumer callback);

  /**
   * Returns the scope with which the first batch must run again, because its {@code replies} at the
   * cut {@code position} show more than {@code scope} did. Otherwise returns {@code scope}.
   */
  default Footprint.Scope checkScope(
      List<ShardRequest> requests, List<Reply> replies, Footprint.Scope scope, long position) {
    return scope;
  }

  /**
   * Passes the uncertainty limit of {@code shard}, or 0 if the cut needs no check, to {@code
   * onLimit}, at once or later. Otherwise passes a refusal to {@code onRefusal}.
   */
  default void findUncertaintyLimit(
      int shard, LongConsumer onLimit, ReplicaCall.Listener onRefusal) {
    onLimit.accept(0);
  }
}
