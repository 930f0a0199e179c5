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
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.TransactionOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The newest catalog that a router has seen. It may be out of date: table guards on the shards
 * detect that, and the statement is planned again after a refresh. Thread-safe.
 */
public final class CatalogCache {
  /** How long before its start a catalog read may miss acknowledged changes. */
  public enum Staleness {
    /** Needs a primary, or a replica that has just heard from one. */
    CURRENT(MILLISECONDS.toNanos(500)),
    /** Replicas serve it through a failover. */
    REPLICA_READ(Cluster.MAX_STALENESS_NANOS);

    private final long maxNanos;

    Staleness(long maxNanos) {
      this.maxNanos = maxNanos;
    }

    public CutOptions createCutOptions() {
      return new CutOptions(0, maxNanos);
    }
  }

  private static final long PRIMARY_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long REFRESH_TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
  private static final int MAX_REPLICA_ATTEMPTS = 3;

  /** A longer time between successful reads suggests that the router was paused. */
  private static final long MAX_READ_GAP_NANOS = SECONDS.toNanos(2);

  /** How long a resumed router may still use its site cut from before the pause. */
  private static final long CUT_UPDATE_NANOS = SECONDS.toNanos(1);

  private static final CutOptions SITE_CUT = new CutOptions(0, Cluster.MAX_STALENESS_NANOS);

  private final AtomicReference<Catalog> catalog = new AtomicReference<>(Catalog.createInitial());
  private final CatalogDownloads downloads = new CatalogDownloads(this::getCatalog);
  private final AtomicInteger dataLossCount = new AtomicInteger();
  private final Map<Staleness, ClusterTime> lastReadStarts = new ConcurrentHashMap<>();

  /** By user, for {@link #confirmAccount}. A later read of the whole catalog replaces them. */
  private final Map<String, ClusterTime> confirmationStarts = new ConcurrentHashMap<>();

  /** The highest cut at which replicas have shown the catalog. The cached one is no older. */
  private final AtomicLong confirmedPosition = new AtomicLong();

  /** The start of the first successful read after a gap, until a read is recorded again. */
  private @Nullable ClusterTime gapEnd;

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

  /**
   * Returns when the latest successful read within {@code staleness} started, or null. Its end
   * would prove nothing, since a reply can arrive after a pause.
   */
  public @Nullable ClusterTime getLastReadStart(Staleness staleness) {
    return lastReadStarts.get(staleness);
  }

  /**
   * Returns when the latest successful {@link #confirmAccount} of {@code user} started, or null.
   */
  public @Nullable ClusterTime getLastConfirmationStart(String user) {
    return confirmationStarts.get(user);
  }

  /** Returns whether the cached catalog is known to have every change up to {@code position}. */
  public boolean includesPosition(long position) {
    return position <= confirmedPosition.get();
  }

  /** Asks one random shard, and runs {@code onConfirmed} if the cached {@code user} is current. */
  public void confirmAccount(Cluster cluster, EventLoop loop, String user, Runnable onConfirmed) {
    ClusterTime start = ClusterTime.getCurrent(cluster, loop);
    Consumer<Boolean> onResult =
        isEqual -> {
          if (isEqual) {
            confirmationStarts.merge(user, start, CatalogCache::getLaterTime);
            onConfirmed.run();
          }
        };
    for (int shard : chooseShards(cluster, loop, false, 1)) {
      ShardSession session = cluster.openCut(Staleness.CURRENT.createCutOptions());
      AccountReader.compareAccount(
          session,
          shard,
          user,
          getCatalog(),
          Sessions.closeBefore(session, Callback.of(onResult, _ -> {})));
    }
  }

  /** Returns whether a read of the catalog has succeeded within the staleness of a replica read. */
  public boolean isRecent(Cluster cluster, EventLoop loop) {
    ClusterTime start = getLastReadStart(Staleness.REPLICA_READ);
    return start != null
        && ClusterTime.getCurrent(cluster, loop).getNanosSince(start)
            <= Staleness.REPLICA_READ.maxNanos;
  }

  /**
   * Reports whether the database {@code name} exists at {@code cut}. It reads only that key, so DDL
   * in doubt on other objects does not block it. The first answer of several random shards counts,
   * so a stalled shard does not either.
   */
  public void checkDatabase(
      Cluster cluster, EventLoop loop, CutOptions cut, String name, Callback<Boolean> callback) {
    List<Integer> usableShards = chooseShards(cluster, loop, false, MAX_REPLICA_ATTEMPTS);
    List<Integer> shards = usableShards.isEmpty() ? List.of(0) : usableShards;
    long cachedPosition = getCatalog().getPosition();
    AtomicBoolean isAnswered = new AtomicBoolean();
    AtomicInteger failureCount = new AtomicInteger();
    Callback<Boolean> onReply =
        Callback.of(
            exists -> {
              if (isAnswered.getAndSet(true)) {
                return;
              }
              if (exists || cut.minPosition() >= cachedPosition) {
                callback.onSuccess(exists);
              } else {
                // A cut below the cached catalog can precede the database's creation.
                CutOptions laterCut = new CutOptions(cachedPosition, cut.maxStalenessNanos());
                checkDatabase(cluster, loop, laterCut, name, callback);
              }
            },
            error -> {
              if (failureCount.incrementAndGet() == shards.size()) {
                callback.onFailure(error);
              }
            });
    for (int shard : shards) {
      readDatabaseKey(cluster.openCut(cut), shard, name, onReply);
    }
  }

  private void readDatabaseKey(
      ShardSession session, int shard, String name, Callback<Boolean> callback) {
    Consumer<List<Page>> onPages =
        pages ->
            // The initial catalog is not stored before the first DDL.
            callback.onSuccess(
                !RestorePrograms.decodeKeys(pages.getFirst().output()).isEmpty()
                    || getCatalog().getGeneration() == 0);
    session.execute(
        List.of(
            RestorePrograms.createFindRequest(shard, List.of(CatalogKeys.getDatabaseKey(name)))),
        Sessions.closeBefore(session, Callback.of(onPages, callback::onFailure)));
  }

  public static boolean hasUsableReplica(Cluster cluster, EventLoop loop) {
    return !chooseShards(cluster, loop, false, 1).isEmpty();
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
        0,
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

  /**
   * Caches the catalog that preceded DDL in doubt, if one random shard has such DDL. That counts as
   * no read, so shards still check each table and account, and no object is known to be missing.
   */
  public void loadPriorCatalog(Cluster cluster, EventLoop loop, Runnable onCompletion) {
    List<Integer> shards = chooseShards(cluster, loop, false, 1);
    if (shards.isEmpty()) {
      onCompletion.run();
      return;
    }
    ShardSession session = cluster.openCut(SITE_CUT);
    Callback<Optional<Catalog>> publish =
        Callback.of(
            prior -> {
              prior.ifPresent(this::publishCatalog);
              onCompletion.run();
            },
            _ -> onCompletion.run());
    new PriorCatalogReader(session, shards.getFirst(), Sessions.closeBefore(session, publish))
        .start();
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
    ShardSession session = cluster.openCut(cut);
    Consumer<Catalog> onCatalog =
        result -> {
          long position = Math.max(cut.minPosition(), session.getPosition());
          confirmedPosition.accumulateAndGet(position, Math::max);
          callback.onSuccess(result);
        };
    readAndClose(
        cluster,
        loop,
        session,
        cut.maxStalenessNanos(),
        shards.getFirst(),
        Callback.of(onCatalog, onFailure));
  }

  private void readAndClose(
      Cluster cluster,
      EventLoop loop,
      ShardSession session,
      long maxStalenessNanos,
      int shard,
      Callback<Catalog> onRead) {
    ClusterTime start = ClusterTime.getCurrent(cluster, loop);
    Callback<Catalog> callback =
        Callback.of(
            result -> {
              recordRead(start, maxStalenessNanos);
              onRead.onSuccess(result);
            },
            onRead::onFailure);
    Consumer<CatalogReader.Result> onResult =
        result -> {
          if (result.hasLostChanges()) {
            new DdlExecutor(cluster, loop, this).repairCatalog(callback);
          } else {
            callback.onSuccess(publishCatalog(result.newest()));
          }
        };
    CatalogReader.readSmallCatalog(
        session,
        shard,
        getCatalog(),
        Sessions.closeBefore(session, Callback.of(onResult, callback::onFailure)),
        generation ->
            downloads.awaitGeneration(
                generation,
                loop,
                onCatalog -> downloadCatalog(session, shard, onCatalog),
                Sessions.closeBefore(session, callback)));
  }

  private synchronized void recordRead(ClusterTime start, long maxStalenessNanos) {
    if (maxStalenessNanos > Staleness.CURRENT.maxNanos && mayUseOutdatedCut(start)) {
      return;
    }
    gapEnd = null;
    for (Staleness staleness : Staleness.values()) {
      if (maxStalenessNanos <= staleness.maxNanos) {
        lastReadStarts.merge(staleness, start, CatalogCache::getLaterTime);
      }
    }
    if (maxStalenessNanos <= Staleness.CURRENT.maxNanos) {
      confirmationStarts.values().removeIf(time -> start.proofTime() - time.proofTime() > 0);
    }
  }

  private static ClusterTime getLaterTime(ClusterTime left, ClusterTime right) {
    return right.proofTime() - left.proofTime() > 0 ? right : left;
  }

  /** Replicas accept a cut for 5 s, so after a shorter pause they would confirm old accounts. */
  private boolean mayUseOutdatedCut(ClusterTime start) {
    ClusterTime last = lastReadStarts.get(Staleness.REPLICA_READ);
    if (last == null || start.proofTime() - last.proofTime() <= MAX_READ_GAP_NANOS) {
      return false;
    }
    if (gapEnd == null || start.proofTime() - gapEnd.proofTime() > MAX_READ_GAP_NANOS) {
      gapEnd = start;
    }
    return start.proofTime() - gapEnd.proofTime() < CUT_UPDATE_NANOS;
  }

  private void downloadCatalog(ShardSession session, int shard, Callback<Catalog> callback) {
    CatalogReader.readCatalog(
        session,
        shard,
        getCatalog(),
        Callback.of(read -> callback.onSuccess(publishCatalog(read)), callback::onFailure));
  }

  /** Returns up to {@code limit} shards that have a usable copy, from a random one on. */
  static List<Integer> chooseShards(Cluster cluster, EventLoop loop, boolean primary, int limit) {
    int shardCount = cluster.getShardCount();
    int first = loop.getRandom().nextInt(shardCount);
    List<Integer> shards = new ArrayList<>(limit);
    for (int index = 0; index < shardCount && shards.size() < limit; index++) {
      int shard = (first + index) % shardCount;
      if (cluster.findReplicaId(shard, primary) != null) {
        shards.add(shard);
      }
    }
    return shards;
  }
}
