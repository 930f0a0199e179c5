package io.cellgate.router.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.transport.protocol.FreezeTerms;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A router's handle on one cut that replicas keep readable for it, under a lease that it renews.
 */
final class FrozenCut {
  private static final long LEASE_NANOS = SECONDS.toNanos(30);

  private final ClusterClient client;
  private final long id;
  private final Map<Integer, List<Integer>> copyIndexesByShard = new TreeMap<>();
  private Cancellable renewal;
  private boolean released;

  FrozenCut(ClusterClient client) {
    this.client = client;
    this.id = client.getLoop().getRandom().nextLong();
    this.renewal = client.getLoop().schedule(LEASE_NANOS / 6, this::renewLeases);
  }

  /** Freezes {@code shard} on one replica, and then, if it can, on one in another site. */
  void freeze(int shard, CopyCall.Target target, Consumer<Reply> callback) {
    freezeCopy(
        shard,
        target,
        -1,
        (reply, copyIndex) -> {
          if (reply instanceof Reply.Reached && !released) {
            freezeCopy(shard, target.withoutFreshnessCheck(), copyIndex, (_, _) -> {});
          }
          callback.accept(reply);
        });
  }

  boolean hasShard(int shard) {
    return copyIndexesByShard.containsKey(shard);
  }

  void read(ShardRequest request, CopyCall.Listener callback) {
    read(request, List.copyOf(requireNonNull(copyIndexesByShard.get(request.shard()))), callback);
  }

  void release() {
    released = true;
    renewal.cancel();
    sendLeases(0);
    copyIndexesByShard.clear();
  }

  private void freezeCopy(
      int shard, CopyCall.Target target, int otherCopyIndex, CopyCall.Listener listener) {
    int excludedMask = client.getLinks(shard).getPrimaryAndSiteMask(otherCopyIndex);
    new CopyCall(
            client,
            shard,
            target,
            excludedMask,
            pin ->
                new Request.Freeze(
                    pin,
                    new FreezeTerms(
                        id,
                        "SQL snapshot in site " + client.getMonitor().getSite(),
                        LEASE_NANOS,
                        FreezeTerms.DEFAULT_DISK_BUDGET_BYTES),
                    false),
            (reply, copyIndex) -> {
              recordHolder(shard, reply, copyIndex);
              listener.onReply(reply, copyIndex);
            })
        .startWithLateListener((reply, copyIndex) -> recordHolder(shard, reply, copyIndex));
  }

  /** The loser of a hedged request holds the cut too, and must get its release. */
  private void recordHolder(int shard, Reply reply, int copyIndex) {
    if (reply instanceof Reply.Reached) {
      List<Integer> copyIndexes = copyIndexesByShard.computeIfAbsent(shard, _ -> new ArrayList<>());
      if (!copyIndexes.contains(copyIndex)) {
        copyIndexes.add(copyIndex);
      }
      if (released) {
        release();
      }
    }
  }

  private void read(ShardRequest request, List<Integer> copyIndexes, CopyCall.Listener callback) {
    int shard = request.shard();
    if (copyIndexes.isEmpty()) {
      callback.onReply(
          new Reply.Failed(
              ClusterError.FROZEN_CUT_UNAVAILABLE,
              "The replicas that froze the snapshot of shard "
                  + shard
                  + " are unreachable or have released it"),
          -1);
      return;
    }
    Integer copyIndex = copyIndexes.getFirst();
    client
        .getLinks(shard)
        .getLink(copyIndex)
        .call(
            new Request.ReadFrozen(id, request),
            reply -> {
              if (reply instanceof Reply.Unavailable
                  || (reply instanceof Reply.Failed(DatabaseException error)
                      && error.hasCode(ClusterError.FROZEN_CUT_UNAVAILABLE))) {
                // Later pages start with the other copy.
                copyIndexesByShard.computeIfPresent(
                    shard,
                    (_, indexes) -> {
                      indexes.sort(Comparator.comparing(copyIndex::equals));
                      return indexes;
                    });
                read(request, copyIndexes.subList(1, copyIndexes.size()), callback);
              } else {
                callback.onReply(reply, copyIndex);
              }
            });
  }

  private void renewLeases() {
    sendLeases(LEASE_NANOS);
    renewal = client.getLoop().schedule(LEASE_NANOS / 6, this::renewLeases);
  }

  private void sendLeases(long leaseNanos) {
    copyIndexesByShard.forEach((shard, copyIndexes) ->
        copyIndexes.forEach(copyIndex ->
            client
                .getLinks(shard)
                .getLink(copyIndex)
                .send(new Request.RenewFrozen(id, leaseNanos, false))));
  }
}
