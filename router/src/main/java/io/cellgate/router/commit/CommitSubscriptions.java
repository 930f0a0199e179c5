package io.cellgate.router.commit;

import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.ShardLinks;
import io.cellgate.transport.protocol.Reply.Outcome;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.TransactionId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Lets one event loop hear of its commits from a follower in its own site, which learns of them a
 * round trip before a remote primary's reply arrives. A missing notification proves nothing, and
 * costs only that round trip. See journal/one-round-trip-writes.md.
 */
public final class CommitSubscriptions {
  /** Receives a shard's committed record of a commit. */
  @FunctionalInterface
  interface Listener {
    void onApplied(int shard, Outcome outcome);
  }

  private static final int NO_REPLICA = -1;

  private final ClusterClient client;
  private final int clientId;
  private final Map<TransactionId, Listener> listeners = new HashMap<>();

  /** By shard, the replica with the subscription, and its link's close count at that time. */
  private final int[] replicaIndexes;

  private final int[] closeCounts;

  /**
   * Off by default. When on, a write to a primary in another site takes one round trip instead of
   * two. But the reads that must see it then run ahead of the replicas and the cache, which more
   * than doubles the p99 of point reads. Turn it on if the latency of writes matters more than that
   * of reads. See journal/one-round-trip-writes.md.
   */
  private boolean isEnabled = Boolean.getBoolean("cellgate.followerAcknowledgements");

  public CommitSubscriptions(ClusterClient client) {
    this.client = client;
    this.clientId = client.getLoop().getRandom().nextInt();
    this.replicaIndexes = new int[client.getShardCount()];
    this.closeCounts = new int[client.getShardCount()];
    Arrays.fill(replicaIndexes, NO_REPLICA);
  }

  public void setEnabled(boolean isEnabled) {
    this.isEnabled = isEnabled;
  }

  public int getClientId() {
    return clientId;
  }

  public void onNotification(Request.CommitApplied notification) {
    Listener listener = listeners.get(notification.commitId());
    if (listener != null) {
      client.getMonitor().getClock().observe(notification.outcome().position());
      listener.onApplied(notification.shard(), notification.outcome());
    }
  }

  /** Passes {@code shard}'s record of {@code commitId} on, until {@link #removeListener}. */
  void addListener(TransactionId commitId, int shard, Listener listener) {
    if (isEnabled && updateSubscription(shard)) {
      listeners.put(commitId, listener);
    }
  }

  void removeListener(TransactionId commitId) {
    listeners.remove(commitId);
  }

  /** Returns whether {@code shard} has a subscription. */
  private boolean updateSubscription(int shard) {
    ShardLinks links = client.getLinks(shard);
    int oldIndex = replicaIndexes[shard];
    boolean isOpen =
        oldIndex != NO_REPLICA && links.getLink(oldIndex).getCloseCount() == closeCounts[shard];
    int newIndex = links.chooseCommitObserver(isOpen ? oldIndex : NO_REPLICA);
    if (isOpen && newIndex == oldIndex) {
      return true;
    }
    if (isOpen) {
      links.getLink(oldIndex).send(new Request.SubscribeToCommits(clientId, false));
    }
    replicaIndexes[shard] = newIndex;
    if (newIndex != NO_REPLICA) {
      closeCounts[shard] = links.getLink(newIndex).getCloseCount();
      links.getLink(newIndex).send(new Request.SubscribeToCommits(clientId, true));
    }
    return newIndex != NO_REPLICA;
  }
}
