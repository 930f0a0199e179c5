package io.cellgate.sql.execution;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.KeySpan;
import java.util.ArrayList;
import java.util.List;

/** Reads each key of a short list as a point read, so that the router's cache can answer it. */
final class KeyListExecution extends StepwiseExecution {
  private final Operation.KeyListRead read;
  private final RowSink sink;

  KeyListExecution(
      Operation.KeyListRead read,
      ExecutionContext context,
      RowSink sink,
      Callback<StatementResult> callback) {
    super(context, callback);
    this.read = read;
    this.sink = sink;
  }

  @Override
  boolean runStep() {
    List<ShardRequest> requests = new ArrayList<>();
    read.query()
        .route()
        .computeSpans(context.parameters(), context.getShardCount())
        .forEach((shard, spans) -> {
          for (KeySpan span : spans) {
            requests.add(new ShardRequest(shard, read.pointProgram(), span.start(), null));
          }
        });
    if (requests.isEmpty()) {
      writeRows(List.of());
    } else {
      sendBatch(requests, true, this::writeRows);
    }
    return true;
  }

  private void writeRows(List<Page> pages) {
    long limit = context.environment().getSelectLimit();
    long rowCount = 0;
    for (Page page : pages) {
      if (page.output().length > 0 && rowCount < limit) {
        sink.writeRow(page.output(), 0, page.output().length);
        rowCount++;
      }
    }
    complete(StatementResult.ofQuery(rowCount));
  }
}
