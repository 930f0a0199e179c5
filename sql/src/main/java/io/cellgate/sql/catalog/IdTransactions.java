package io.cellgate.sql.catalog;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Cluster;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.TransactionOptions;
import io.cellgate.sql.ast.DdlStatement;
import io.cellgate.sql.ast.TableName;
import io.cellgate.sql.schema.TableDefinition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The short transactions that change a table's {@link IdCounter}, apart from any statement's. */
record IdTransactions(Cluster cluster, EventLoop loop, CatalogCache catalogs, CatalogTable table) {
  /** Returns the valid state that preceded {@code reservation}. */
  void reserveRange(IdCounter.Reservation reservation, Callback<IdCounter> callback) {
    reserveRange(reservation, IdCounter.NOT_SCANNED, callback);
  }

  /** Each shard commits by itself, so that no generated value waits for a transaction in doubt. */
  void raiseFences(Set<Integer> shards, long fence, Callback<Long> callback) {
    Set<Integer> pendingShards = new HashSet<>(shards);
    for (int shard : shards) {
      commitRequest(
          IdCounter.createFenceRequest(table, shard, fence),
          Callback.of(
              _ -> {
                if (pendingShards.remove(shard) && pendingShards.isEmpty()) {
                  callback.onSuccess(fence);
                }
              },
              error -> {
                if (pendingShards.remove(shard)) {
                  pendingShards.clear();
                  callback.onFailure(error);
                }
              }));
    }
  }

  private void reserveRange(
      IdCounter.Reservation reservation, long scannedMaximum, Callback<IdCounter> callback) {
    Consumer<IdCounter> handleState =
        counter -> {
          switch (counter.status()) {
            case VALID -> callback.onSuccess(counter);
            case NEEDS_SCAN ->
                MaxIdScan.start(
                    cluster,
                    table,
                    catalogs.getCatalog().getPosition(),
                    Callback.of(
                        maximum -> reserveRange(reservation, maximum, callback),
                        callback::onFailure));
            case NEEDS_RESET -> resetCounter(counter, callback);
          }
        };
    commitRequest(
        IdCounter.createReserveRequest(table, cluster.getShardCount(), reservation, scannedMaximum),
        Callback.of(output -> handleState.accept(IdCounter.decode(output)), callback::onFailure));
  }

  /** Gives the table a new version, so the statement fails as after any other ALTER TABLE. */
  private void resetCounter(IdCounter counter, Callback<IdCounter> callback) {
    TableDefinition definition = table.definition();
    long start =
        Math.max(table.autoIncrementStart(), IdCounter.getSuccessor(counter.highestReserved()));
    DdlStatement alter =
        new DdlStatement.AlterTable(
            new TableName(definition.database(), definition.name()),
            false,
            List.of(new DdlStatement.SetOptions(new DdlStatement.Options(null, null, start, null))),
            false,
            "");
    DatabaseException retry =
        ClusterError.SCHEMA_CHANGED.toException(
            "The AUTO_INCREMENT counter of table '%s' was reset after a forced recovery; retry"
                .formatted(definition.name()));
    new DdlExecutor(cluster, loop, catalogs)
        .execute(
            alter,
            null,
            Account.ROOT_USER,
            Callback.of(
                _ -> callback.onFailure(retry),
                error -> callback.onFailure(translateError(error))));
  }

  private void commitRequest(ShardRequest request, Callback<byte[]> callback) {
    Sessions.executeAndCommit(
        cluster.beginTransaction(new TransactionOptions(0, Sessions.LOCK_WAIT_TIMEOUT_NANOS)),
        request,
        Callback.of(callback::onSuccess, error -> callback.onFailure(translateError(error))));
  }

  /** The statement itself has not committed, so its outcome is known. */
  private static DatabaseException translateError(DatabaseException error) {
    return error.hasCode(ClusterError.OUTCOME_UNKNOWN)
        ? ClusterError.NO_PRIMARY.toException(
            "No primary confirmed the AUTO_INCREMENT reservation; nothing was written")
        : error;
  }
}
