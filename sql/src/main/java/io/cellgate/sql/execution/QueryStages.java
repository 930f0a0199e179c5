package io.cellgate.sql.execution;

import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.plan.EncodedProgram;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.Aggregation;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.KeySpan;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.program.Projection;
import io.cellgate.sql.program.ScanArguments;
import io.cellgate.sql.spill.QueryMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * The router's part of one {@link Operation.Query}: the shards' pages, and the stages that merge,
 * group and sort their rows. Its caller sends the requests, from an event loop or a worker.
 */
public final class QueryStages implements RowSource {
  private final Operation.Query query;
  private final @Nullable Object[] parameters;
  private final QueryMemory memory;
  private final List<ShardStream> streams = new ArrayList<>();
  private final RowSource rows;

  /**
   * What one run reads.
   *
   * @param rowLimit the most rows that the caller uses
   * @param maxPageKeys limits the keys that a shard visits for one page
   * @param returnsShardRows whether the stages only merge the shards' rows or partial groups
   */
  public record Options(
      @Nullable Object[] parameters,
      NavigableMap<Integer, List<KeySpan>> spansByShard,
      long rowLimit,
      int maxPageKeys,
      boolean returnsShardRows) {}

  /** Requests, and the streams that await their pages. */
  public static final class Batch {
    private final List<ShardStream> streams = new ArrayList<>();
    private final List<ShardRequest> requests = new ArrayList<>();
    private boolean isLast = true;

    public List<ShardRequest> getRequests() {
      return requests;
    }

    public void addPages(List<Page> pages, Warnings warnings) {
      for (int index = 0; index < streams.size(); index++) {
        streams.get(index).addPage(pages.get(index), warnings);
      }
    }

    /** Returns whether only continuations of these requests can follow them. */
    boolean isLast() {
      return isLast;
    }
  }

  public QueryStages(
      Operation.Query query, Options options, ExecutionContext context, QueryMemory memory) {
    this.query = query;
    this.parameters = options.parameters;
    this.memory = memory;
    openStreams(options, context);
    RowSource shardRows =
        hasSortedPages() && streams.size() > 1
            ? new SortedMerge(streams)
            : new ShardConcatenation(streams);
    rows = options.returnsShardRows ? shardRows : addStages(shardRows, options.rowLimit);
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    return rows.pollRow();
  }

  @Override
  public boolean isFinished() {
    return rows.isFinished();
  }

  /** Returns the requests of the shards that have more rows, and room for another page. */
  public Batch createBatch() {
    Batch batch = new Batch();
    for (ShardStream stream : streams) {
      ShardRequest request = stream.getRequestToSend();
      if (request == null) {
        batch.isLast &= stream.isFinished();
      } else {
        batch.streams.add(stream);
        batch.requests.add(request);
      }
    }
    return batch;
  }

  public List<Integer> getShards() {
    return streams.stream().map(stream -> stream.shard).toList();
  }

  public void releaseMemory() {
    streams.forEach(ShardStream::releaseMemory);
  }

  private void openStreams(Options options, ExecutionContext context) {
    var spansByShard = options.spansByShard;
    EncodedProgram program = query.encodedProgram();
    PageLimits limits = program.scalePageLimits(context.getPageLimits(spansByShard.size()));
    PageLimits pageLimits =
        new PageLimits(Math.min(limits.keyCount(), options.maxPageKeys), limits.byteCount());
    @Nullable Object[] selected = program.selectParameters(parameters);
    spansByShard.forEach((shard, spans) -> {
      byte[] arguments = new ScanArguments(pageLimits, options.rowLimit, spans, selected).encode();
      streams.add(
          new ShardStream(new ShardRequest(shard, program.bytes(), arguments, null), memory));
    });
  }

  private boolean hasSortedPages() {
    Projection projection = query.projection();
    return query.program().rowOutput() instanceof Aggregation aggregation
        ? aggregation.sorted()
        : query.program().mergesByKey()
            || (projection.sorted() && !projection.sortKeys().isEmpty());
  }

  private RowSource addStages(RowSource shardRows, long rowLimit) {
    RowSource source = shardRows;
    if (query.program().rowOutput() instanceof Aggregation aggregation) {
      source = new GroupMerge(source, aggregation, query, parameters, memory);
    }
    if (query.projection().distinct()) {
      source = new DistinctFilter(source, memory);
    }
    return query.projection().sorted() ? source : new RowSort(source, rowLimit, memory);
  }
}
