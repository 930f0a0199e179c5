package io.cellgate.router.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.CutOwner;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.router.cluster.SnapshotRead.Holder;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A router's handle on one cut that replicas keep readable for it, under a lease that it renews.
 */
final class SnapshotLease implements SnapshotRead.Holders {
  private static final long LEASE_NANOS = SECONDS.toNanos(30);

  /** Other sites may be down or lag, which must not refuse the snapshot. */
  private static final long SECOND_SITE_TIMEOUT_NANOS = SECONDS.toNanos(1);

<<<<<<< HEAD
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final long RETENTION_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** A replica's 7 s of history, and the 10 s by which other retained cuts can extend it. */
  private static final long MAX_RETRY_AGE_NANOS = SECONDS.toNanos(17);
||||||| 8202c94b
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
=======
  /** A scan has sent rows already, so it asks again for as long as the history surely lasts. */
  private static final int MAX_SCAN_RETRIES = 7;

  private static final long SCAN_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);
>>>>>>> patch

  private final ClusterClient client;
  private final long id;
  private final RetentionOptions terms;
  private final Map<Integer, List<Holder>> holdersByShard = new TreeMap<>();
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
<<<<<<< HEAD
   * Retains {@code shard} on one follower, and then on a replica in another site. Unless {@code
   * isCutFixed}, {@code callback} gets the first {@link Reply.TooOld}, so that it can raise the
   * cut.
   */
  void retain(int shard, ReplicaCall.Target target, boolean isCutFixed, Consumer<Reply> callback) {
||||||| 8202c94b
  /** Retains {@code shard} on one replica, and then, if it can, on one in another site. */
  void retain(int shard, ReplicaCall.Target target, Consumer<Reply> callback) {
=======
   * Retains {@code shard} on the nearest follower, and then on a replica in each other site. {@code
   * callback} waits briefly for a second site, so that the snapshot outlives the loss of either.
   */
  void retain(int shard, ReplicaCall.Target target, Consumer<Reply> callback) {
    tryRetain(shard, target, terms.kind() == SnapshotKind.SCAN ? MAX_SCAN_RETRIES : 0, callback);
  }

  private void tryRetain(
      int shard, ReplicaCall.Target target, int retryCount, Consumer<Reply> callback) {
    int primaryIndex = client.getMonitor().getRoute(shard).primaryIndex();
>>>>>>> patch
    retainOnReplica(
        shard,
        target,
<<<<<<< HEAD
        isCutFixed,
        client.getLinks(shard).getPrimaryMask(),
||||||| 8202c94b
        -1,
=======
        primaryIndex < 0 ? 0 : 1 << primaryIndex,
>>>>>>> patch
        (reply, replicaIndex) -> {
<<<<<<< HEAD
          if (reply instanceof Reply.Reached) {
            int siteMask = client.getLinks(shard).getSiteMask(replicaIndex);
            retainWithRetries(shard, target.position(), siteMask, () -> {});
||||||| 8202c94b
          if (reply instanceof Reply.Reached && !released) {
            retainOnReplica(shard, target.withoutFreshnessCheck(), replicaIndex, (_, _) -> {});
=======
          if (reply instanceof Reply.Reached && !released) {
            new OtherSites(() -> callback.accept(reply)).retain(shard, target, replicaIndex);
          } else if (retryCount > 0
              && !released
              && SnapshotRead.hasError(reply, ClusterError.OVERLOADED)) {
            client
                .getLoop()
                .schedule(
                    SCAN_RETRY_DELAY_NANOS,
                    () -> tryRetain(shard, target, retryCount - 1, callback));
          } else {
            callback.accept(reply);
>>>>>>> patch
          }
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
    return holdersByShard.containsKey(shard);
  }

  void read(ShardRequest request, ReplicaCall.Listener callback) {
<<<<<<< HEAD
    new SnapshotRead(request, callback).tryAllHolders();
||||||| 8202c94b
    int shard = request.shard();
    // A holder that was cut off from the recovery still has the writes that it discarded.
    if (getRecoveryEpoch(shard) > requireNonNull(recoveryEpochsByShard.get(shard))) {
      callback.onReply(
          new Reply.Failed(
              ClusterError.SNAPSHOT_UNAVAILABLE,
              "Shard " + shard + " had a forced recovery after this snapshot was taken"),
          -1);
      return;
    }
    new SnapshotRead(request, callback).tryAllHolders();
=======
    int shard = request.shard();
    // A holder that was cut off from the recovery still has the writes that it discarded.
    if (getRecoveryEpoch(shard) > requireNonNull(recoveryEpochsByShard.get(shard))) {
      callback.onReply(
          new Reply.Failed(
              ClusterError.SNAPSHOT_UNAVAILABLE,
              "Shard " + shard + " had a forced recovery after this snapshot was taken"),
          -1);
      return;
    }
    new SnapshotRead(client, this, new Request.ReadSnapshot(id, request), callback).tryAllHolders();
>>>>>>> patch
  }

  void release() {
    released = true;
    renewal.cancel();
    sendLeases(0);
    holdersByShard.clear();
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
<<<<<<< HEAD
      int shard,
      ReplicaCall.Target target,
      boolean isCutFixed,
      int excludedMask,
      ReplicaCall.Listener listener) {
||||||| 8202c94b
      int shard, ReplicaCall.Target target, int otherReplicaIndex, ReplicaCall.Listener listener) {
    int excludedMask = client.getLinks(shard).getPrimaryAndSiteMask(otherReplicaIndex);
=======
      int shard, ReplicaCall.Target target, int excludedMask, ReplicaCall.Listener listener) {
>>>>>>> patch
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
<<<<<<< HEAD
    if (reply instanceof Reply.Reached reached) {
      recoveryEpochsByShard.merge(shard, reached.recoveryEpoch(), Math::min);
      List<Integer> replicaIndexes =
          replicaIndexesByShard.computeIfAbsent(shard, _ -> new ArrayList<>());
      if (!replicaIndexes.contains(replicaIndex)) {
        replicaIndexes.add(replicaIndex);
      }
||||||| 8202c94b
    if (reply instanceof Reply.Reached) {
      recoveryEpochsByShard.putIfAbsent(shard, getRecoveryEpoch(shard));
      List<Integer> replicaIndexes =
          replicaIndexesByShard.computeIfAbsent(shard, _ -> new ArrayList<>());
      if (!replicaIndexes.contains(replicaIndex)) {
        replicaIndexes.add(replicaIndex);
      }
=======
    if (reply instanceof Reply.Reached) {
      recoveryEpochsByShard.putIfAbsent(shard, getRecoveryEpoch(shard));
      List<Holder> holders = holdersByShard.computeIfAbsent(shard, _ -> new ArrayList<>());
      addIfAbsent(holders, shard, replicaIndex);
>>>>>>> patch
      if (released) {
        release();
      }
    }
  }

  private void addIfAbsent(List<Holder> holders, int shard, int replicaIndex) {
    ShardLinks.Member member = client.getLinks(shard).getMember(replicaIndex);
    if (holders.stream().noneMatch(holder -> holder.link().equals(member.link()))) {
      holders.add(new Holder(replicaIndex, member.spec().site(), member.link()));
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
    for (int shard : holdersByShard.keySet()) {
      Request renewal = new Request.RenewSnapshot(id, leaseNanos, isReplicated(shard));
      getPossibleHolders(shard).forEach(holder -> holder.link().send(renewal));
    }
  }

  /** Returns whether the holders are to copy the snapshot to the sites that could not retain it. */
  private boolean isReplicated(int shard) {
    List<Holder> holders = holdersByShard.getOrDefault(shard, List.of());
    return terms.kind() == SnapshotKind.TRANSACTION
        && holders.stream().map(Holder::site).distinct().count() == 1;
  }

  /** Returns the known holders first, and then the replicas that may have received a copy. */
  @Override
  public List<Holder> getPossibleHolders(int shard) {
    List<Holder> holders = new ArrayList<>(holdersByShard.getOrDefault(shard, List.of()));
    if (isReplicated(shard)) {
      IntStream.range(0, getReplicas(shard).size())
          .forEach(index -> addIfAbsent(holders, shard, index));
    }
    return holders;
  }

  @Override
  public void demoteHolder(int shard, Holder holder) {
    if (hasShard(shard)) {
      requireNonNull(holdersByShard.get(shard)).sort(Comparator.comparing(holder::equals));
    }
  }

  @Override
  public void explainFailure(int shard, Consumer<DatabaseException> callback) {
    callback.accept(
        ClusterError.SNAPSHOT_UNAVAILABLE.toException(
            "The replicas that retained the snapshot of shard "
                + shard
                + " are unreachable or have released it"));
  }

  private List<ReplicaSpec> getReplicas(int shard) {
    return client.getLinks(shard).getMembers().stream().map(ShardLinks.Member::spec).toList();
  }

  /**
   * Retains a shard outside its first holder's site, and reports the first success or a timeout.
   */
  private final class OtherSites {
    private final Cancellable timeout;
    private @Nullable Runnable callback;

    OtherSites(Runnable callback) {
      this.callback = callback;
      this.timeout = client.getLoop().schedule(SECOND_SITE_TIMEOUT_NANOS, this::finishWait);
    }

<<<<<<< HEAD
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
||||||| 8202c94b
    void tryAllHolders() {
      hasUnreachableHolder = false;
      tryHolders(List.copyOf(replicaIndexesByShard.getOrDefault(request.shard(), List.of())));
    }

    private void tryHolders(List<Integer> replicaIndexes) {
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
                if (reply instanceof Reply.Unavailable
                    || (reply instanceof Reply.Failed(DatabaseException error)
                        && error.hasCode(ClusterError.SNAPSHOT_UNAVAILABLE))) {
                  hasUnreachableHolder |= reply instanceof Reply.Unavailable;
                  // Later pages start with the other replica.
                  replicaIndexesByShard.computeIfPresent(
                      request.shard(),
                      (_, indexes) -> {
                        indexes.sort(Comparator.comparing(replicaIndex::equals));
                        return indexes;
                      });
                  tryHolders(replicaIndexes.subList(1, replicaIndexes.size()));
                } else {
                  callback.onReply(reply, replicaIndex);
=======
    void retain(int shard, ReplicaCall.Target target, int holderIndex) {
      String holderSite = client.getLinks(shard).getMember(holderIndex).spec().site();
      List<ReplicaSpec> replicas = getReplicas(shard);
      for (String site : client.getMonitor().getTopology().getSites()) {
        if (!site.equals(holderSite)) {
          int excludedMask =
              IntStream.range(0, replicas.size())
                  .filter(index -> !replicas.get(index).site().equals(site))
                  .map(index -> 1 << index)
                  .sum();
          retainOnReplica(
              shard,
              target.withoutFreshnessCheck(),
              excludedMask,
              (reply, _) -> {
                if (reply instanceof Reply.Reached) {
                  finishWait();
>>>>>>> patch
                }
              });
        }
      }
    }

    private void finishWait() {
      Runnable waiting = callback;
      callback = null;
      timeout.cancel();
      if (waiting != null) {
        waiting.run();
      }
    }
  }
}
