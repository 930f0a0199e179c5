package io.cellgate.router.cluster;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Transaction;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.router.routing.RecentWrites;

/**
 * With {@code commit_wait}, holds a commit's acknowledgement until the site cut covers it. No token
 * is then ahead of a shard, so writes wait through a failover and reads do not. See
 * journal/reads-in-a-failover.md.
 */
public final class CommitWait {
  private CommitWait() {}

  /** Returns {@code callback}, with its success delayed if it ends {@code transaction}. */
  public static <T> Callback<T> delaySuccess(
      ClusterClient client, Transaction transaction, Callback<T> callback) {
    return Callback.of(
        result -> {
          RecentWrites writes = client.getMonitor().getRecentWrites();
          if (transaction.isActive()) {
            callback.onSuccess(result);
          } else if (writes.isCommitWaitEnabled()) {
            waitForSiteCut(client, transaction.getPosition(), () -> callback.onSuccess(result));
          } else {
            // Another thread can be enabling the wait, and have missed this commit.
            writes.recordAcknowledgement(transaction.getPosition());
            callback.onSuccess(result);
          }
        },
        callback::onFailure);
  }

  private static void waitForSiteCut(ClusterClient client, long position, Runnable acknowledge) {
    ClusterMonitor monitor = client.getMonitor();
    client
        .getProgressWaiters()
        .runWhen(
            () -> position <= monitor.getSiteCut(),
            () -> {
              monitor.getRecentWrites().recordAcknowledgement(position);
              acknowledge.run();
            });
  }
}
