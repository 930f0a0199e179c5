package io.cellgate.router.commit;

import io.cellgate.core.runtime.Callback;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.routing.RecentWrites;
import io.cellgate.transport.protocol.Reply;
import java.util.ArrayList;
import java.util.List;

/**
 * Adds the keys whose current rows one transaction has read to {@link RecentWrites}. That raises
 * the cuts of other connections, so it is held like a reply. Only the end of the transaction waits
 * for it, since a statement would wait with its locks.
 */
final class CurrentReadRecorder {
  private final ClusterClient client;
  private final List<Runnable> waiters = new ArrayList<>();
  private int heldCount;

  CurrentReadRecorder(ClusterClient client) {
    this.client = client;
  }

  void recordReads(int shard, Reply.CurrentReads reads) {
    if (reads.isEmpty()) {
      return;
    }
    RecentWrites recentWrites = client.getMonitor().getRecentWrites();
    if (!client.getReplyHold().isHoldRequired(reads.position())) {
      recentWrites.recordCommit(shard, reads.position(), reads.keyHashes());
      return;
    }
    heldCount++;
    client
        .getReplyHold()
        .holdReply(
            reads.position(),
            () -> {
              recentWrites.recordCommit(shard, reads.position(), reads.keyHashes());
              heldCount--;
              while (heldCount == 0 && !waiters.isEmpty()) {
                waiters.removeFirst().run();
              }
            });
  }

  void runWhenRecorded(Runnable action) {
    if (heldCount == 0) {
      action.run();
    } else {
      waiters.add(action);
    }
  }

  <T> Callback<T> delaySuccess(Callback<T> callback) {
    return Callback.of(
        result -> runWhenRecorded(() -> callback.onSuccess(result)), callback::onFailure);
  }
}
