package io.cellgate.binlog;

import io.cellgate.backup.BlockingCalls;
import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.CutOptions;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.export.cut.NodeClient;
import io.cellgate.server.process.BinlogHost;
import io.cellgate.sql.catalog.BinlogSetting;
import io.cellgate.sql.catalog.Catalog;
import io.cellgate.sql.catalog.CatalogReader;
import io.cellgate.sql.catalog.LoggedTables;
import io.cellgate.sql.catalog.Sessions;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The binlog's access to its router and to the cluster. Thread-safe; calls block. */
final class BinlogContext {
  /** Longer than a failover. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(10);

  /** In the router's budgets, all readers together count as one account. */
  private static final long BUDGET_OWNER = -2;

  private final BinlogHost host;
  private final CheckpointStore store;
  private @Nullable NodeClient nodes;

  BinlogContext(BinlogHost host) {
    this.host = host;
    store =
        new CheckpointStore(request ->
            this.<List<Page>>callOnLoop(
                    callback -> {
                      Transaction transaction =
                          host.cluster()
                              .beginTransaction(new TransactionOptions(0, RETRY_TIMEOUT.toNanos()));
                      transaction.executeAndCommit(
                          List.of(request), Sessions.closeBefore(transaction, callback));
                    })
                .getFirst());
  }

  CheckpointStore getStore() {
    return store;
  }

  String getRouterId() {
    return host.routerId();
  }

  String getSite() {
    return host.site();
  }

  /** Returns the setting in the router's cached catalog, or null while the binlog is disabled. */
  @Nullable BinlogSetting findSetting() {
    return host.catalog().get().findBinlog();
  }

  /** Opens the connections at the first call, so that a disabled binlog has none. */
  synchronized NodeClient getNodes() {
    if (nodes == null) {
      nodes = new NodeClient(host.topology().get(), host.credentials(), host.topology());
    }
    return nodes;
  }

  BudgetReservation createReservation() {
    return new BudgetReservation(host.memory(), () -> BUDGET_OWNER);
  }

  /** Returns a position that covers every acknowledged write. */
  long findStrongPosition() throws InterruptedException {
    CutOptions options =
        new CutOptions(0, Cluster.MAX_STALENESS_NANOS, CutOptions.Recency.STRONG, false);
    return this.<Long>callOnLoop(
        callback -> CatalogReader.findCutPosition(host.cluster(), options, callback));
  }

  /** Returns the catalog at exactly its position, which is at least {@code minPosition}. */
  Catalog readCatalog(long minPosition) throws InterruptedException {
    return callOnLoop(callback -> {
      ShardSession cut =
          host.cluster().openCut(new CutOptions(minPosition, Cluster.MAX_STALENESS_NANOS));
      CatalogReader.readCatalog(cut, LoggedTables.SHARD, Sessions.closeBefore(cut, callback));
    });
  }

  private <T> T callOnLoop(Consumer<Callback<T>> attempt) throws InterruptedException {
    return BlockingCalls.callWithRetries(host.loop(), RETRY_TIMEOUT, attempt);
  }
}
