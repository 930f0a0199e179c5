package io.cellgate.sql.execution;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.ShardSession;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.Aggregation;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.KeySpan;
import io.cellgate.sql.program.ProgramDecoder;
import io.cellgate.sql.program.Projection;
import io.cellgate.sql.spill.QueryMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link Operation.Query} on the event loop. If its rows outgrow their share of memory, it
 * continues on a {@link QueryWorker}, which can spill.
 */
final class QueryCursor {
  /** A batch of all shards can have 64 MiB, and a fast client never fills the sink. */
  private static final int MAX_BYTES_PER_STEP = 256 << 10;

  /** Stands for the time that a row takes whatever its length. */
  private static final int ROW_OVERHEAD_BYTES = 128;

  private final Operation.Query query;
  private final StepwiseExecution execution;
  private final boolean endsStatement;
  private final QueryMemory memory;
  private final long offset;

  /** OFFSET plus LIMIT. */
  private final long endIndex;

  /** Null until the shards are known. */
  private @Nullable QueryStages stages;

  /** Null unless a lookup has locked entries, and each row tells its entry. */
  private @Nullable LookupLocks lookupLocks;

  private long rowIndex;
  private boolean finished;
  private @Nullable QueryWorker worker;

  /** {@code endsStatement} is false if the rows are the input of a write, not a client's result. */
  QueryCursor(Operation.Query query, StepwiseExecution execution, boolean endsStatement) {
    this.query = query;
    this.execution = execution;
    this.endsStatement = endsStatement;
    ExecutionContext context = execution.context;
    long absentLimit = endsStatement ? context.environment().getSelectLimit() : Long.MAX_VALUE;
    long limit = context.evaluateRowCount(query.limit(), absentLimit);
    offset = context.evaluateRowCount(query.offset(), 0);
    endIndex = limit == 0 ? 0 : offset + Math.min(limit, Long.MAX_VALUE - offset);
    if (context.session() instanceof Transaction transaction && query.program().readsSnapshot()) {
      transaction.requireSnapshot();
    }
    memory = execution.createCursorMemory();
    if (query.inlineRows() != null || endIndex == 0) {
      openStages(query.route().computeSpans(context.parameters(), 1), null);
    } else {
      GlobalLookup.findSpans(query.route(), context.parameters(), execution, this::openStages);
    }
  }

  private void openStages(
      NavigableMap<Integer, List<KeySpan>> spansByShard, @Nullable LookupLocks locks) {
    lookupLocks =
        query.program().mergesByKey() && query.program().rowOutput() instanceof Projection
            ? locks
            : null;
    ExecutionContext context = execution.context;
    ShardSession session = context.session();
    if (query.inlineRows() == null && session != null) {
      spansByShard.keySet().removeIf(shard -> !session.includesShard(shard));
    }
    var options =
        new QueryStages.Options(
            context.parameters(), spansByShard, endIndex, Integer.MAX_VALUE, false);
    stages = new QueryStages(query, options, context, memory);
  }

  /** Passes rows to {@code sink}, and returns false if it stopped because that is full. */
  boolean transferRows(RowSink sink) {
    if (stages == null) {
      return true;
    }
    if (worker != null) {
      boolean proceeds = worker.transferRows(sink);
      finished = worker.isFinished();
      return proceeds;
    }
    long stepBytes = 0;
    while (rowIndex < endIndex) {
      if (sink.isFull()) {
        return false;
      }
      if (endsStatement && stepBytes >= MAX_BYTES_PER_STEP) {
        yieldLoop(() -> {});
        return true;
      }
      EncodedRow row = stages.pollRow();
      if (row == null) {
        if (stages.isFinished()) {
          break;
        }
        if (!stages.isPaused()) {
          return fetchPages(stages, sink);
        }
        yieldLoop(stages::resume);
        return true;
      }
      if (lookupLocks != null) {
        lookupLocks.addUsedRow(row.sortKey());
      }
      stepBytes += ROW_OVERHEAD_BYTES + row.length();
      if (rowIndex++ >= offset) {
        sink.writeRow(row.buffer(), row.offset(), row.length());
      }
    }
    // An autocommit statement is about to release all its locks.
    List<ShardRequest> unlockRequests =
        execution.context.commit() ? List.of() : createUnlockRequests(stages);
    if (unlockRequests.isEmpty()) {
      finished = true;
    } else {
      execution.sendBatch(unlockRequests, false, _ -> finished = true);
    }
    return true;
  }

  private List<ShardRequest> createUnlockRequests(QueryStages source) {
    boolean hasStoppedEarly = rowIndex == endIndex;
    List<ShardRequest> requests = new ArrayList<>(source.createUnlockRequests(hasStoppedEarly));
    if (lookupLocks != null
        && execution.context.environment().isReadCommitted()
        && !execution.readsRowsAfterSource()) {
      requests.addAll(lookupLocks.createUnusedRequests());
    } else if (lookupLocks != null && hasStoppedEarly) {
      requests.addAll(lookupLocks.createSurplusRequests());
    }
    return requests;
  }

  /** Runs {@code nextStep} after the loop's I/O and timers, such as a KILL or a timeout. */
  private void yieldLoop(Runnable nextStep) {
    Callback<Runnable> callback = execution.awaitResult(Runnable::run);
    execution.context.environment().getLoop().executeAfterIo(() -> callback.onSuccess(nextStep));
  }

  boolean isFinished() {
    return finished;
  }

  /** Returns FOUND_ROWS(), which includes the rows that OFFSET skipped. */
  long getRowCount() {
    return rowIndex;
  }

  private boolean fetchPages(QueryStages source, RowSink sink) {
    NavigableMap<byte[], byte[]> inlineRows = query.inlineRows();
    if (inlineRows == null && retainsRows() && memory.exceedsShare()) {
      worker =
          new QueryWorker(execution, memory, null, thread -> produceRemainingRows(source, thread));
      return transferRows(sink);
    }
    QueryStages.Batch batch = source.createBatch();
    Consumer<List<Page>> handler = pages -> batch.addPages(pages, execution.warnings);
    if (inlineRows == null) {
      execution.sendBatch(batch.getRequests(), endsStatement && batch.isLast(), handler);
    } else {
      EventLoop loop = execution.context.environment().getLoop();
      new InlineShard(inlineRows)
          .execute(
              ProgramDecoder.addScopes(query.program(), false),
              batch.getRequests().getFirst(),
              loop,
              execution.awaitResult(handler));
    }
    return true;
  }

  private boolean retainsRows() {
    return !query.projection().sorted()
        || query.projection().distinct()
        || (query.program().rowOutput() instanceof Aggregation aggregation
            && !aggregation.sorted());
  }

  private void produceRemainingRows(QueryStages source, QueryWorker thread) {
    thread.readRows(
        source,
        false,
        row -> {
          if (rowIndex++ >= offset) {
            thread.writeRow(row.buffer(), row.offset(), row.length());
          }
          return rowIndex < endIndex;
        });
  }
}
