package io.cellgate.router.session;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.Counters;
import io.cellgate.mysql.MemoryBudget;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What all sessions of a router share. Every member is immutable or thread-safe. */
final class ServerState {
  final SqlServerOptions options;
  final List<LoopState> loops;
  final SessionCounters counters;
  final AccountLease accountLease;
  final ClientGate gate = new ClientGate(this);
  final CatalogCache catalogs = new CatalogCache();
  final AutoIncrementAllocator allocator = new AutoIncrementAllocator(catalogs);
  final QueryResources queryResources = QueryResources.createDefault();
  final StatementCache statements = new StatementCache();
  final SessionSettings defaultSettings;
  final MemoryBudget memoryBudget;
  final Semaphore connectionPermits;
  final Semaphore transactionPermits;
  final Semaphore longSnapshotPermits;
  final @Nullable ReadLog readLog;
  private final Account rootAccount;
  private final long startNanos;

  ServerState(SqlServerOptions options, List<SqlLoop> sqlLoops, Counters processCounters) {
    this.options = options;
    accountLease = new AccountLease(options.proofClock());
    rootAccount = new Account(Account.ROOT_USER, 0, options.rootPassword(), AccessLevel.ADMIN);
    loops =
        sqlLoops.stream().map(loop -> new LoopState(loop, options.clusterId(), catalogs)).toList();
    loops.getFirst().cluster.addDataLossListener(allocator::invalidateRanges);
    counters = new SessionCounters(processCounters);
    defaultSettings = new SessionSettings(new SystemVariables(options));
    SessionLimits limits = options.limits();
    memoryBudget = new MemoryBudget(limits.sharedMemoryBytes());
    connectionPermits = new Semaphore(limits.maxConnections());
    transactionPermits = new Semaphore(limits.maxOpenTransactions());
    longSnapshotPermits = new Semaphore(limits.maxLongSnapshots());
    Path readLogFile = options.readLog();
    readLog = readLogFile == null ? null : new ReadLog(readLogFile, counters.droppedReadLogRecords);
    startNanos = loops.getFirst().loop.nanoTime();
  }

  @Nullable Account findAccount(Catalog catalog, String user) {
    return user.equals(Account.ROOT_USER) ? rootAccount : catalog.findAccount(user);
  }

  int getConnectionCount() {
    return options.limits().maxConnections() - connectionPermits.availablePermits();
  }

  long getUptimeSeconds() {
    return Duration.ofNanos(loops.getFirst().loop.nanoTime() - startNanos).toSeconds();
  }

  /** Runs {@code visitor} on each loop in turn, and passes all its results to {@code caller}. */
  <T> void visitLoops(
      Function<LoopState, List<T>> visitor, LoopState caller, Callback<List<T>> callback) {
    CompletableFuture<List<T>> results = CompletableFuture.completedFuture(List.of());
    for (LoopState loop : loops) {
      results =
          results.thenApplyAsync(
              previous -> Stream.concat(previous.stream(), visitor.apply(loop).stream()).toList(),
              loop.loop::execute);
    }
    var _ =
        results.whenCompleteAsync(
            (result, failure) -> {
              if (failure == null) {
                callback.onSuccess(result);
              } else {
                callback.onFailure(ClusterError.INTERNAL.toException(failure.toString()));
              }
            },
            caller.loop::execute);
  }
}
