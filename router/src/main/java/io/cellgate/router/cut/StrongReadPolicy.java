package io.cellgate.router.cut;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.shard.Footprint.Scope;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.ReplicaCall;
import io.cellgate.router.cluster.StrongCut;
import io.cellgate.router.cluster.StrongCuts;
import io.cellgate.transport.protocol.Reply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads at a strong cut. Unless every shard answered the round, each read carries its shard's
 * uncertainty limit, which the replica checks. See journal/strong-cuts.md.
 */
final class StrongReadPolicy implements CutPolicy {
  private final StrongCuts strongCuts;
  private final Map<Integer, Long> limitByShard = new HashMap<>();
  private @Nullable StrongCut cut;

  StrongReadPolicy(ClusterClient client) {
    this.strongCuts = client.getStrongCuts();
  }

  @Override
  public boolean allowsCache() {
    return false;
  }

  @Override
  public void findMinPosition(List<ShardRequest> requests, Scope scope, LongConsumer callback) {
    Consumer<StrongCut> onCut =
        result -> {
          cut = result;
          // An earlier answer is a lower limit, and as valid.
          result.limitByShard().forEach(limitByShard::putIfAbsent);
          callback.accept(result.position());
        };
    if (scope == Scope.CLUSTER) {
      strongCuts.startRound(onCut);
    } else {
      strongCuts.startRound(requests.stream().map(ShardRequest::shard).distinct().toList(), onCut);
    }
  }

  /** A later page could not move the cut, so a scan of several pages takes a complete round. */
  @Override
  public Scope checkScope(
      List<ShardRequest> requests, List<Reply> replies, Scope scope, long position) {
    boolean hasMorePages =
        replies.stream().anyMatch(reply -> ((Reply.Rows) reply).page().continuation() != null);
    return hasMorePages && !requireNonNull(cut).isComplete() ? Scope.CLUSTER : scope;
  }

  @Override
  public void findUncertaintyLimit(
      int shard, LongConsumer onLimit, ReplicaCall.Listener onRefusal) {
    Long limit = limitByShard.get(shard);
    if (requireNonNull(cut).isComplete()) {
      onLimit.accept(0);
    } else if (limit != null) {
      onLimit.accept(limit);
    } else {
      strongCuts.askShard(
          shard,
          ReplicaCall.TIMEOUT_NANOS,
          late -> {
            if (late.getLimit(shard) == StrongCut.NO_ANSWER) {
              onRefusal.onReply(
                  new Reply.Failed(
                      ClusterError.NO_PRIMARY,
                      "Refused: shard %d has no reachable primary, which a strong read or a router that has just started needs"
                          .formatted(shard)),
                  -1);
            } else {
              onLimit.accept(limitByShard.merge(shard, late.getLimit(shard), Math::min));
            }
          });
    }
  }
}
