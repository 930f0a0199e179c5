package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.type.Row;

/** Answers a query that {@link Operation.Query#selectsShortValues}, such as one for the token. */
final class SingleRowExecution implements Execution {
  private final Operation.Query query;
  private final ExecutionContext context;
  private final RowSink sink;
  private final Callback<StatementResult> callback;
  private boolean isStarted;

  SingleRowExecution(
      Operation.Query query,
      ExecutionContext context,
      RowSink sink,
      Callback<StatementResult> callback) {
    this.query = query;
    this.context = context;
    this.sink = sink;
    this.callback = callback;
  }

  @Override
  public void resume() {
    if (isStarted) {
      return;
    }
    isStarted = true;
    long rowCount = Math.min(1, context.environment().getSelectLimit());
    try {
      if (rowCount > 0) {
        ByteWriter row = new ByteWriter();
        query.projection().encodeRow(EncodedRow.NO_KEY, Row.EMPTY, context.parameters(), row);
        sink.writeRow(row.getBuffer(), 0, row.getSize());
      }
    } catch (RuntimeException e) {
      callback.onFailure(ExecutionErrors.translateException(e));
      return;
    }
    callback.onSuccess(StatementResult.ofQuery(rowCount));
  }

  @Override
  public boolean hasSentRequests() {
    return false;
  }

  @Override
  public void cancel(DatabaseException error) {
    if (!isStarted) {
      isStarted = true;
      callback.onFailure(error);
    }
  }
}
