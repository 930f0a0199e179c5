package io.cellgate.backup.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.backup.BackupException;
import io.cellgate.backup.BlockingCalls;
import io.cellgate.backup.ParallelTasks;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.position.PositionClock;
import io.cellgate.core.position.PositionToken;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.core.topology.RouterSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.router.cache.ResultStore;
import io.cellgate.router.client.RoutedCluster;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.PlacementView;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.catalog.Account;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache;
import io.cellgate.sql.catalog.CatalogReader;
import io.cellgate.sql.catalog.DdlExecutor;
import io.cellgate.sql.catalog.DdlResult;
import io.cellgate.sql.catalog.EmptyTableScan;
import io.cellgate.transport.Network;
import io.cellgate.transport.multiplex.Multiplexer;
import io.cellgate.transport.netty.Credentials;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.NettyNetwork;
import io.cellgate.transport.protocol.CutRequest;
import io.cellgate.transport.protocol.ReadOptions;
import io.cellgate.transport.protocol.ReplicaRequest;
import io.cellgate.transport.protocol.Reply;
import io.cellgate.transport.protocol.Request;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs transactions on a cluster as a router does, but as the operator. Thread-safe; calls block.
 */
public final class TargetCluster implements AutoCloseable {
  private static final long LOCK_WAIT_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final long REPLICA_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final Set<Consumer<Throwable>> failureListeners = ConcurrentHashMap.newKeySet();
  private final EventLoops loops =
      new EventLoops(
          "restore-network",
          1,
          error -> failureListeners.forEach(listener -> listener.accept(error)));
  private final NettyEventLoop loop = loops.getLoops().getFirst();
  private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(2);
  private final AtomicLong position = new AtomicLong();
  private final CatalogCache catalogs = new CatalogCache();
  private final ClusterAdmin admin;
  private final NodeClient nodes;
  private final Cluster cluster;
  private final long clusterId;
  private final Duration timeout;

  /** A transaction is repeated for up to {@code timeout}. */
  public TargetCluster(ClusterConfig config, Duration timeout) {
    Topology topology = config.getTopology();
    PlacementView view = new PlacementView(config);
    Credentials credentials = ClusterAdmin.createOperatorCredentials(view);
    NettyNetwork network = new NettyNetwork(loop, credentials);
    RouterSpec spec =
        new RouterSpec(credentials.localId(), topology.getSites().getFirst(), "", 0, 0);
    PositionClock clock = new PositionClock(System::nanoTime, topology.getInitialPosition());
    ClusterMonitor monitor =
        loop.callAndWait(() ->
            new ClusterMonitor(topology, spec, id -> id, loop, network, clock, new Counters()));
    view.addListener(current -> loop.execute(() -> monitor.setTopology(current.getTopology())));
    Network endpoint =
        new Multiplexer(loop, network, topology::getProcessId).openEndpoint(spec.id());
    this.cluster =
        loop.callAndWait(() ->
            new RoutedCluster(
                monitor, loop, endpoint, new ResultStore(topology.getShardCount(), 0)));
    this.clusterId = topology.getClusterId();
    this.timeout = timeout;
    this.admin = new ClusterAdmin(view, credentials);
    this.nodes =
        new NodeClient(
            topology,
            ClusterAdmin.createOperatorCredentials(view),
            () -> admin.getConfig().getTopology());
    var _ = timer.scheduleWithFixedDelay(admin::refreshConfig, 2, 2, SECONDS);
  }

  public long getClusterId() {
    return clusterId;
  }

  public int getShardCount() {
    return cluster.getShardCount();
  }

  /** Lets replicas shorten their history until the result is cancelled. See journal/backup.md. */
  public Future<?> startBulkLoad() {
    return timer.scheduleWithFixedDelay(
        () -> nodes.sendToAll(_ -> new ReplicaRequest.ShortenHistory()),
        0,
        ReplicaRequest.RetainHistory.INTERVAL_NANOS,
        NANOSECONDS);
  }

  /** Returns a token that covers every transaction so far. */
  public String getToken() {
    return PositionToken.encode(clusterId, position.get());
  }

  /** Commits {@code requests}, which have one page each and are idempotent, as one transaction. */
  public List<Page> commitRequests(List<ShardRequest> requests) throws InterruptedException {
    return runTransaction(
        (transaction, callback) -> transaction.executeAndCommit(requests, callback));
  }

  /** Like {@link #commitRequests}, but rolls back if {@code findError} returns an error. */
  public List<Page> commitIfValid(
      List<ShardRequest> requests, Function<List<Page>, @Nullable DatabaseException> findError)
      throws InterruptedException {
    return runTransaction((transaction, callback) ->
        transaction.execute(
            requests,
            Callback.of(
                pages -> {
                  DatabaseException error = findError.apply(pages);
                  if (error == null) {
                    transaction.commit(
                        Callback.of(_ -> callback.onSuccess(pages), callback::onFailure));
                  } else {
                    callback.onFailure(error);
                  }
                },
                callback::onFailure)));
  }

  /** Like {@link #commitRequests}, but always rolls back. */
  public List<Page> executeAndRollBack(List<ShardRequest> requests) throws InterruptedException {
    return runTransaction((transaction, callback) -> transaction.execute(requests, callback));
  }

  /** Like {@link #commitRequests}, with one round trip for each of {@code batches}. */
  public void commitBatches(List<List<ShardRequest>> batches) throws InterruptedException {
    this.<List<Page>>runTransaction(
        (transaction, callback) -> executeBatches(transaction, batches.iterator(), callback));
  }

  private static void executeBatches(
      Transaction transaction,
      Iterator<List<ShardRequest>> batches,
      Callback<List<Page>> callback) {
    List<ShardRequest> batch = batches.next();
    if (batches.hasNext()) {
      transaction.execute(
          batch,
          Callback.of(_ -> executeBatches(transaction, batches, callback), callback::onFailure));
    } else {
      transaction.executeAndCommit(batch, callback);
    }
  }

  public Catalog readCatalog() throws InterruptedException {
    return runTransaction(
        (transaction, callback) -> CatalogReader.readCatalog(transaction, 0, callback));
  }

  public static BackupException createUnfinalizedError() {
    return new BackupException(
        "loading table files needs cluster version 9; run 'cellgate cluster finalize-upgrade' first");
  }

  /** Returns whether the cluster's version allows table files in its logs. */
  public boolean hasIngestion() throws InterruptedException {
    // The first request tells this process the cluster version.
    var _ = readCatalog();
    return ClusterVersion.PROCESS.isActive(ClusterVersion.VERSION_9);
  }

  /** Runs {@code statement}, which is idempotent, as root. */
  public void executeDdl(DdlStatement statement) throws InterruptedException {
    this.<DdlResult>runOnLoop(callback ->
        new DdlExecutor(cluster, loop, catalogs)
            .execute(statement, null, Account.ROOT_USER, callback));
  }

  /** Runs a catalog change, again after an error that allows it, and returns the new catalog. */
  Catalog changeCatalog(BiConsumer<DdlExecutor, Callback<Catalog>> change)
      throws InterruptedException {
    Catalog changed =
        runOnLoop(callback -> change.accept(new DdlExecutor(cluster, loop, catalogs), callback));
    position.accumulateAndGet(changed.getPosition(), Math::max);
    return changed;
  }

  boolean isTableEmpty(Catalog catalog, long tableId) throws InterruptedException {
    return runOnLoop(
        callback -> EmptyTableScan.start(cluster, catalog, tableId, position.get(), callback));
  }

  int getNodeCount() {
    return (int)
        nodes.getTopology().getReplicas().stream().map(ReplicaSpec::nodeId).distinct().count();
  }

  /** Returns the node of the primary of {@code shard}, or an empty string while it has none. */
  String getPrimaryNodeId(int shard) {
    return loop.callAndWait(() ->
        Optional.ofNullable(cluster.findReplicaId(shard, /* primary= */ true))
            .map(nodes.getTopology()::getProcessId)
            .orElse(""));
  }

  /** See {@link Cluster#acquireJobPermit}. */
  void acquireJobPermit(int shard, long costNanos) throws InterruptedException {
    this.<Boolean>runOnLoop(
        callback -> cluster.acquireJobPermit(shard, costNanos, () -> callback.onSuccess(true)));
  }

  /** Commits {@code request}, and waits until its shard's running replicas have applied it. */
  void commitOnAllReplicas(ShardRequest request) throws InterruptedException {
    long commitPosition =
        this.<Long>runTransaction((transaction, callback) ->
            transaction.executeAndCommit(
                List.of(request),
                Callback.of(
                    _ -> callback.onSuccess(transaction.getPosition()), callback::onFailure)));
    waitForReplicas(request.shard(), commitPosition);
  }

  /** Waits until the running replicas have applied every transaction so far. */
  void waitForAllReplicas() throws InterruptedException {
    ParallelTasks.runForShards(getShardCount(), shard -> waitForReplicas(shard, position.get()));
  }

  private void waitForReplicas(int shard, long commitPosition) throws InterruptedException {
    // A replica that is down or recovering answers at once.
    Request wait =
        new CutRequest.GetLogIndex(
            new ReadOptions(commitPosition, Cluster.MAX_STALENESS_NANOS, REPLICA_TIMEOUT_NANOS));
    for (Future<Reply> reply :
        nodes.getTopology().getReplicas(shard).stream()
            .map(replica -> nodes.call(replica, wait))
            .toList()) {
      ParallelTasks.getResult(reply);
    }
  }

  private <T> T runTransaction(BiConsumer<Transaction, Callback<T>> body)
      throws InterruptedException {
    return runOnLoop(callback -> startAttempt(body, callback));
  }

  private <T> T runOnLoop(Consumer<Callback<T>> startAttempt) throws InterruptedException {
    return BlockingCalls.callWithRetries(
        timeout,
        () -> {
          CompletableFuture<T> result = new CompletableFuture<>();
          Consumer<Throwable> onFailure = result::completeExceptionally;
          failureListeners.add(onFailure);
          var _ = result.whenComplete((_, _) -> failureListeners.remove(onFailure));
          loop.execute(() -> startAttempt.accept(Callback.of(result::complete, onFailure::accept)));
          return result;
        });
  }

  private <T> void startAttempt(BiConsumer<Transaction, Callback<T>> body, Callback<T> callback) {
    Transaction transaction =
        cluster.beginTransaction(new TransactionOptions(position.get(), LOCK_WAIT_TIMEOUT_NANOS));
    body.accept(
        transaction,
        Callback.of(
            value -> {
              position.accumulateAndGet(transaction.getPosition(), Math::max);
              transaction.close();
              callback.onSuccess(value);
            },
            error -> {
              transaction.close();
              callback.onFailure(error);
            }));
  }

  @Override
  public void close() {
    timer.close();
    nodes.close();
    admin.close();
    loops.close();
  }
}
