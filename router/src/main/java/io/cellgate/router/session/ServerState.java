package io.cellgate.router.session;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.SharedBudget;
import io.cellgate.mysql.DescriptorBudget;
import io.cellgate.mysql.MysqlConnection;
import io.cellgate.mysql.ProtocolError;
import io.cellgate.router.binlog.BinlogSource;
import io.cellgate.router.statistics.StatementDurations;
import io.cellgate.router.variables.SessionSettings;
import io.cellgate.router.variables.SystemVariables;
import io.cellgate.sql.ast.AccessLevel;
import io.cellgate.sql.catalog.Account;
import io.cellgate.sql.catalog.AutoIncrementAllocator;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogCache;
import io.cellgate.sql.execution.QueryResources;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What all sessions of a router share. Every member is immutable or thread-safe. */
final class ServerState {
  final SqlServerOptions options;
  final List<LoopState> loops;
  final SessionMoves moves;
  final SessionCounters counters;
  final ClientGate gate = new ClientGate(this);
  final CatalogCache catalogs = new CatalogCache();
  final CutCatalogs cutCatalogs = new CutCatalogs();
  final AutoIncrementAllocator allocator = new AutoIncrementAllocator(catalogs);
  final QueryResources queryResources;
  final StatementCache statements = new StatementCache();
  final StatementDurations statementDurations = new StatementDurations();
  final SessionSettings defaultSettings;
  final SharedBudget memoryBudget;
  final ConnectionIds connectionIds;
  final KillService kills;
  final PrivateTables privateTables;

  /** The named locks for which a {@link LockAcquisition} has a transaction running. */
  final Set<String> namesInAcquisition = ConcurrentHashMap.newKeySet();

  final DescriptorBudget descriptors = DescriptorBudget.createForProcess();
  final ClientMemory clientMemory;
  final ConnectionShares connectionShares;

  /** Of the connections, those of accounts without rights. */
  final SharedBudget restrictedConnectionPermits;

  final SharedBudget transactionPermits;
  final SharedBudget longSnapshotPermits;
  final @Nullable ReadLog readLog;

  /** Set before the server listens. */
  volatile @Nullable BinlogSource binlog;

  private final Account rootAccount;
  private final long startNanos;

  ServerState(
      SqlServerOptions options,
      List<SqlLoop> sqlLoops,
      RouterLinks links,
      Counters processCounters) {
    this.options = options;
    rootAccount = new Account(Account.ROOT_USER, 0, options.rootPassword(), AccessLevel.ADMIN);
    loops =
        IntStream.range(0, sqlLoops.size())
            .mapToObj(
                index -> new LoopState(index, sqlLoops.get(index), options.clusterId(), catalogs))
            .toList();
    moves = new SessionMoves(loops, processCounters);
    loops.getFirst().cluster.addDataLossListener(allocator::invalidateRanges);
    counters = new SessionCounters(processCounters);
    defaultSettings = new SessionSettings(new SystemVariables(options));
    SessionLimits limits = options.limits();
    clientMemory =
        new ClientMemory(
            RouterMemory.PROCESS, limits, () -> catalogs.getCatalog().estimateHeapBytes());
    memoryBudget = clientMemory.commands;
    queryResources = QueryResources.createDefault(clientMemory.queries);
    connectionShares =
        new ConnectionShares(
            () -> Math.min(limits.maxConnections(), descriptors.getConnectionCapacity()));
    restrictedConnectionPermits = new SharedBudget("connections", limits.maxConnections());
    transactionPermits =
        new SharedBudget("open read-write transactions", limits.maxOpenTransactions());
    longSnapshotPermits = new SharedBudget("long snapshots", limits.maxLongSnapshots());
    Path readLogFile = options.readLog();
    readLog = readLogFile == null ? null : new ReadLog(readLogFile, counters.droppedReadLogRecords);
    connectionIds = new ConnectionIds(links.routerIds(), options.routerId());
    kills = new KillService(this, links);
    privateTables = new PrivateTables(options.clusterId(), options.routerId());
    startNanos = loops.getFirst().loop.nanoTime();
  }

  @Nullable Account findAccount(Catalog catalog, String user) {
    return user.equals(Account.ROOT_USER) ? rootAccount : catalog.findAccount(user);
  }

  int getConnectionCount() {
    return clientMemory.getConnectionCount();
  }

  void refuseClient(MysqlConnection connection, String reason) {
    counters.refusedConnections.increment();
    connection.closeWithError(
        ProtocolError.TOO_MANY_CONNECTIONS.toException("Too many connections: " + reason));
  }

  long getUptimeSeconds() {
    return Duration.ofNanos(loops.getFirst().loop.nanoTime() - startNanos).toSeconds();
  }

  /** Runs {@code visitor} on each loop in turn, and passes all its results to {@code caller}. */
  <T> void visitLoops(
      Function<LoopState, List<T>> visitor, LoopState caller, Callback<List<T>> callback) {
    var _ =
        visitLoops(visitor)
            .whenCompleteAsync(
                (result, failure) -> {
                  if (failure == null) {
                    callback.onSuccess(result);
                  } else {
                    callback.onFailure(ClusterError.INTERNAL.toException(failure.toString()));
                  }
                },
                caller.loop::execute);
  }

  /** Runs {@code visitor} on each loop in turn, while no session moves between them. */
  <T> CompletableFuture<List<T>> visitLoops(Function<LoopState, List<T>> visitor) {
    return moves.runVisit(() -> {
      CompletableFuture<List<T>> results = CompletableFuture.completedFuture(List.of());
      for (LoopState loop : loops) {
        results =
            results.thenApplyAsync(
                previous -> Stream.concat(previous.stream(), visitor.apply(loop).stream()).toList(),
                loop.loop::execute);
      }
      return results;
    });
  }
}
