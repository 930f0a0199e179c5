package io.cellgate.sql.execution;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.sql.plan.EncodedProgram;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.Aggregation;
import io.cellgate.sql.program.DeferredPages;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.program.ProgramDecoder;
import io.cellgate.sql.program.Projection;
import io.cellgate.sql.program.ScanArguments;
import io.cellgate.sql.program.UnlockProgram;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The router's part of a query: it fetches pages and pulls their rows through its stages. */
final class QueryCursor {
  private final Operation.Query query;
  private final StepwiseExecution execution;
  private final boolean endsStatement;
  private final List<ShardStream> streams = new ArrayList<>();
  private final RowSource rows;
  private final long offset;

  /** OFFSET plus LIMIT. */
  private final long endIndex;

  private @Nullable GroupMerge groups;
  private long rowIndex;
  private boolean finished;

  /** The sort key of the last row that the result needs, if shards must release locks beyond it. */
  private byte @Nullable [] lastLockedKey;

  /** {@code endsStatement} is false if the rows are the input of a write, not a client's result. */
  QueryCursor(Operation.Query query, StepwiseExecution execution, boolean endsStatement) {
    this.query = query;
    this.execution = execution;
    this.endsStatement = endsStatement;
    long absentLimit =
        endsStatement ? execution.context.environment().getSelectLimit() : Long.MAX_VALUE;
    long limit = execution.context.evaluateRowCount(query.limit(), absentLimit);
    offset = execution.context.evaluateRowCount(query.offset(), 0);
    endIndex = limit == 0 ? 0 : offset + Math.min(limit, Long.MAX_VALUE - offset);
    if (execution.context.session() instanceof Transaction transaction
        && query.program().readsSnapshot()) {
      transaction.requireSnapshot();
    }
    openStreams();
    rows = createStages();
  }

  /** Passes rows to {@code sink}, and returns false if it stopped because that is full. */
  boolean transferRows(RowSink sink) {
    while (rowIndex < endIndex) {
      if (sink.isFull()) {
        return false;
      }
      EncodedRow row = rows.pollRow();
      if (row == null) {
        if (rows.isFinished()) {
          break;
        }
        if (groups != null && groups.isPaused()) {
          yieldLoop(groups::resume);
        } else {
          fetchPages();
        }
        return true;
      }
      if (rowIndex++ >= offset) {
        sink.writeRow(row.buffer(), row.offset(), row.length());
      }
      if (rowIndex == endIndex && query.program().mergesByKey()) {
        lastLockedKey = row.sortKey();
      }
    }
    if (groups != null) {
      lastLockedKey = groups.getLowestScanKey();
    }
    // An autocommit statement is about to release all its locks.
    if (lastLockedKey == null || streams.size() == 1 || execution.context.commit()) {
      finished = true;
    } else {
      unlockSurplus(lastLockedKey);
    }
    return true;
  }

  /** Runs {@code nextStep} after the loop's I/O and timers, such as a KILL or a timeout. */
  private void yieldLoop(Runnable nextStep) {
    Callback<Runnable> callback = execution.awaitResult(Runnable::run);
    execution.context.environment().getLoop().executeAfterIo(() -> callback.onSuccess(nextStep));
  }

  private void unlockSurplus(byte[] lastSortKey) {
    boolean descending = query.route().path().descending();
    execution.sendBatch(
        streams.stream()
            .map(stream -> UnlockProgram.createRequest(stream.shard, lastSortKey, descending))
            .toList(),
        false,
        _ -> finished = true);
  }

  boolean isFinished() {
    return finished;
  }

  /** Returns FOUND_ROWS(), which includes the rows that OFFSET skipped. */
  long getRowCount() {
    return rowIndex;
  }

  private void openStreams() {
    ExecutionContext context = execution.context;
    int shardCount = query.inlineRows() == null ? context.getShardCount() : 1;
    var spansByShard = query.route().computeSpans(context.parameters(), shardCount);
    EncodedProgram program = query.encodedProgram();
    PageLimits pageLimits = program.scalePageLimits(context.getPageLimits(spansByShard.size()));
    @Nullable Object[] parameters = program.selectParameters(context.parameters());
    int pageBytes =
        spansByShard.size() > 1 ? getMaxBatchBytes() / spansByShard.size() : DeferredPages.NO_LIMIT;
    spansByShard.forEach((shard, spans) -> {
      byte[] arguments = new ScanArguments(pageLimits, endIndex, spans, parameters).encode();
      execution.memory.addBytes(arguments.length);
      ShardRequest request = new ShardRequest(shard, program.bytes(), arguments, null);
      streams.add(new ShardStream(request, pageBytes, execution.memory));
    });
  }

  private RowSource createStages() {
    Projection projection = query.projection();
    RowSource source;
    if (query.program().rowOutput() instanceof Aggregation aggregation) {
      source = combineShards(aggregation.sorted());
      groups =
          new GroupMerge(
              source, aggregation, query, execution.context.parameters(), execution.memory);
      source = groups;
    } else {
      source =
          combineShards(
              query.program().mergesByKey()
                  || (projection.sorted() && !projection.sortKeys().isEmpty()));
    }
    if (projection.distinct()) {
      source = new DistinctFilter(source, execution.memory);
    }
    int runBytes = execution.context.getPageLimits(1).byteCount();
    return projection.sorted() ? source : new RowSort(source, endIndex, runBytes, execution.memory);
  }

  private RowSource combineShards(boolean sorted) {
    return sorted && streams.size() > 1
        ? new SortedMerge(streams, execution.memory)
        : new ShardConcatenation(streams);
  }

  private int getMaxBatchBytes() {
    return execution.context.environment().getResources().getMaxBatchBytes();
  }

  /** The first batch goes to every shard, as the choice and retention of the cut require. */
  private void fetchPages() {
    long freeBytes = getMaxBatchBytes();
    List<ShardStream> fetched = new ArrayList<>(streams.size());
    List<ShardRequest> requests = new ArrayList<>(streams.size());
    boolean isLast = endsStatement;
    for (ShardStream stream : streams) {
      ShardRequest request = stream.getRequestToSend();
      if (request == null) {
        isLast &= stream.isFinished();
      } else if (stream.getMaxPageBytes() > freeBytes && !fetched.isEmpty()) {
        isLast = false;
      } else {
        freeBytes -= stream.getMaxPageBytes();
        fetched.add(stream);
        requests.add(request);
      }
    }
    Consumer<List<Page>> handler =
        pages -> {
          for (int index = 0; index < pages.size(); index++) {
            fetched.get(index).addPage(pages.get(index), execution.warnings);
          }
        };
    NavigableMap<byte[], byte[]> inlineRows = query.inlineRows();
    if (inlineRows == null) {
      execution.sendBatch(requests, isLast, handler);
    } else {
      EventLoop loop = execution.context.environment().getLoop();
      new InlineShard(inlineRows)
          .execute(
              ProgramDecoder.addScopes(query.program(), false),
              requests.getFirst(),
              loop,
              execution.awaitResult(handler));
    }
  }
}
