package io.cellgate.backup.restore;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.backup.ParallelTasks;
import io.cellgate.core.error.ClusterError;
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
import io.cellgate.core.topology.RouterSpec;
import io.cellgate.core.topology.Topology;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.router.cache.ResultStore;
import io.cellgate.router.client.RoutedCluster;
import io.cellgate.router.routing.ClusterMonitor;
import io.cellgate.server.admin.ClusterAdmin;
import io.cellgate.server.admin.PlacementView;
import io.cellgate.server.config.ClusterConfig;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogReader;
import io.cellgate.transport.Network;
import io.cellgate.transport.multiplex.Multiplexer;
import io.cellgate.transport.netty.Credentials;
import io.cellgate.transport.netty.EventLoops;
import io.cellgate.transport.netty.NettyEventLoop;
import io.cellgate.transport.netty.NettyNetwork;
import io.cellgate.transport.protocol.ReplicaRequest;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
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
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final long LOCK_WAIT_TIMEOUT_NANOS = SECONDS.toNanos(10);
  private static final List<ClusterError> RETRYABLE_ERRORS =
      List.of(
          ClusterError.CONFLICT,
          ClusterError.LOCK_WAIT_TIMEOUT,
          ClusterError.NOT_FRESH,
          ClusterError.OVERLOADED,
          ClusterError.NO_PRIMARY,
          ClusterError.OUTCOME_UNKNOWN);

  private final Set<Consumer<Throwable>> failureListeners = ConcurrentHashMap.newKeySet();
  private final EventLoops loops =
      new EventLoops(
          "restore-network",
          1,
          error -> failureListeners.forEach(listener -> listener.accept(error)));
  private final NettyEventLoop loop = loops.getLoops().getFirst();
  private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(2);
  private final AtomicLong position = new AtomicLong();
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

  int getShardCount() {
    return cluster.getShardCount();
  }

  /** Lets replicas shorten their history until the result is cancelled. See journal/backup.md. */
  Future<?> startBulkLoad() {
    return timer.scheduleWithFixedDelay(
        () -> nodes.sendToAll(_ -> new ReplicaRequest.ShortenHistory()),
        0,
        ReplicaRequest.RetainHistory.INTERVAL_NANOS,
        NANOSECONDS);
  }

  /** Returns a token that covers every transaction so far. */
  String getToken() {
    return PositionToken.encode(clusterId, position.get());
  }

  /** Commits {@code requests}, which have one page each and are idempotent, as one transaction. */
  List<Page> commitRequests(List<ShardRequest> requests) throws InterruptedException {
    return runTransaction(
        (transaction, callback) -> transaction.executeAndCommit(requests, callback));
  }

  /** Like {@link #commitRequests}, but rolls back if {@code findError} returns an error. */
  List<Page> commitIfValid(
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
  List<Page> executeAndRollBack(List<ShardRequest> requests) throws InterruptedException {
    return runTransaction((transaction, callback) -> transaction.execute(requests, callback));
  }

  /** Like {@link #commitRequests}, with one round trip for each of {@code batches}. */
  void commitBatches(List<List<ShardRequest>> batches) throws InterruptedException {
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

  Catalog readCatalog() throws InterruptedException {
    return runTransaction(
        (transaction, callback) -> CatalogReader.readCatalog(transaction, 0, callback));
  }

  private <T> T runTransaction(BiConsumer<Transaction, Callback<T>> body)
      throws InterruptedException {
    long startNanoTime = System.nanoTime();
    while (true) {
      CompletableFuture<T> result = new CompletableFuture<>();
      Consumer<Throwable> onFailure = result::completeExceptionally;
      failureListeners.add(onFailure);
      loop.execute(() -> startAttempt(body, result));
      try {
        return ParallelTasks.getResult(result);
      } catch (DatabaseException error) {
        if (RETRYABLE_ERRORS.stream().noneMatch(error::hasCode)
            || System.nanoTime() - startNanoTime > timeout.toNanos()) {
          throw error;
        }
        Thread.sleep(RETRY_DELAY);
      } finally {
        failureListeners.remove(onFailure);
      }
    }
  }

  private <T> void startAttempt(
      BiConsumer<Transaction, Callback<T>> body, CompletableFuture<T> result) {
    Transaction transaction =
        cluster.beginTransaction(new TransactionOptions(position.get(), LOCK_WAIT_TIMEOUT_NANOS));
    body.accept(
        transaction,
        Callback.of(
            value -> {
              position.accumulateAndGet(transaction.getPosition(), Math::max);
              transaction.close();
              result.complete(value);
            },
            error -> {
              transaction.close();
              result.completeExceptionally(error);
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
