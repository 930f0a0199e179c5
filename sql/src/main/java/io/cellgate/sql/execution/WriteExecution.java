package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.catalog.StatementIds;
import io.cellgate.sql.plan.EncodedProgram;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.KeySpan;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.program.ScanArguments;
import io.cellgate.sql.program.WriteResult;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Collects the requests of a write, and then sends each shard's requests in order. The last batch
 * also commits, so an autocommit write that fits one page of one shard is a single request.
 */
abstract class WriteExecution extends StepwiseExecution {
  /** Stands for the shard of a {@link RouterWrite}, whose pages run in order like one shard's. */
  static final int ALL_SHARDS = -1;

  final TableDefinition table;

  private final NavigableMap<Integer, Deque<ShardRequest>> requestsByShard = new TreeMap<>();
  private final Deque<RouterWrite> routerWrites = new ArrayDeque<>(0);
  private final List<Long> unclaimedIds = new ArrayList<>(0);
  private @Nullable StatementIds statementIds;
  private @Nullable DatabaseException rowError;
  private long changedRows;
  private long matchedRows;
  private boolean prepared;
  private boolean isCommitDeferred;

  WriteExecution(
      TableDefinition table, ExecutionContext context, Callback<StatementResult> callback) {
    super(context, callback);
    this.table = table;
    warnings.setStrict(true);
  }

  /** Returns true once it has added all requests. Any call may start an operation. */
  abstract boolean prepareRequests();

  /**
   * Takes one page's output, and returns the AUTO_INCREMENT values to claim before the commit. A
   * negated one is only locked.
   */
  List<Long> addOutput(int shard, ByteReader output) {
    WriteResult result = WriteResult.readFrom(output);
    changedRows += result.changedRows();
    matchedRows += result.matchedRows();
    if (rowError == null) {
      rowError = result.failure();
    }
    return result.unclaimedIds();
  }

  /** Called after all requests have returned, with the values from {@link #addOutput}. */
  List<Long> selectIdsToClaim(List<Long> writtenIds) {
    return writtenIds;
  }

  /** Called before a deferred commit. Returns true if {@link #prepareRequests} must run again. */
  boolean rollBackForRepetition() {
    return false;
  }

  /** Returns whether a row has failed the statement, which {@link #finishStatement} reports. */
  boolean hasFailedRow() {
    return false;
  }

  /** Called once, after all requests have returned. It can throw only before the commit. */
  StatementResult finishStatement() {
    return StatementResult.ofModification(changedRows, matchedRows);
  }

  /** Tries all the added requests at once. {@code result} is what they return unless one fails. */
  final void tryCommitDirectly(StatementResult result) {
    List<ShardRequest> requests =
        routerWrites.size() == 1
            ? routerWrites.getFirst().createOptimisticRequests()
            : requestsByShard.values().stream().flatMap(Deque::stream).toList();
    if (!requests.isEmpty()) {
      tryCommitDirectly(requests, result);
    }
  }

  final void deferCommit() {
    isCommitDeferred = true;
  }

  final void addRequest(int shard, EncodedProgram program, byte[] arguments) {
    memory.addBytes(arguments.length);
    requestsByShard
        .computeIfAbsent(shard, _ -> new ArrayDeque<>(1))
        .add(new ShardRequest(shard, program.bytes(), arguments, null));
  }

  final void addScanRequest(
      int shard, EncodedProgram program, List<KeySpan> spans, long rowLimit, long firstRowNumber) {
    @Nullable Object[] parameters = program.selectParameters(context.parameters());
    addRequest(
        shard,
        program,
        new ScanArguments(getPageLimits(program), rowLimit, spans, parameters, firstRowNumber, 0)
            .encode());
  }

  final void addRouterWrite(
      Operation.RouterTarget target, boolean isStrict, RouterWrite.Computation computation) {
    routerWrites.add(new RouterWrite(this, target, isStrict, computation));
  }

  final void discardRequests(int shard) {
    routerWrites.clear();
    requestsByShard.remove(shard);
  }

  final PageLimits getPageLimits(EncodedProgram program) {
    return program.scalePageLimits(context.getPageLimits(1));
  }

  /** Returns how many rows of {@code table} one page of {@code program} writes. */
  final int getRowsPerPage(EncodedProgram program, TableDefinition table) {
    return Math.ceilDiv(getPageLimits(program).keyCount(), table.indexes().size());
  }

  /** A page ends with the row that reaches either limit. */
  static <T> List<List<T>> splitIntoPages(
      List<T> rows, int maxRowCount, long maxByteCount, ToLongFunction<T> computeBytes) {
    List<List<T>> pages = new ArrayList<>(1);
    int start = 0;
    long byteCount = 0;
    for (int end = 1; end <= rows.size(); end++) {
      byteCount += computeBytes.applyAsLong(rows.get(end - 1));
      if (end == rows.size() || end - start == maxRowCount || byteCount >= maxByteCount) {
        pages.add(rows.subList(start, end));
        start = end;
        byteCount = 0;
      }
    }
    return pages;
  }

  final StatementIds getStatementIds() {
    if (statementIds == null) {
      StatementEnvironment environment = context.environment();
      statementIds =
          environment
              .getAllocator()
              .beginStatement(environment.getCluster(), environment.getLoop(), table);
    }
    return statementIds;
  }

  @Override
  final boolean runStep() {
    if (!prepared) {
      prepared = prepareRequests();
    } else if (rowError == null && !requestsByShard.isEmpty()) {
      sendNextRequests();
    } else if (rowError == null && !routerWrites.isEmpty()) {
      routerWrites
          .getFirst()
          .sendNextBatch(routerWrites.size() == 1 && !isCommitDeferred, this::finishRouterWrite);
    } else if (!unclaimedIds.isEmpty()) {
      claimWrittenIds();
    } else if (rowError != null) {
      throw rowError;
    } else if (rollBackForRepetition()) {
      prepared = false;
      isCommitDeferred = false;
    } else if (!hasFailedRow() && context.getTransaction().getDeferredPosition() > 0) {
      context.getTransaction().moveSnapshot(awaitResult(_ -> {}));
    } else {
      complete(finishStatement());
    }
    return true;
  }

  private void claimWrittenIds() {
    List<Long> ids = selectIdsToClaim(List.copyOf(unclaimedIds));
    unclaimedIds.clear();
    if (!ids.isEmpty()) {
      getStatementIds().claimWrittenIds(ids, awaitIds(_ -> {}));
    }
  }

  private void sendNextRequests() {
    List<ShardRequest> batch = new ArrayList<>(requestsByShard.size());
    requestsByShard.values().forEach(requests -> batch.add(requests.removeFirst()));
    requestsByShard.values().removeIf(Deque::isEmpty);
    sendBatch(
        batch, requestsByShard.isEmpty() && !isCommitDeferred, pages -> addPages(batch, pages));
  }

  private void addPages(List<ShardRequest> batch, List<Page> pages) {
    for (int index = 0; index < pages.size(); index++) {
      ShardRequest request = batch.get(index);
      byte[] continuation = addPage(request.shard(), pages.get(index));
      if (continuation != null) {
        requestsByShard
            .computeIfAbsent(request.shard(), _ -> new ArrayDeque<>(1))
            .addFirst(request.withContinuation(continuation));
      }
    }
    completeIfCommitted();
  }

  private void finishRouterWrite(Page page) {
    routerWrites.removeFirst();
    addPage(ALL_SHARDS, page);
    completeIfCommitted();
  }

  /** Returns the continuation of a request that has more rows to write, or null. */
  private byte @Nullable [] addPage(int shard, Page page) {
    warnings.addFromPage(page.output());
    int previousCount = unclaimedIds.size();
    for (long id : addOutput(shard, new ByteReader(page.output()))) {
      if (id > 0 || keepsLockedId(-id)) {
        memory.addBytes(Long.BYTES);
        unclaimedIds.add(Math.abs(id));
      }
    }
    boolean isDeferred = Arrays.equals(page.continuation(), WriteResult.COMMIT_DEFERRED);
    isCommitDeferred |= isDeferred || unclaimedIds.size() > previousCount;
    return isDeferred ? null : page.continuation();
  }

  /**
   * Returns whether {@code id}, which an update has locked and not stored, must not be generated.
   */
  private boolean keepsLockedId(long id) {
    return !context.commit() && !StatementIds.isNearColumnMaximum(table, id);
  }

  /** Completes in this step, so that a cancellation cannot hide the commit. */
  private void completeIfCommitted() {
    if (isCommitted()) {
      complete(finishStatement());
    }
  }
}
