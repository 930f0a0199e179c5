package io.cellgate.router.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.CutOwner;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A router's handle on one cut that replicas keep readable for it, under a lease that it renews.
 */
final class SnapshotLease {
  private static final long LEASE_NANOS = SECONDS.toNanos(30);

  /** A lost connection, such as after a pause of this router, does not mean a lost holder. */
  private static final long RECONNECT_TIMEOUT_NANOS = SECONDS.toNanos(3);

  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final long RETENTION_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** A replica's 7 s of history, and the 10 s by which other retained cuts can extend it. */
  private static final long MAX_RETRY_AGE_NANOS = SECONDS.toNanos(17);

  private final ClusterClient client;
  private final long id;
  private final RetentionOptions terms;
  private final Map<Integer, List<Integer>> replicaIndexesByShard = new TreeMap<>();
  private final Map<Integer, Long> recoveryEpochsByShard = new HashMap<>();
  private Cancellable renewal;
  private boolean released;

  SnapshotLease(ClusterClient client, SnapshotKind kind, CutOwner owner) {
    this.client = client;
    this.id = client.getLoop().getRandom().nextLong();
    String description =
        "%s of %s in site %s"
            .formatted(
                kind == SnapshotKind.SCAN ? "slow scan" : "SQL snapshot",
                owner.describe(),
                client.getMonitor().getSite());
    this.terms =
        new RetentionOptions(
            id,
            kind,
            owner.account(),
            description,
            LEASE_NANOS,
            RetentionOptions.DEFAULT_DISK_BUDGET_BYTES);
    this.renewal = client.getLoop().schedule(LEASE_NANOS / 6, this::renewLeases);
  }

  /**
   * Retains {@code shard} on one follower, and then on a replica in another site. Unless {@code
   * isCutFixed}, {@code callback} gets the first {@link Reply.TooOld}, so that it can raise the
   * cut.
   */
  void retain(int shard, ReplicaCall.Target target, boolean isCutFixed, Consumer<Reply> callback) {
    retainOnReplica(
        shard,
        target,
        isCutFixed,
        client.getLinks(shard).getPrimaryMask(),
        (reply, replicaIndex) -> {
          if (reply instanceof Reply.Reached) {
            int siteMask = client.getLinks(shard).getSiteMask(replicaIndex);
            retainWithRetries(shard, target.position(), siteMask, () -> {});
          }
          callback.accept(reply);
        });
  }

  /** Like {@link #retain} with no freshness check, and repeats a refused request. */
  void retainForScan(int shard, long position) {
    ShardLinks links = client.getLinks(shard);
    retainWithRetries(
        shard,
        position,
        links.getPrimaryMask(),
        () -> {
          int siteMask =
              links.getSiteMask(requireNonNull(replicaIndexesByShard.get(shard)).getFirst());
          retainWithRetries(shard, position, siteMask, () -> {});
        });
  }

  SnapshotKind getKind() {
    return terms.kind();
  }

  boolean hasShard(int shard) {
    return replicaIndexesByShard.containsKey(shard);
  }

  void read(ShardRequest request, ReplicaCall.Listener callback) {
    new SnapshotRead(request, callback).tryAllHolders();
  }

  void release() {
    released = true;
    renewal.cancel();
    sendLeases(0);
    replicaIndexesByShard.clear();
  }

  /** Tries the replicas outside {@code excludedMask} for as long as one can have the cut. */
  private void retainWithRetries(int shard, long position, int excludedMask, Runnable onRetained) {
    if (released) {
      return;
    }
    retainOnReplica(
        shard,
        new ReplicaCall.Target(
            position, Request.ReadOptions.UNCHECKED, client.getLoop().nanoTime()),
        /* isCutFixed= */ true,
        excludedMask,
        (reply, _) -> {
          // TooOld can come from a restarted replica while those that have the cut are unusable.
          boolean isRetryable = reply instanceof Reply.Failed || reply instanceof Reply.TooOld;
          if (reply instanceof Reply.Reached && !released) {
            onRetained.run();
          } else if (isRetryable
              && client.getMonitor().getClock().getPosition() - position < MAX_RETRY_AGE_NANOS) {
            client
                .getLoop()
                .schedule(
                    RETENTION_RETRY_DELAY_NANOS,
                    () -> retainWithRetries(shard, position, excludedMask, onRetained));
          }
        });
  }

  private void retainOnReplica(
      int shard,
      ReplicaCall.Target target,
      boolean isCutFixed,
      int excludedMask,
      ReplicaCall.Listener listener) {
    new ReplicaCall(
            client,
            shard,
            target,
            excludedMask,
            options -> new Request.RetainSnapshot(options, terms, false),
            (reply, replicaIndex) -> {
              recordHolder(shard, reply, replicaIndex);
              listener.onReply(reply, replicaIndex);
            })
        .startWithLateListener(
            isCutFixed, (reply, replicaIndex) -> recordHolder(shard, reply, replicaIndex));
  }

  /** The loser of a hedged request holds the cut too, and must get its release. */
  private void recordHolder(int shard, Reply reply, int replicaIndex) {
    if (reply instanceof Reply.Reached reached) {
      recoveryEpochsByShard.merge(shard, reached.recoveryEpoch(), Math::min);
      List<Integer> replicaIndexes =
          replicaIndexesByShard.computeIfAbsent(shard, _ -> new ArrayList<>());
      if (!replicaIndexes.contains(replicaIndex)) {
        replicaIndexes.add(replicaIndex);
      }
      if (released) {
        release();
      }
    }
  }

  private long getRecoveryEpoch(int shard) {
    return client.getMonitor().getRoute(shard).recoveryEpoch();
  }

  private static boolean hasError(Reply reply, ClusterError code) {
    return reply instanceof Reply.Failed(DatabaseException error) && error.hasCode(code);
  }

  private void renewLeases() {
    sendLeases(LEASE_NANOS);
    renewal = client.getLoop().schedule(LEASE_NANOS / 6, this::renewLeases);
  }

  private void sendLeases(long leaseNanos) {
    replicaIndexesByShard.forEach((shard, replicaIndexes) ->
        replicaIndexes.forEach(replicaIndex ->
            client
                .getLinks(shard)
                .getLink(replicaIndex)
                .send(new Request.RenewSnapshot(id, leaseNanos, false))));
  }

  /** One request, which tries each holder in turn, and again while one is only unreachable. */
  private final class SnapshotRead {
    private final ShardRequest request;
    private final ReplicaCall.Listener callback;
    private boolean hasUnreachableHolder;

    /** Counts from the first failure of all holders, so a pause before it uses none of the time. */
    private OptionalLong deadlineNanoTime = OptionalLong.empty();

    SnapshotRead(ShardRequest request, ReplicaCall.Listener callback) {
      this.request = request;
      this.callback = callback;
    }

    void tryAllHolders() {
      hasUnreachableHolder = false;
      tryHolders(List.copyOf(replicaIndexesByShard.getOrDefault(request.shard(), List.of())));
    }

    /** A holder that was cut off from a recovery still has the writes that it discarded. */
    private boolean failIfRecovered() {
      int shard = request.shard();
      if (getRecoveryEpoch(shard) <= requireNonNull(recoveryEpochsByShard.get(shard))) {
        return false;
      }
      callback.onReply(
          new Reply.Failed(
              ClusterError.SNAPSHOT_UNAVAILABLE,
              "Shard " + shard + " had a forced recovery after this snapshot was taken"),
          -1);
      return true;
    }

    private void tryHolders(List<Integer> replicaIndexes) {
      if (failIfRecovered()) {
        return;
      }
      if (replicaIndexes.isEmpty()) {
        retryOrFail();
        return;
      }
      Integer replicaIndex = replicaIndexes.getFirst();
      client
          .getLinks(request.shard())
          .getLink(replicaIndex)
          .call(
              new Request.ReadSnapshot(id, request),
              reply -> {
                boolean isRetryable =
                    reply instanceof Reply.Unavailable || hasError(reply, ClusterError.NOT_FRESH);
                if (isRetryable || hasError(reply, ClusterError.SNAPSHOT_UNAVAILABLE)) {
                  hasUnreachableHolder |= isRetryable;
                  // Later pages start with the other replica.
                  replicaIndexesByShard.computeIfPresent(
                      request.shard(),
                      (_, indexes) -> {
                        indexes.sort(Comparator.comparing(replicaIndex::equals));
                        return indexes;
                      });
                  tryHolders(replicaIndexes.subList(1, replicaIndexes.size()));
                } else if (!failIfRecovered()) {
                  callback.onReply(reply, replicaIndex);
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
        return;
      }
      callback.onReply(
          new Reply.Failed(
              ClusterError.SNAPSHOT_UNAVAILABLE,
              "The replicas that retained the snapshot of shard "
                  + request.shard()
                  + " are unreachable or have released it"),
          -1);
    }
  }
}
