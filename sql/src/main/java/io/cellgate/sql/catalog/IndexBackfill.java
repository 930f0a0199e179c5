package io.cellgate.sql.catalog;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds index entries for the rows that were written before the indexes existed, on all shards in
 * parallel. One transaction lists primary keys and others lock and index those rows. Were it one
 * transaction, every write to a listed row would be a conflict, and a hot row would starve it.
 */
final class IndexBackfill {
  private static final int ROWS_PER_TRANSACTION = 256;

  private final DdlOperation operation;
  private final IndexBuild build;
  private final long startPosition;
  private final Callback<Long> callback;
  private int runningShardCount;
  private long highestPosition;
  private @Nullable DatabaseException failure;

  /** {@code callback} gets a position whose cut includes every entry. */
  IndexBackfill(
      DdlOperation operation, IndexBuild build, long startPosition, Callback<Long> callback) {
    this.operation = operation;
    this.build = build;
    this.startPosition = startPosition;
    this.callback = callback;
  }

  void start() {
    runningShardCount = operation.getShardCount();
    byte[] firstKey = Keys.getIndexPrefix(build.table().id(), IndexDefinition.PRIMARY_ID);
    for (int shard = 0; shard < operation.getShardCount(); shard++) {
      new Round(shard).start(List.of(), firstKey);
    }
  }

  /** Indexes one page of keys, and meanwhile lists the next. */
  private final class Round {
    private final int shard;
    private int pendingCount = 1;
    private List<byte[]> nextKeys = List.of();

    Round(int shard) {
      this.shard = shard;
    }

    void start(List<byte[]> keys, byte[] scanStart) {
      runProgram(
          BackfillPrograms.createScanRequest(shard, build, scanStart),
          output -> nextKeys = BackfillPrograms.decodeKeys(output));
      for (int first = 0; first < keys.size(); first += ROWS_PER_TRANSACTION) {
        runProgram(
            BackfillPrograms.createWriteRequest(
                shard,
                build,
                keys.subList(first, Math.min(first + ROWS_PER_TRANSACTION, keys.size()))),
            _ -> {});
      }
      finishStep();
    }

    private void runProgram(ShardRequest request, Consumer<byte[]> acceptOutput) {
      pendingCount++;
      operation.<byte[]>runTransaction(
          startPosition,
          DdlExecutor.TRANSIENT_ERRORS,
          (transaction, attempt) ->
              Sessions.executeAndCommit(
                  transaction,
                  request,
                  Callback.of(
                      output -> {
                        highestPosition = Math.max(highestPosition, transaction.getPosition());
                        attempt.onSuccess(output);
                      },
                      attempt::onFailure)),
          Callback.of(
              output -> {
                acceptOutput.accept(output);
                finishStep();
              },
              error -> {
                if (failure == null) {
                  failure =
                      error.hasCode(ClusterError.SCHEMA_CHANGED)
                          ? CatalogEditor.createDroppedBuildError(build)
                          : error;
                  operation.cancel();
                }
                finishStep();
              }));
    }

    private void finishStep() {
      if (--pendingCount > 0) {
        return;
      }
      if (failure == null && !nextKeys.isEmpty()) {
        new Round(shard).start(nextKeys, KeyRange.getSuccessor(nextKeys.getLast()));
      } else if (--runningShardCount == 0) {
        if (failure == null) {
          callback.onSuccess(highestPosition);
        } else {
          callback.onFailure(failure);
        }
      }
    }
  }
}
