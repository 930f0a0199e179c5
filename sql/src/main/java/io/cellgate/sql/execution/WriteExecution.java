package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.plan.EncodedProgram;
import io.cellgate.sql.program.KeySpan;
import io.cellgate.sql.program.PageLimits;
import io.cellgate.sql.program.ScanArguments;
import io.cellgate.sql.program.WriteResult;
import io.cellgate.sql.schema.TableDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects the requests of a write, and then sends each shard's requests in order. The last batch
 * also commits, so an autocommit write that fits one page of one shard is a single request.
 */
abstract class WriteExecution extends StepwiseExecution {
  final TableDefinition table;

  private final NavigableMap<Integer, Deque<ShardRequest>> requestsByShard = new TreeMap<>();
  private WriteResult total = WriteResult.NONE;
  private boolean prepared;

  WriteExecution(
      TableDefinition table, ExecutionContext context, Callback<StatementResult> callback) {
    super(context, callback);
    this.table = table;
    warnings.setStrict(true);
  }

  /** Returns true once it has added all requests. Any call may start an operation. */
  abstract boolean prepareRequests();

  /** Tries all the added requests at once. {@code result} is what they return unless one fails. */
  final void tryCommitDirectly(WriteResult result) {
    tryCommitDirectly(
        requestsByShard.values().stream().flatMap(Deque::stream).toList(),
        StatementResult.ofWrite(result));
  }

  final void addRequest(int shard, EncodedProgram program, byte[] arguments) {
    memory.addBytes(arguments.length);
    requestsByShard
        .computeIfAbsent(shard, _ -> new ArrayDeque<>(1))
        .add(new ShardRequest(shard, program.bytes(), arguments, null));
  }

  final void addScanRequest(int shard, EncodedProgram program, List<KeySpan> spans, long rowLimit) {
    @Nullable Object[] parameters = program.selectParameters(context.parameters());
    addRequest(
        shard,
        program,
        new ScanArguments(getPageLimits(program), rowLimit, spans, parameters).encode());
  }

  final PageLimits getPageLimits(EncodedProgram program) {
    return program.scalePageLimits(context.getPageLimits(1));
  }

  /** Returns how many rows of {@code table} one page of {@code program} writes. */
  final int getRowsPerPage(EncodedProgram program, TableDefinition table) {
    return Math.ceilDiv(getPageLimits(program).keyCount(), table.indexes().size());
  }

  @Override
  final boolean runStep() {
    if (!prepared) {
      prepared = prepareRequests();
    } else if (requestsByShard.isEmpty()) {
      complete(StatementResult.ofWrite(total));
    } else {
      sendNextRequests();
    }
    return true;
  }

  private void sendNextRequests() {
    List<ShardRequest> batch = new ArrayList<>(requestsByShard.size());
    requestsByShard.values().forEach(requests -> batch.add(requests.removeFirst()));
    requestsByShard.values().removeIf(Deque::isEmpty);
    sendBatch(batch, requestsByShard.isEmpty(), pages -> addPages(batch, pages));
  }

  private void addPages(List<ShardRequest> batch, List<Page> pages) {
    for (int index = 0; index < pages.size(); index++) {
      Page page = pages.get(index);
      warnings.addFromPage(page.output());
      total = total.add(WriteResult.readFrom(new ByteReader(page.output())));
      if (page.continuation() != null) {
        ShardRequest next = batch.get(index).withContinuation(page.continuation());
        requestsByShard.computeIfAbsent(next.shard(), _ -> new ArrayDeque<>(1)).addFirst(next);
      }
    }
    // Complete in this step, so that a cancellation cannot hide the commit.
    if (isCommitted()) {
      complete(StatementResult.ofWrite(total));
    }
  }
}
