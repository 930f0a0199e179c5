package io.cellgate.sql.execution;

import io.cellgate.core.runtime.Callback;
import io.cellgate.sql.plan.Operation;
import org.jspecify.annotations.Nullable;

/** Streams the rows of a query to a sink. */
final class QueryExecution extends StepwiseExecution {
  private final Operation.Query query;
  private final RowSink sink;
  private @Nullable QueryCursor cursor;

  QueryExecution(
      Operation.Query query,
      ExecutionContext context,
      RowSink sink,
      Callback<StatementResult> callback) {
    super(context, callback);
    this.query = query;
    this.sink = sink;
  }

  @Override
  boolean runStep() {
    if (cursor == null) {
      cursor = new QueryCursor(query, this, true);
    }
    if (!cursor.isFinished()) {
      return cursor.transferRows(sink);
    }
    complete(StatementResult.ofQuery(cursor.getRowCount()));
    return true;
  }
}
