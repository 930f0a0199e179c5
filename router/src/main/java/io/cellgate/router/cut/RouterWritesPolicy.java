package io.cellgate.router.cut;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.shard.Footprint.Scope;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.router.routing.RecentWrites;
import io.cellgate.transport.protocol.Reply;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Raises a cut to the router's acknowledged writes that the session can touch. See
 * journal/read-your-writes.md.
 */
final class RouterWritesPolicy implements CutPolicy {
  private final ClusterClient client;
  private final ClusterMonitor monitor;
  private final RecentWrites writes;

  /** No write above this must be seen: it was acknowledged later. */
  private long maxPosition;

  RouterWritesPolicy(ClusterClient client) {
    this.client = client;
    this.monitor = client.getMonitor();
    this.writes = monitor.getRecentWrites();
  }

  @Override
  public void findMinPosition(List<ShardRequest> requests, Scope scope, LongConsumer callback) {
    if (maxPosition == 0) {
      maxPosition = writes.getHighestPosition();
    }
    long position = scope == Scope.CLUSTER ? writes.getHighestPosition() : 0;
    for (int index = 0; index < requests.size() && scope != Scope.CLUSTER; index++) {
      ShardRequest request = requests.get(index);
      position =
          Math.max(
              position,
              scope == Scope.KEYS
                  ? writes.getKeyPosition(request.shard(), ByteKey.computeHash(request.arguments()))
                  : writes.getShardPosition(request.shard()));
    }
    position = Math.min(position, maxPosition);
    if (monitor.isRaisingWhenClosed()) {
      waitUntilClosed(position, callback);
    } else {
      callback.accept(position);
    }
  }

  /** The arguments only predict the keys of a lookup, whose reply names those that it did read. */
  @Override
  public Scope checkScope(
      List<ShardRequest> requests, List<Reply> replies, Scope scope, long position) {
    if (scope != Scope.KEYS || position >= maxPosition) {
      return scope;
    }
    for (int index = 0; index < requests.size(); index++) {
      int[] keyHashes = ((Reply.Rows) replies.get(index)).readSet().keyHashes();
      if (mayMissWrite(requests.get(index).shard(), keyHashes, position)) {
        return Scope.SHARDS;
      }
    }
    return scope;
  }

  private boolean mayMissWrite(int shard, int[] keyHashes, long position) {
    if (writes.getShardPosition(shard) <= position) {
      return false;
    }
    for (int keyHash : keyHashes) {
      if (writes.getKeyPosition(shard, keyHash) > position) {
        return true;
      }
    }
    return keyHashes.length == 0;
  }

  /** After the timeout the cut is raised anyway, so the read is refused and misses no write. */
  private void waitUntilClosed(long position, LongConsumer callback) {
    client
        .getProgressWaiters()
        .runWhen(
            () -> position <= monitor.getLowestClosedPosition(), () -> callback.accept(position));
  }
}
