package io.cellgate.sql.catalog;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link SchemaJob} to the rows that were written before it started, on all shards in
 * parallel. One transaction lists primary keys and others lock and index those rows. Were it one
 * transaction, every write to a listed row would be a conflict, and a hot row would starve it.
 */
final class IndexBackfill {
  private static final int ROWS_PER_TRANSACTION = 256;

  /** What all replicas together spend on a row that is listed, and on one that is indexed. */
  private static final long SCAN_COST_NANOS = 4000;

  private static final long WRITE_COST_NANOS = 50_000;

  /** Fewer rows need no permit, so that a small table does not queue behind a large one. */
  private static final int MIN_THROTTLED_ROWS = 16;

  /**
   * A batch that queued for one row would block the writers of all the rows that it has locked. It
   * gives up after this and is split, down to single rows, which queue like any writer.
   */
  private static final long BATCH_LOCK_WAIT_TIMEOUT_NANOS = MILLISECONDS.toNanos(10);

  private static final int SPLIT_FACTOR = 16;

  /**
   * With this many open transactions on all shards together, the parts of a split batch run in
   * sequence. Under a range lock, one transaction per listed row would exhaust the heap.
   */
  private static final int OPEN_TRANSACTION_THRESHOLD = 4096;

  /**
   * A transaction with global entries spans many shards, so only this many shards start them at
   * once.
   */
  private static final int MAX_SHARDS_WITH_GLOBAL_ENTRIES = 8;

  /** A transaction that meets an ALTER TABLE runs again, with the new definition. */
  private static final List<ClusterError> TRANSIENT_ERRORS =
      Stream.concat(DdlExecutor.TRANSIENT_ERRORS.stream(), Stream.of(ClusterError.SCHEMA_CHANGED))
          .toList();

  private static final List<ClusterError> BATCH_TRANSIENT_ERRORS =
      TRANSIENT_ERRORS.stream().filter(error -> error != ClusterError.LOCK_WAIT_TIMEOUT).toList();

  private final DdlOperation operation;
  private final SchemaJob job;
  private final long startPosition;
  private final Callback<Result> callback;
  private final boolean writesGlobalEntries;
  private List<JobCheckpoint> checkpoints = List.of();
  private int nextShard;
  private int runningShardCount;
  private int openTransactionCount;
  private long highestPosition;
  private boolean hasRows;
  private @Nullable DatabaseException failure;

  /** The cut at {@code position} includes every entry. */
  record Result(long position, boolean hasRows) {}

  IndexBackfill(
      DdlOperation operation,
      SchemaJob job,
      boolean writesGlobalEntries,
      long startPosition,
      Callback<Result> callback) {
    this.writesGlobalEntries = writesGlobalEntries;
    this.operation = operation;
    this.job = job;
    this.startPosition = startPosition;
    this.callback = callback;
  }

  /** {@code shardCheckpoints} is empty for a new job. */
  void start(List<JobCheckpoint> shardCheckpoints) {
    checkpoints = shardCheckpoints;
    int shardCount =
        Math.min(
            operation.getShardCount(),
            writesGlobalEntries ? MAX_SHARDS_WITH_GLOBAL_ENTRIES : Integer.MAX_VALUE);
    runningShardCount = shardCount;
    nextShard = shardCount;
    for (int shard = 0; shard < shardCount; shard++) {
      startShard(shard);
    }
  }

  private static Stream<List<byte[]>> splitKeys(List<byte[]> keys, int partSize) {
    return Stream.iterate(0, first -> first < keys.size(), first -> first + partSize)
        .map(first -> keys.subList(first, Math.min(first + partSize, keys.size())));
  }

  private void startShard(int shard) {
    JobCheckpoint checkpoint =
        checkpoints.isEmpty() ? JobCheckpoint.createInitial(job.tableId()) : checkpoints.get(shard);
    new Round(shard, checkpoint.rowCount()).start(List.of(), checkpoint.key());
  }

  /** Commits {@code request}, which indexes rows, together with their global entries. */
  private void commitEntries(
      Transaction transaction, ShardRequest request, Callback<Page> callback) {
    Callback<List<Page>> onPages =
        Callback.of(
            pages -> {
              Page page = pages.getFirst();
              if (!writesGlobalEntries && page.continuation() == null) {
                callback.onSuccess(page);
              } else {
                commitAfter(
                    transaction,
                    writesGlobalEntries
                        ? BackfillPrograms.createGlobalRequests(
                            page.output(), operation.getShardCount())
                        : List.of(),
                    Callback.of(_ -> callback.onSuccess(page), callback::onFailure));
              }
            },
            callback::onFailure);
    if (writesGlobalEntries) {
      transaction.execute(List.of(request), onPages);
    } else {
      transaction.executeAndCommit(List.of(request), onPages);
    }
  }

  /** Commits after all pages of {@code requests}, which can be empty. */
  private static void commitAfter(
      Transaction transaction, List<ShardRequest> requests, Callback<Long> callback) {
    if (requests.isEmpty()) {
      transaction.commit(callback);
      return;
    }
    transaction.executeAndCommit(
        requests,
        Callback.of(
            pages -> {
              List<ShardRequest> unfinished = new ArrayList<>();
              for (int index = 0; index < pages.size(); index++) {
                byte[] continuation = pages.get(index).continuation();
                if (continuation != null) {
                  unfinished.add(requests.get(index).withContinuation(continuation));
                }
              }
              if (unfinished.isEmpty()) {
                callback.onSuccess(transaction.getPosition());
              } else {
                commitAfter(transaction, unfinished, callback);
              }
            },
            callback::onFailure));
  }

  /** Indexes one page of keys, and meanwhile lists the next. */
  private final class Round {
    private final int shard;
    private int pendingCount = 1;
    private List<byte[]> nextKeys = List.of();

    /** The rows of earlier rounds, and once this one has started, its own too. */
    private long rowCount;

    Round(int shard, long rowCount) {
      this.rowCount = rowCount;
      this.shard = shard;
    }

    void start(List<byte[]> keys, byte[] scanStart) {
      ShardRequest scan =
          BackfillPrograms.createScanRequest(
              shard,
              job,
              scanStart,
              new JobCheckpoint(keys.isEmpty() ? scanStart : keys.getFirst(), rowCount));
      rowCount += keys.size();
      hasRows |= rowCount > 0;
      runWithPermit(keys.size(), SCAN_COST_NANOS, () -> listKeys(scan));
      if (job.locksRows()) {
        splitKeys(keys, ROWS_PER_TRANSACTION)
            .forEach(batch ->
                runWithPermit(batch.size(), WRITE_COST_NANOS, () -> indexParts(List.of(batch))));
      }
      finishStep();
    }

    private void runWithPermit(int stepRowCount, long rowCostNanos, Runnable step) {
      if (stepRowCount < MIN_THROTTLED_ROWS) {
        step.run();
        return;
      }
      pendingCount++;
      operation.acquireJobPermit(
          shard,
          stepRowCount * rowCostNanos,
          () -> {
            step.run();
            finishStep();
          });
    }

    private void listKeys(ShardRequest scan) {
      this.<byte[]>runProgram(
          (transaction, attempt) -> Sessions.executeAndCommit(transaction, scan, attempt),
          output -> nextKeys = BackfillPrograms.decodeKeys(output),
          null);
    }

    /**
     * Indexes {@code parts} concurrently, up to {@link #OPEN_TRANSACTION_THRESHOLD}. Between two
     * consecutive range locks, only the rows that are already queued get indexed.
     */
    private void indexParts(List<List<byte[]>> parts) {
      if (parts.isEmpty()) {
        return;
      }
      List<byte[]> keys = parts.getFirst();
      List<List<byte[]>> laterParts = parts.subList(1, parts.size());
      boolean isConcurrent = openTransactionCount < OPEN_TRANSACTION_THRESHOLD;
      List<List<byte[]>> deferredParts = isConcurrent ? List.of() : laterParts;
      int splitSize = Math.ceilDiv(keys.size(), SPLIT_FACTOR);
      ShardRequest write = BackfillPrograms.createWriteRequest(shard, job, keys);
      this.<Page>runProgram(
          (transaction, attempt) -> commitEntries(transaction, write, attempt),
          page ->
              indexParts(
                  Stream.concat(
                          splitKeys(BackfillPrograms.listRemainingKeys(keys, page), keys.size()),
                          deferredParts.stream())
                      .toList()),
          keys.size() == 1
              ? null
              : () ->
                  indexParts(
                      Stream.concat(splitKeys(keys, splitSize), deferredParts.stream()).toList()));
      if (isConcurrent) {
        indexParts(laterParts);
      }
    }

    /** With {@code onLocked} the program does not queue for a lock: that runs instead. */
    private <T> void runProgram(
        BiConsumer<Transaction, Callback<T>> commitProgram,
        Consumer<T> acceptOutput,
        @Nullable Runnable onLocked) {
      pendingCount++;
      openTransactionCount++;
      operation.<T>runTransaction(
          startPosition,
          onLocked == null ? Sessions.LOCK_WAIT_TIMEOUT_NANOS : BATCH_LOCK_WAIT_TIMEOUT_NANOS,
          onLocked == null ? TRANSIENT_ERRORS : BATCH_TRANSIENT_ERRORS,
          (transaction, attempt) ->
              commitProgram.accept(
                  transaction,
                  Callback.of(
                      output -> {
                        highestPosition = Math.max(highestPosition, transaction.getPosition());
                        attempt.onSuccess(output);
                      },
                      attempt::onFailure)),
          Callback.of(
              output -> {
                openTransactionCount--;
                acceptOutput.accept(output);
                finishStep();
              },
              error -> {
                openTransactionCount--;
                if (onLocked != null && error.hasCode(ClusterError.LOCK_WAIT_TIMEOUT)) {
                  onLocked.run();
                } else if (failure == null) {
                  failure = error;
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
        new Round(shard, rowCount).start(nextKeys, KeyRange.getSuccessor(nextKeys.getLast()));
      } else if (failure == null && nextShard < operation.getShardCount()) {
        startShard(nextShard++);
      } else if (--runningShardCount == 0) {
        if (failure == null) {
          callback.onSuccess(new Result(highestPosition, hasRows));
        } else {
          callback.onFailure(failure);
        }
      }
    }
  }
}
