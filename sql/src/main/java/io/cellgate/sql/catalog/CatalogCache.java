package io.cellgate.sql.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.TransactionOptions;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The newest catalog that a router has seen. It may be out of date: table guards on the shards
 * detect that, and the statement is planned again after a refresh. Thread-safe.
 */
public final class CatalogCache {
  private static final long PRIMARY_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long REFRESH_TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final int MAX_REPLICA_ATTEMPTS = 3;

  private static final CutOptions SITE_CUT = new CutOptions(0, Cluster.MAX_STALENESS_NANOS);

  private final AtomicReference<Catalog> catalog = new AtomicReference<>(Catalog.createInitial());
  private final AtomicInteger dataLossCount = new AtomicInteger();

  /** Notes that a forced recovery may have discarded committed writes. */
  public void recordDataLoss() {
    dataLossCount.incrementAndGet();
  }

  int getDataLossCount() {
    return dataLossCount.get();
  }

  public Catalog getCatalog() {
    return requireNonNull(catalog.get());
  }

  /** Like the method below, with the site cut for the replicas. */
  public void refresh(
      Cluster cluster,
      EventLoop loop,
      Predicate<Catalog> isSufficient,
      Callback<Catalog> callback) {
    refresh(cluster, loop, SITE_CUT, isSufficient, callback);
  }

  /**
   * Reads the catalog from a primary, which has every acknowledged change. If none answers in time,
   * reads it from replicas at {@code cut}. Theirs can be 5 s old and so cannot prove that an object
   * is missing: it is returned only if {@code isSufficient} accepts it. Otherwise both reads are
   * repeated, until the refresh fails with {@link ClusterError#NO_PRIMARY}.
   */
  public void refresh(
      Cluster cluster,
      EventLoop loop,
      CutOptions cut,
      Predicate<Catalog> isSufficient,
      Callback<Catalog> callback) {
    refreshUntil(
        loop.nanoTime() + REFRESH_TIMEOUT_NANOS, cluster, loop, cut, isSufficient, callback);
  }

  private void refreshUntil(
      long deadlineNanoTime,
      Cluster cluster,
      EventLoop loop,
      CutOptions cut,
      Predicate<Catalog> isSufficient,
      Callback<Catalog> callback) {
    Consumer<Catalog> onReplicaCatalog =
        result -> {
          if (isSufficient.test(result)) {
            callback.onSuccess(result);
          } else if (loop.nanoTime() - deadlineNanoTime < 0) {
            loop.schedule(
                RETRY_DELAY_NANOS,
                () -> refreshUntil(deadlineNanoTime, cluster, loop, cut, isSufficient, callback));
          } else {
            callback.onFailure(
                ClusterError.NO_PRIMARY.toException(
                    "Refused: no primary is reachable to check for a recent change of the schema or accounts"));
          }
        };
    readFromPrimary(
        cluster,
        loop,
        callback::onSuccess,
        () ->
            refreshFromReplicas(
                cluster, loop, cut, Callback.of(onReplicaCatalog, callback::onFailure)));
  }

  /** Tries once to read the catalog, with every acknowledged change, from a random primary. */
  public void readFromPrimary(
      Cluster cluster, EventLoop loop, Consumer<Catalog> onCatalog, Runnable onUnavailable) {
    List<Integer> shards = chooseShards(cluster, loop, true, 1);
    if (shards.isEmpty()) {
      onUnavailable.run();
      return;
    }
    ShardSession session =
        cluster.beginTransaction(new TransactionOptions(0, PRIMARY_TIMEOUT_NANOS));
    Cancellable timeout = loop.schedule(PRIMARY_TIMEOUT_NANOS, session::close);
    readAndClose(
        cluster,
        loop,
        session,
        shards.getFirst(),
        Callback.of(
            result -> {
              timeout.cancel();
              onCatalog.accept(result);
            },
            _ -> {
              timeout.cancel();
              onUnavailable.run();
            }));
  }

  /** Reads the catalog at the site cut. */
  public void refreshFromReplicas(Cluster cluster, EventLoop loop, Callback<Catalog> callback) {
    refreshFromReplicas(cluster, loop, SITE_CUT, callback);
  }

  /** Returns a catalog no older than that at {@code cut}. An unchanged one costs one point read. */
  public void refreshFromReplicas(
      Cluster cluster, EventLoop loop, CutOptions cut, Callback<Catalog> callback) {
    List<Integer> shards = chooseShards(cluster, loop, false, MAX_REPLICA_ATTEMPTS);
    readFromReplicas(cluster, loop, cut, shards.isEmpty() ? List.of(0) : shards, callback);
  }

  /** Keeps {@code candidate} if it is newer than the cached catalog, and returns the newer one. */
  Catalog publishCatalog(Catalog candidate) {
    return requireNonNull(
        catalog.updateAndGet(
            cached -> candidate.getGeneration() > cached.getGeneration() ? candidate : cached));
  }

  private void readFromReplicas(
      Cluster cluster,
      EventLoop loop,
      CutOptions cut,
      List<Integer> shards,
      Callback<Catalog> callback) {
    Consumer<DatabaseException> onFailure =
        shards.size() == 1
            ? callback::onFailure
            : _ -> readFromReplicas(cluster, loop, cut, shards.subList(1, shards.size()), callback);
    readAndClose(
        cluster,
        loop,
        cluster.openCut(cut),
        shards.getFirst(),
        Callback.of(callback::onSuccess, onFailure));
  }

  private void readAndClose(
      Cluster cluster,
      EventLoop loop,
      ShardSession session,
      int shard,
      Callback<Catalog> callback) {
    Consumer<CatalogReader.Result> onResult =
        result -> {
          if (result.hasLostChanges()) {
            new DdlExecutor(cluster, loop, this).repairCatalog(callback);
          } else {
            callback.onSuccess(publishCatalog(result.newest()));
          }
        };
    CatalogReader.readStoredCatalog(
        session,
        shard,
        false,
        getCatalog(),
        Sessions.closeBefore(session, Callback.of(onResult, callback::onFailure)));
  }

  /** Returns up to {@code limit} shards that have a usable copy, from a random one on. */
  private static List<Integer> chooseShards(
      Cluster cluster, EventLoop loop, boolean primary, int limit) {
    int shardCount = cluster.getShardCount();
    int first = loop.getRandom().nextInt(shardCount);
    return IntStream.range(first, first + shardCount)
        .mapToObj(shard -> shard % shardCount)
        .filter(shard -> cluster.findReplicaId(shard, primary) != null)
        .limit(limit)
        .toList();
  }
}
