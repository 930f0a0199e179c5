package io.cellgate.router.cut;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.CutOwner;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.router.cluster.ClusterClient;
import io.cellgate.router.cluster.ReplicaCall;
import io.cellgate.router.cluster.ShardLinks;
import io.cellgate.router.cut.SnapshotRead.Holder;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import io.cellgate.transport.protocol.RetentionOptions;
import io.cellgate.transport.protocol.SnapshotKind;
import io.cellgate.transport.protocol.SnapshotRequest;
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

  private static final long RETENTION_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** A replica's 7 s of history, and the 10 s by which other retained cuts can extend it. */
  private static final long MAX_RETRY_AGE_NANOS = SECONDS.toNanos(17);

  private final ClusterClient client;
  private final long id;
  private final RetentionOptions retention;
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
    this.retention =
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
   * Retains {@code shard} on the nearest follower, and then on a replica in each other site. {@code
   * callback} gets the first {@link Reply.TooOld}, so that it can raise the cut. A success waits
   * briefly for a second site, so that the snapshot outlives the loss of either.
   */
  void retainMovableCut(int shard, ReplicaCall.Target target, Consumer<Reply> callback) {
    retainOnReplica(
        shard,
        target,
        /* isCutFixed= */ false,
        getPrimaryMask(shard),
        (reply, _) -> {
          if (reply instanceof Reply.Reached && !released) {
            retainInOtherSites(
                shard, target, new SecondSiteWait(() -> callback.accept(reply))::finishWait);
          } else {
            callback.accept(reply);
          }
        });
  }

  /**
   * Like {@link #retainMovableCut} for a statement that has sent rows, so it repeats a refused
   * request. {@code onRetained} runs when the first replica has the cut.
   */
  void retainFixedCut(int shard, ReplicaCall.Target target, Runnable onRetained) {
    retainWithRetries(
        shard,
        target,
        getPrimaryMask(shard),
        () -> {
          retainInOtherSites(shard, target, () -> {});
          onRetained.run();
        });
  }

  SnapshotKind getKind() {
    return retention.kind();
  }

  boolean hasShard(int shard) {
    return holdersByShard.containsKey(shard);
  }

  void read(ShardRequest request, ReplicaCall.Listener callback) {
    new SnapshotRead(client, this, new SnapshotRequest.ReadSnapshot(id, request), callback)
        .tryAllHolders();
  }

  void release() {
    released = true;
    renewal.cancel();
    sendLeases(0);
    holdersByShard.clear();
  }

  private int getPrimaryMask(int shard) {
    int primaryIndex = client.getMonitor().getRoute(shard).primaryIndex();
    return primaryIndex < 0 ? 0 : 1 << primaryIndex;
  }

  /** Runs {@code onRetained} for each site, other than the first holder's, that retains the cut. */
  private void retainInOtherSites(int shard, ReplicaCall.Target target, Runnable onRetained) {
    String holderSite = requireNonNull(holdersByShard.get(shard)).getFirst().site();
    List<ReplicaSpec> replicas = getReplicas(shard);
    for (String site : client.getMonitor().getTopology().getSites()) {
      if (!site.equals(holderSite)) {
        int excludedMask =
            IntStream.range(0, replicas.size())
                .filter(index -> !replicas.get(index).site().equals(site))
                .map(index -> 1 << index)
                .sum();
        retainWithRetries(shard, target.withoutFreshnessCheck(), excludedMask, onRetained);
      }
    }
  }

  /** Tries the replicas outside {@code excludedMask} for as long as one can have the cut. */
  private void retainWithRetries(
      int shard, ReplicaCall.Target target, int excludedMask, Runnable onRetained) {
    if (released) {
      return;
    }
    retainOnReplica(
        shard,
        target.withStartTime(client.getLoop().nanoTime()),
        /* isCutFixed= */ true,
        excludedMask,
        (reply, _) -> {
          // TooOld can come from a restarted replica while those that have the cut are unusable.
          boolean isRetryable = reply instanceof Reply.Failed || reply instanceof Reply.TooOld;
          if (reply instanceof Reply.Reached && !released) {
            onRetained.run();
          } else if (isRetryable
              && client.getMonitor().getClock().getPosition() - target.position()
                  < MAX_RETRY_AGE_NANOS) {
            client
                .getLoop()
                .schedule(
                    RETENTION_RETRY_DELAY_NANOS,
                    () -> retainWithRetries(shard, target, excludedMask, onRetained));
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
            options -> new CutRequest.RetainSnapshot(options, retention, false),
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
      List<Holder> holders = holdersByShard.computeIfAbsent(shard, _ -> new ArrayList<>());
      addIfAbsent(holders, shard, replicaIndex);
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

  @Override
  public long getRecoveryEpoch(int shard) {
    return requireNonNull(recoveryEpochsByShard.get(shard));
  }

  private void renewLeases() {
    sendLeases(LEASE_NANOS);
    renewal = client.getLoop().schedule(LEASE_NANOS / 6, this::renewLeases);
  }

  private void sendLeases(long leaseNanos) {
    for (int shard : holdersByShard.keySet()) {
      Request renewal = new SnapshotRequest.RenewSnapshot(id, leaseNanos, isReplicated(shard));
      getPossibleHolders(shard).forEach(holder -> holder.link().send(renewal));
    }
  }

  /** Returns whether the holders are to copy the snapshot to the sites that could not retain it. */
  private boolean isReplicated(int shard) {
    List<Holder> holders = holdersByShard.getOrDefault(shard, List.of());
    return retention.kind() == SnapshotKind.TRANSACTION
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

  /** Runs a callback once: when a second site has retained a shard, or after a timeout. */
  private final class SecondSiteWait {
    private final Cancellable timeout;
    private @Nullable Runnable callback;

    SecondSiteWait(Runnable callback) {
      this.callback = callback;
      this.timeout = client.getLoop().schedule(SECOND_SITE_TIMEOUT_NANOS, this::finishWait);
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
