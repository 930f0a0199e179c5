package io.cellgate.sql.execution;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.plan.GlobalRoute;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.plan.Route;
import io.cellgate.sql.program.AccessPath;
import io.cellgate.sql.program.GlobalLookupProgram;
import io.cellgate.sql.program.KeySpan;
import io.cellgate.sql.schema.GlobalEntry;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.type.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends one key to one shard, and passes the bytes of the reply to the sink. For a global unique
 * key, the reply of its entry's shard gives that key.
 */
final class PointReadExecution implements Execution, Callback<List<Page>>, AccessPath.SpanConsumer {
  private static final StatementResult NO_ROW = StatementResult.ofQuery(0);
  private static final StatementResult ONE_ROW = StatementResult.ofQuery(1);

  private final Operation.PointRead read;
  private final ExecutionContext context;
  private final RowSink sink;
  private final Callback<StatementResult> callback;
  private @Nullable ShardRequest request;
  private @Nullable DatabaseException cancellation;
  private boolean started;
  private boolean isReadingEntry;

  PointReadExecution(
      Operation.PointRead read,
      ExecutionContext context,
      RowSink sink,
      Callback<StatementResult> callback) {
    this.read = read;
    this.context = context;
    this.sink = sink;
    this.callback = callback;
  }

  @Override
  public void resume() {
    if (started) {
      return;
    }
    started = true;
    try {
      if (context.evaluateRowCount(read.limit(), context.environment().getSelectLimit()) > 0) {
        Route route = read.route();
        GlobalRoute lookup = route.lookup();
        route
            .path()
            .computeSpans(
                lookup == null ? route.table() : lookup.entryTable(),
                Row.EMPTY,
                context.parameters(),
                this);
      }
    } catch (RuntimeException e) {
      callback.onFailure(ExecutionErrors.translateException(e));
      return;
    }
    if (request == null) {
      callback.onSuccess(NO_ROW);
    } else {
      sendRequest(request);
    }
  }

  @Override
  public void accept(KeySpan span, @Nullable Object shardKey) {
    Route route = read.route();
    GlobalRoute lookup = route.lookup();
    isReadingEntry = lookup != null;
    request =
        lookup == null
            ? new ShardRequest(
                route.getShard(shardKey, context.getShardCount()),
                read.program(),
                span.start(),
                null)
            : GlobalLookup.createRequest(route, span, shardKey, context.getShardCount());
  }

  private void sendRequest(ShardRequest next) {
    if (context.commit() && !isReadingEntry) {
      context.getTransaction().executeAndCommit(List.of(next), this);
    } else {
      context.getSession().execute(List.of(next), this);
    }
  }

  @Override
  public boolean hasSentRequests() {
    return request != null;
  }

  @Override
  public void cancel(DatabaseException error) {
    cancellation = error;
    if (!started) {
      started = true;
      callback.onFailure(error);
    }
  }

  @Override
  public void onSuccess(List<Page> pages) {
    byte[] row = pages.getFirst().output();
    if (cancellation != null) {
      callback.onFailure(cancellation);
    } else if (row.length == 0) {
      callback.onSuccess(NO_ROW);
    } else if (isReadingEntry) {
      isReadingEntry = false;
      GlobalEntry.RowLocation location = GlobalLookupProgram.readLocation(new ByteReader(row));
      sendRequest(
          new ShardRequest(
              ShardHash.getShard(location.shardHash(), context.getShardCount()),
              read.program(),
              location.primaryKey(),
              null));
    } else {
      try {
        sink.writeRow(row, 0, row.length);
      } catch (DatabaseException e) {
        callback.onFailure(e);
        return;
      }
      callback.onSuccess(ONE_ROW);
    }
  }

  @Override
  public void onFailure(DatabaseException error) {
    callback.onFailure(cancellation == null ? error : cancellation);
  }
}
