package io.cellgate.router.cut;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.ReplicaCall;
import io.cellgate.transport.protocol.NodeLink;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.SnapshotRequest;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * One request to a retained snapshot. It tries each possible holder in turn, and again while one is
 * unreachable, overloaded or catching up after a restart.
 */
final class SnapshotRead {
  /** A lost connection, such as after a pause of this router, does not mean a lost holder. */
  static final long RECONNECT_TIMEOUT_NANOS = SECONDS.toNanos(3);

  static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

  /**
   * A replica, with its index at that time. The link stays with it when a move changes the indexes.
   */
  record Holder(int replicaIndex, String site, NodeLink link) {}

  /** Knows which replicas may hold a snapshot. */
  interface Holders {
    /** Returns the replicas to ask, in order. */
    List<Holder> getPossibleHolders(int shard);

    /** Returns that of the snapshot, or {@link Long#MAX_VALUE} if only its pages show it. */
    long getRecoveryEpoch(int shard);

    /** Makes later pages start with another replica. */
    void demoteHolder(int shard, Holder holder);

    /** Passes the error of a read that no holder has served to {@code callback}. */
    void explainFailure(int shard, Consumer<DatabaseException> callback);
  }

  private final ClusterClient client;
  private final Holders holders;
  private final SnapshotRequest.ReadSnapshot request;
  private final int shard;
  private final ReplicaCall.Listener callback;
  private boolean hasUnreachableHolder;

  /** Counts from the first failure of all holders, so a pause before it uses none of the time. */
  private OptionalLong deadlineNanoTime = OptionalLong.empty();

  SnapshotRead(
      ClusterClient client,
      Holders holders,
      SnapshotRequest.ReadSnapshot request,
      ReplicaCall.Listener callback) {
    this.client = client;
    this.holders = holders;
    this.request = request;
    this.shard = request.work().shard();
    this.callback = callback;
  }

  private static boolean hasError(Reply reply, ClusterError code) {
    return reply instanceof Reply.Failed(DatabaseException error) && error.hasCode(code);
  }

  void tryAllHolders() {
    hasUnreachableHolder = false;
    tryHolders(holders.getPossibleHolders(shard));
  }

  /** A holder that was cut off from a recovery still has the writes that it discarded. */
  private boolean failIfRecovered(long snapshotEpoch) {
    if (client.getMonitor().getRoute(shard).recoveryEpoch() <= snapshotEpoch) {
      return false;
    }
    callback.onReply(
        new Reply.Failed(
            ClusterError.SNAPSHOT_UNAVAILABLE,
            "Shard " + shard + " had a forced recovery after this snapshot was taken"),
        -1);
    return true;
  }

  private long getSnapshotEpoch(Reply reply) {
    long knownEpoch = holders.getRecoveryEpoch(shard);
    return reply instanceof Reply.Rows rows
        ? Math.min(knownEpoch, rows.readSet().recoveryEpoch())
        : knownEpoch;
  }

  private void tryHolders(List<Holder> remaining) {
    if (failIfRecovered(holders.getRecoveryEpoch(shard))) {
      return;
    }
    if (remaining.isEmpty()) {
      retryOrFail();
      return;
    }
    Holder holder = remaining.getFirst();
    holder
        .link()
        .call(
            request,
            reply -> {
              boolean isTemporary =
                  reply instanceof Reply.Unavailable
                      || hasError(reply, ClusterError.OVERLOADED)
                      || hasError(reply, ClusterError.NOT_FRESH);
              if (isTemporary || hasError(reply, ClusterError.SNAPSHOT_UNAVAILABLE)) {
                hasUnreachableHolder |= isTemporary;
                holders.demoteHolder(shard, holder);
                tryHolders(remaining.subList(1, remaining.size()));
              } else if (!failIfRecovered(getSnapshotEpoch(reply))) {
                callback.onReply(reply, holder.replicaIndex());
              }
            });
  }

  private void retryOrFail() {
    long now = client.getLoop().nanoTime();
    if (deadlineNanoTime.isEmpty()) {
      deadlineNanoTime = OptionalLong.of(now + RECONNECT_TIMEOUT_NANOS);
    }
    if (hasUnreachableHolder && now - deadlineNanoTime.getAsLong() < 0) {
      client.getLoop().schedule(RETRY_DELAY_NANOS, this::tryAllHolders);
    } else {
      holders.explainFailure(shard, error -> callback.onReply(new Reply.Failed(error), -1));
    }
  }
}
