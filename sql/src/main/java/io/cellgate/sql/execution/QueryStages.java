package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardProgram;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.core.version.ClusterVersion;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.plan.EncodedProgram;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.Aggregation;
import io.cellgate.sql.program.DeferredPages;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.KeySpan;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.program.Projection;
import io.cellgate.sql.program.ScanArguments;
import io.cellgate.sql.program.UnlockProgram;
import io.cellgate.sql.spill.QueryMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * The router's part of one {@link Operation.Query}: the shards' pages, and the stages that merge,
 * group and sort their rows. Its caller sends the requests, from an event loop or a worker.
 */
public final class QueryStages implements RowSource {
  /** With fewer shards, short first pages would save less than another round trip costs. */
  private static final int MIN_SHARDS_FOR_SHORT_PAGES = 8;

  /** If more shards run out of rows, the order follows the shard key, and all are asked at once. */
  private static final int ON_DEMAND_BATCH_COUNT = 4;

  private final Operation.Query query;
  private final @Nullable Object[] parameters;
  private final QueryMemory memory;
  private final List<ShardStream> streams = new ArrayList<>();
  private final RowSource rows;
  private final int maxBatchBytes;
  private @Nullable GroupMerge groups;
  private byte @Nullable [] lastLockedKey;

  /** For this many more batches, only a shard that has run out of rows is asked for a page. */
  private int onDemandBatchCount;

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
      Operation.Query query,
      Options options,
      ExecutionContext context,
      QueryMemory statementMemory) {
    this.query = query;
    this.parameters = options.parameters;
    memory = statementMemory.createScope();
    maxBatchBytes = context.environment().getResources().getMaxBatchBytes();
    openStreams(options, context);
    RowSource shardRows =
        hasSortedPages() && streams.size() > 1
            ? new SortedMerge(streams, memory)
            : new ShardConcatenation(streams);
    rows = options.returnsShardRows ? shardRows : addStages(shardRows, options.rowLimit);
  }

  @Override
  public @Nullable EncodedRow pollRow() {
    EncodedRow row = rows.pollRow();
    if (row != null && groups == null) {
      recordLockedKey(row);
    }
    return row;
  }

  @Override
  public boolean isFinished() {
    return rows.isFinished();
  }

  /** Returns whether {@link #pollRow} awaits {@link #resume}, so that other work can run first. */
  boolean isPaused() {
    return groups != null && groups.isPaused();
  }

  void resume() {
    requireNonNull(groups).resume();
  }

  /**
   * Returns the requests that release the statement's locks beyond the last row that this query
   * needs, or none.
   *
   * @param hasStoppedEarly whether the caller needs no row after the last one that it polled
   */
  List<ShardRequest> createUnlockRequests(boolean hasStoppedEarly) {
    byte[] key = lastLockedKey;
    if (key == null
        || streams.size() == 1
        || !(hasStoppedEarly || query.program().rowOutput() instanceof Aggregation)) {
      return List.of();
    }
    return getShards().stream()
        .map(shard -> UnlockProgram.createRequest(shard, query.program().scans().getFirst(), key))
        .toList();
  }

  private void recordLockedKey(EncodedRow row) {
    if (!query.program().mergesByKey()) {
      return;
    }
    if (!(query.program().rowOutput() instanceof Aggregation)) {
      lastLockedKey = row.sortKey();
    } else if (lastLockedKey == null
        || Arrays.compareUnsigned(row.distinctKey(), lastLockedKey) < 0) {
      // The first row of all shards decides a MIN or MAX.
      lastLockedKey = row.distinctKey();
    }
  }

  /**
   * Returns the requests of the shards that have more rows, and room for another page. The first
   * batch goes to every shard, as the choice and retention of the cut require.
   */
  public Batch createBatch() {
    Batch batch = new Batch();
    long freeBytes = maxBatchBytes;
    boolean isOnDemand = onDemandBatchCount > 0;
    onDemandBatchCount -= isOnDemand ? 1 : 0;
    for (ShardStream stream : streams) {
      ShardRequest request = stream.getRequestToSend(isOnDemand);
      if (request == null) {
        batch.isLast &= stream.isFinished();
      } else if (stream.getMaxPageBytes() > freeBytes && !batch.streams.isEmpty()) {
        batch.isLast = false;
      } else {
        freeBytes -= stream.getMaxPageBytes();
        batch.streams.add(stream);
        batch.requests.add(request);
      }
    }
    return batch;
  }

  boolean isLocking() {
    return query.program().locking();
  }

  public List<Integer> getShards() {
    return streams.stream().map(stream -> stream.shard).toList();
  }

  public void releaseMemory() {
    memory.releaseAll();
  }

  private void openStreams(Options options, ExecutionContext context) {
    var spansByShard = options.spansByShard;
    EncodedProgram program = query.encodedProgram();
    PageLimits limits = program.scalePageLimits(context.getPageLimits(spansByShard.size()));
    PageLimits pageLimits =
        new PageLimits(Math.min(limits.keyCount(), options.maxPageKeys), limits.byteCount());
    @Nullable Object[] selected = program.selectParameters(parameters);
    int pageBytes =
        spansByShard.size() > 1 ? maxBatchBytes / spansByShard.size() : DeferredPages.NO_LIMIT;
    long firstPageRowCount = chooseFirstPageRowCount(options, context);
    onDemandBatchCount = firstPageRowCount == 0 ? 0 : ON_DEMAND_BATCH_COUNT;
    spansByShard.forEach((shard, spans) -> {
      byte[] arguments =
          new ScanArguments(
                  pageLimits,
                  options.rowLimit,
                  spans,
                  selected,
                  Warnings.UNKNOWN_ROW_NUMBER,
                  firstPageRowCount)
              .encode();
      streams.add(
          new ShardStream(
              new ShardRequest(shard, program.bytes(), arguments, null), pageBytes, memory));
    });
  }

  /**
   * Returns how many rows a shard needs for its part of a merged LIMIT, or 0 for full pages. That
   * part is a Poisson variable if the order is independent of the shard key, and exceeds the result
   * on one shard in 10,000 at most. See journal/short-first-pages.md.
   */
  private long chooseFirstPageRowCount(Options options, ExecutionContext context) {
    int shardCount = options.spansByShard.size();
    if (shardCount < MIN_SHARDS_FOR_SHORT_PAGES
        || context.session() instanceof Transaction
        || !(query.program().rowOutput() instanceof Projection projection)
        || projection.distinct()
        || !hasSortedPages()
        || !ClusterVersion.PROCESS.isActive(ClusterVersion.VERSION_9)) {
      return 0;
    }
    double meanCount = (double) options.rowLimit / shardCount;
    long rowCount = (long) Math.ceil(meanCount + 4 * Math.sqrt(meanCount) + 2);
    return rowCount < Math.min(options.rowLimit, ShardProgram.MAX_KEYS_PER_PAGE) ? rowCount : 0;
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
      groups =
          new GroupMerge(source, aggregation, query, parameters, memory, this::recordLockedKey);
      source = groups;
    }
    if (query.projection().distinct()) {
      source = new DistinctFilter(source, memory);
    }
    return query.projection().sorted() ? source : new RowSort(source, rowLimit, memory);
  }
}
