package io.cellgate.router.session;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.cellgate.core.codec.ByteKey;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.Footprint;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.core.shard.NamedCut;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.sql.program.ProgramDecoder;
import io.cellgate.sql.testing.MemoryCluster;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A {@link MemoryCluster} that records the sessions of client statements and injects failures. */
final class ObservedCluster implements Cluster {
  enum Kind {
    CUT,
    LONG_SNAPSHOT,
    TRANSACTION
  }

  /** {@code limitNanos} is the staleness bound, or the lock wait timeout of a transaction. */
  record Opening(Kind kind, long minPosition, long limitNanos) {}

  /** The sessions that ran a statement's program, and all long snapshots, oldest first. */
  final List<Opening> openings = new CopyOnWriteArrayList<>();

  final List<IsolationLevel> isolationLevels = new CopyOnWriteArrayList<>();
  final AtomicInteger openSessionCount = new AtomicInteger();
  final AtomicInteger batchCount = new AtomicInteger();
  final AtomicInteger clockCheckCount = new AtomicInteger();
  final AtomicInteger longSnapshotCount = new AtomicInteger();

  /** Each fails one batch, and rolls its transaction back. */
  final Queue<ClusterError> failures = new ConcurrentLinkedQueue<>();

  /** While not null, it fails each read of the catalog or an id counter outside a long snapshot. */
  volatile ClusterError catalogFailure;

  volatile ClusterError longSnapshotFailure;

  /** If not null, it gets the action that answers the next commit of DDL. */
  volatile Consumer<Runnable> onCatalogChange;

  /** While not null, it fails each batch of a client's session, which stays open. */
  volatile ClusterError declaredStatementFailure;

  /** While not null, it is asked before each batch and commit for an error that fails it. */
  volatile Supplier<ClusterError> failureSource;

  volatile boolean isCutOff;

  /** Raising it ages the cached catalog, as a pause of the router does. */
  final AtomicLong missedNanos = new AtomicLong();

  /**
   * The length of a suspension that the next clock check or statement's batch adds to {@link
   * #missedNanos}.
   */
  final AtomicLong hiddenNanos = new AtomicLong();

  /** Raising it moves the router's cut, as the end of a partition does. */
  volatile long cutOffset;

  /** While true, only replicas with the full staleness bound answer reads of the catalog. */
  volatile boolean lacksPrimaries;

  /** While true, every read of the catalog's generation waits, as it does for DDL in doubt. */
  volatile boolean hasDdlInDoubt;

  /** The shard that answers no read of the catalog, or -1. */
  volatile int stalledShard = -1;

  /** While true, such a read waits in {@link #delayedCatalogReads} instead. */
  volatile boolean delaysCatalogReads;

  /** Each resumes one read on the loop. */
  final Queue<Runnable> delayedCatalogReads = new ConcurrentLinkedQueue<>();

  /** If not null, it fails the next batch that continues a scan, after its first page. */
  volatile ClusterError laterPageFailure;

  /** The error with which a blocked batch ends when its statement is cancelled. */
  volatile ClusterError cancellationError = ClusterError.INTERRUPTED;

  /** Each fails one COMMIT. */
  final Queue<ClusterError> commitFailures = new ConcurrentLinkedQueue<>();

  /** If not null, it runs after each successful COMMIT, whose caller then gets no result. */
  volatile Runnable onUnacknowledgedCommit;

  /**
   * While true, a COMMIT keeps its locks on catalog keys, survives its connection, and waits in
   * {@link #delayedCommits}.
   */
  volatile boolean delaysCommits;

  final Queue<Runnable> delayedCommits = new ConcurrentLinkedQueue<>();

  /** If true, the next batch of a client's session on catalog keys locks them, and gets 1205. */
  volatile boolean failsAfterCatalogLocks;

  /** The number of batches on catalog keys after which a transaction has kept its locks. */
  final AtomicInteger lockingCatalogBatchCount = new AtomicInteger();

  /** While true, a batch waits until it is cancelled, as if for a lock. */
  volatile boolean blocksBatches;

  /** Log indexes are unavailable below this position. */
  volatile long historyStartPosition;

  /** Replies above this position wait in {@link #heldReplies}. */
  volatile long closedPosition = Long.MAX_VALUE;

  final Queue<Runnable> heldReplies = new ConcurrentLinkedQueue<>();

  /** The sessions whose locks on catalog keys block other sessions. */
  private final Set<ObservedSession> lockHolders = new HashSet<>();

  private final Queue<Runnable> lockWaiters = new ArrayDeque<>();
  private final Map<String, NamedCut> namedCuts = new ConcurrentHashMap<>();
  private final EventLoop loop;
  private final MemoryCluster cluster;

  ObservedCluster(EventLoop loop) {
    this(loop, new MemoryCluster(3, new ProgramDecoder(), loop::execute));
  }

  private ObservedCluster(EventLoop loop, MemoryCluster cluster) {
    this.loop = loop;
    this.cluster = cluster;
  }

  /** Returns the same data with separate records and failures, for another router. */
  ObservedCluster createView() {
    return new ObservedCluster(loop, cluster);
  }

  /** Sets {@link #hasDdlInDoubt}, and lets shards serve the catalog that preceded the DDL. */
  void leaveDdlInDoubt() {
    hasDdlInDoubt = true;
    cluster.hasUndecidedWrites = true;
  }

  List<Kind> takeOpenedKinds() {
    List<Kind> kinds = openings.stream().map(Opening::kind).toList();
    openings.clear();
    return kinds;
  }

  @Override
  public boolean isCutOff() {
    return isCutOff;
  }

  @Override
  public boolean isRecovering() {
    return false;
  }

  @Override
  public int getShardCount() {
    return cluster.getShardCount();
  }

  @Override
  public ShardSession openCut(CutOptions options) {
    return new ObservedSession(
        cluster.openCut(options),
        new Opening(Kind.CUT, options.minPosition(), options.maxStalenessNanos()));
  }

  @Override
  public void openLongSnapshot(CutOptions options, Callback<ShardSession> callback) {
    longSnapshotCount.incrementAndGet();
    ClusterError failure = longSnapshotFailure;
    if (failure != null) {
      callback.onFailure(failure.toException("injected"));
      return;
    }
    Opening opening =
        new Opening(Kind.LONG_SNAPSHOT, options.minPosition(), options.maxStalenessNanos());
    cluster.openLongSnapshot(
        options,
        Callback.of(
            session -> callback.onSuccess(new ObservedSession(session, opening)),
            callback::onFailure));
  }

  /** Retains the present state as the cut {@code name}. */
  void createNamedCut(String name) {
    CompletableFuture<ShardSession> opened = new CompletableFuture<>();
    loop.execute(() ->
        cluster.openLongSnapshot(
            new CutOptions(0, MAX_STALENESS_NANOS),
            Callback.of(opened::complete, opened::completeExceptionally)));
    namedCuts.put(name, new RetainedCut(opened.join()));
  }

  @Override
  public void findNamedCut(String name, Callback<NamedCut> callback) {
    callback.onSuccess(namedCuts.get(name));
  }

  @Override
  public Transaction beginTransaction(TransactionOptions options) {
    isolationLevels.add(options.isolation());
    return new ObservedSession(
        cluster.beginTransaction(options),
        new Opening(Kind.TRANSACTION, options.minPosition(), options.lockWaitTimeoutNanos()));
  }

  int countKeys() {
    return CompletableFuture.supplyAsync(
            () ->
                IntStream.range(0, getShardCount())
                    .map(shard -> cluster.getEntries(shard).size())
                    .sum(),
            loop::execute)
        .join();
  }

  void advancePosition(long distance) {
    cluster.advancePosition(distance);
  }

  @Override
  public long chooseCut(long minPosition) {
    return cluster.chooseCut(minPosition) + cutOffset;
  }

  @Override
  public boolean isHoldRequired(long position) {
    return position > closedPosition;
  }

  @Override
  public void holdReply(long position, Runnable reply) {
    heldReplies.add(() -> loop.execute(reply));
  }

  @Override
  public long getMissedNanos() {
    return missedNanos.get();
  }

  @Override
  public void checkClock(Consumer<Boolean> callback) {
    clockCheckCount.incrementAndGet();
    loop.execute(() -> {
      revealSuspension();
      callback.accept(true);
    });
  }

  private void revealSuspension() {
    missedNanos.addAndGet(hiddenNanos.getAndSet(0));
  }

  @Override
  public void getLogIndexes(long position, Callback<List<Long>> callback) {
    if (position < historyStartPosition) {
      callback.onFailure(ClusterError.NOT_FRESH.toException("older than the history"));
    } else {
      cluster.getLogIndexes(position, callback);
    }
  }

  @Override
  public String findReplicaId(int shard, boolean primary) {
    return cluster.findReplicaId(shard, primary);
  }

  private record RetainedCut(ShardSession snapshot) implements NamedCut, ShardSession {
    @Override
    public ShardSession openSession() {
      return this;
    }

    @Override
    public long getPosition() {
      return snapshot.getPosition();
    }

    @Override
    public void execute(List<ShardRequest> requests, Callback<List<Page>> callback) {
      snapshot.execute(requests, callback);
    }

    @Override
    public void getLogIndexes(Callback<List<Long>> callback) {
      callback.onSuccess(List.of());
    }

    @Override
    public void close() {}
  }

  private final class ObservedSession implements Transaction {
    private final ShardSession session;
    private final Opening opening;
    private boolean isRecorded;
    private boolean isCommitDelayed;
    private final Set<ByteKey> catalogKeys = new HashSet<>();
    private boolean hasDeclaredStatement;
    private Callback<List<Page>> blockedBatch;
    private ReadListener readListener = (_, _, _) -> {};

    ObservedSession(ShardSession session, Opening opening) {
      this.session = session;
      this.opening = opening;
    }

    private Transaction getTransaction() {
      return (Transaction) session;
    }

    @Override
    public void beginStatement(Footprint footprint) {
      hasDeclaredStatement = true;
    }

    @Override
    public void execute(List<ShardRequest> requests, Callback<List<Page>> callback) {
      if (opening.kind() == Kind.TRANSACTION && isCatalogProgram(requests)) {
        lockingCatalogBatchCount.incrementAndGet();
        requests.forEach(request -> catalogKeys.add(new ByteKey(request.arguments())));
        if (failsAfterCatalogLocks && hasDeclaredStatement) {
          failsAfterCatalogLocks = false;
          lockHolders.add(this);
          callback.onFailure(ClusterError.LOCK_WAIT_TIMEOUT.toException("injected"));
          return;
        }
      }
      if (!tryWaitForLocks(requests, callback, () -> execute(requests, callback))) {
        runBatch(requests, callback, () -> session.execute(requests, callback));
      }
    }

    private boolean tryWaitForLocks(
        List<ShardRequest> requests, Callback<List<Page>> callback, Runnable retry) {
      if (lockHolders.stream()
          .noneMatch(holder -> !equals(holder) && requests.stream().anyMatch(holder::blocks))) {
        return false;
      }
      lockWaiters.add(retry);
      loop.schedule(
          opening.limitNanos(),
          () -> {
            if (lockWaiters.remove(retry)) {
              callback.onFailure(ClusterError.LOCK_WAIT_TIMEOUT.toException("timed out"));
            }
          });
      return true;
    }

    /** The arguments of a named lock's read or write contain its key. */
    private boolean blocks(ShardRequest request) {
      String arguments = new String(request.arguments(), ISO_8859_1);
      return catalogKeys.stream()
          .anyMatch(key -> arguments.contains(new String(key.bytes(), ISO_8859_1)));
    }

    private void releaseLocks() {
      if (lockHolders.remove(this)) {
        List<Runnable> waiters = List.copyOf(lockWaiters);
        lockWaiters.clear();
        waiters.forEach(Runnable::run);
      }
    }

    @Override
    public void executeAndCommit(List<ShardRequest> requests, Callback<List<Page>> callback) {
      if (tryWaitForLocks(requests, callback, () -> executeAndCommit(requests, callback))) {
        return;
      }
      runBatch(
          requests,
          callback,
          () -> getTransaction().executeAndCommit(requests, interceptCommit(requests, callback)));
    }

    private Callback<List<Page>> interceptCommit(
        List<ShardRequest> requests, Callback<List<Page>> callback) {
      if (!isCatalogProgram(requests) || requests.size() < getShardCount()) {
        return callback;
      }
      Consumer<Runnable> hook = onCatalogChange;
      onCatalogChange = null;
      return hook == null
          ? callback
          : Callback.of(
              pages -> hook.accept(() -> loop.execute(() -> callback.onSuccess(pages))),
              callback::onFailure);
    }

    @Override
    public void commit(Callback<Long> callback) {
      if (injectFailure(callback)) {
        return;
      }
      ClusterError failure = commitFailures.poll();
      if (delaysCommits) {
        isCommitDelayed = true;
        lockHolders.add(this);
        Runnable finish =
            () -> {
              getTransaction().commit(callback);
              releaseLocks();
            };
        delayedCommits.add(() -> loop.execute(finish));
      } else if (failure == null) {
        Runnable hook = onUnacknowledgedCommit;
        getTransaction()
            .commit(hook == null ? callback : Callback.of(_ -> hook.run(), callback::onFailure));
      } else {
        session.close();
        callback.onFailure(failure.toException("injected"));
      }
    }

    @Override
    public int createSavepoint() {
      return getTransaction().createSavepoint();
    }

    @Override
    public void rollbackTo(int savepoint) {
      getTransaction().rollbackTo(savepoint);
    }

    @Override
    public boolean isActive() {
      return !isCommitDelayed && getTransaction().isActive();
    }

    @Override
    public long getPosition() {
      return session.getPosition();
    }

    @Override
    public void setReadListener(ReadListener listener) {
      readListener = listener;
    }

    @Override
    public void close() {
      if (!isCommitDelayed) {
        session.close();
        releaseLocks();
      }
      if (isRecorded) {
        isRecorded = false;
        openSessionCount.decrementAndGet();
      }
      cancelStatement();
    }

    @Override
    public void cancelStatement() {
      Callback<List<Page>> interrupted = blockedBatch;
      blockedBatch = null;
      if (interrupted != null) {
        interrupted.onFailure(cancellationError.toException("interrupted"));
      }
    }

    private void runBatch(
        List<ShardRequest> requests, Callback<List<Page>> callback, Runnable batch) {
      boolean needsPrimary =
          opening.kind() == Kind.TRANSACTION || opening.limitNanos() < MAX_STALENESS_NANOS;
      boolean isDelayed =
          delaysCatalogReads
              || (hasDdlInDoubt && Arrays.equals(requests.getFirst().program(), new byte[] {0, 0}))
              || (lacksPrimaries && needsPrimary)
              || requests.getFirst().shard() == stalledShard;
      if (isDelayed && isCatalogProgram(requests)) {
        delayedCatalogReads.add(() -> loop.execute(batch));
      } else if (admitBatch(requests, callback)) {
        if (hasDeclaredStatement) {
          revealSuspension();
        }
        batch.run();
      }
    }

    private static boolean isCatalogProgram(List<ShardRequest> requests) {
      return requests.getFirst().program()[0] == 0;
    }

    private boolean injectFailure(Callback<?> callback) {
      Supplier<ClusterError> source = failureSource;
      ClusterError failure = source == null ? null : source.get();
      if (failure != null) {
        if (opening.kind() == Kind.TRANSACTION) {
          session.close();
        }
        callback.onFailure(failure.toException("injected"));
      }
      return failure != null;
    }

    private boolean admitBatch(List<ShardRequest> requests, Callback<List<Page>> callback) {
      if (injectFailure(callback)) {
        return false;
      }
      ClusterError statementFailure = declaredStatementFailure;
      if (hasDeclaredStatement && statementFailure != null) {
        callback.onFailure(statementFailure.toException("injected"));
        return false;
      }
      if (isCatalogProgram(requests)) {
        ClusterError failure = opening.kind() == Kind.LONG_SNAPSHOT ? null : catalogFailure;
        if (failure != null) {
          callback.onFailure(failure.toException("injected"));
        }
        return failure == null;
      }
      if (!isRecorded) {
        isRecorded = true;
        openings.add(opening);
        openSessionCount.incrementAndGet();
      }
      boolean isBlocked = blocksBatches;
      batchCount.incrementAndGet();
      ClusterError failure = failures.poll();
      if (laterPageFailure != null && requests.getFirst().continuation() != null) {
        failure = laterPageFailure;
        laterPageFailure = null;
      }
      if (failure != null) {
        if (opening.kind() == Kind.TRANSACTION) {
          session.close();
        }
        callback.onFailure(failure.toException("injected"));
        return false;
      }
      blockedBatch = isBlocked ? callback : null;
      requests.forEach(request -> readListener.onRead(request.shard(), "copy", chooseCut(0)));
      return !isBlocked;
    }
  }
}
