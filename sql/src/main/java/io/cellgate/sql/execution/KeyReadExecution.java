package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.PageMeter;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.expression.BoundExpression;
import io.cellgate.sql.plan.KeyTemplate;
import io.cellgate.sql.plan.Operation;
import io.cellgate.sql.plan.Route;
import io.cellgate.sql.program.GlobalLookupProgram;
import io.cellgate.sql.schema.GlobalEntry;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.spill.QueryMemory;
import io.cellgate.sql.type.Row;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads each of a few keys with a request of its own, which the router's cache can answer, and
 * passes the bytes of the replies to the sink. For a global unique key, the reply of its entry's
 * shard gives the row's key.
 */
final class KeyReadExecution implements Execution, Callback<List<Page>>, PageMeter {
  private final Route route;

  /** Null for a global unique key. */
  private final @Nullable KeyTemplate keys;

  private final byte[] program;
  private final @Nullable BoundExpression limit;
  private final ExecutionContext context;
  private final RowSink sink;
  private final Callback<StatementResult> callback;
  private @Nullable DatabaseException cancellation;
  private @Nullable QueryMemory memory;
  private long pendingBytes;
  private long maxRowCount;
  private boolean isStarted;
  private boolean hasSentRequests;
  private boolean isReadingEntry;
  private boolean isMetering;

  KeyReadExecution(
      Operation.KeyRead read,
      ExecutionContext context,
      RowSink sink,
      Callback<StatementResult> callback) {
    this.route = read.route();
    this.keys = read.keys();
    this.program = read.program();
    this.limit = read.limit();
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
    List<ShardRequest> requests;
    try {
      maxRowCount = context.evaluateRowCount(limit, context.environment().getSelectLimit());
      requests = maxRowCount == 0 ? List.of() : createRequests();
    } catch (RuntimeException e) {
      callback.onFailure(ExecutionErrors.translateException(e));
      return;
    }
    if (requests.isEmpty()) {
      callback.onSuccess(StatementResult.ofQuery(0));
    } else {
      sendRequests(requests);
    }
  }

  private List<ShardRequest> createRequests() {
    if (keys != null) {
      return keys.createRequests(program, context.parameters(), context.getShardCount());
    }
    isReadingEntry = true;
    List<ShardRequest> requests = new ArrayList<>(1);
    route
        .path()
        .computeSpans(
            requireNonNull(route.lookup()).entryTable(),
            Row.EMPTY,
            context.parameters(),
            (span, shardKey) ->
                requests.add(
                    GlobalLookup.createRequest(route, span, shardKey, context.getShardCount())));
    return requests;
  }

  private void sendRequests(List<ShardRequest> requests) {
    hasSentRequests = true;
    if (requests.size() > 1) {
      isMetering = true;
      context.getSession().setPageMeter(this);
    }
    if (context.commit() && !isReadingEntry) {
      context.getTransaction().executeAndCommit(requests, this);
    } else {
      context.getSession().execute(requests, this);
    }
  }

  @Override
  public @Nullable DatabaseException addBytes(long byteCount) {
    // Replies can outlast their batch.
    if (!isMetering) {
      return null;
    }
    StatementEnvironment environment = context.environment();
    if (memory == null && pendingBytes + byteCount > QueryMemory.MIN_STEP_BYTES) {
      memory = environment.getResources().createQueryMemory(environment::getBudgetOwner);
    }
    try {
      if (memory != null) {
        memory.setBytes(pendingBytes + byteCount);
      }
    } catch (DatabaseException e) {
      return e;
    }
    pendingBytes += byteCount;
    return null;
  }

  @Override
  public boolean hasSentRequests() {
    return hasSentRequests;
  }

  @Override
  public void cancel(DatabaseException error) {
    cancellation = error;
    if (!isStarted) {
      isStarted = true;
      callback.onFailure(error);
    }
  }

  @Override
  public void onSuccess(List<Page> pages) {
    stopMetering();
    if (cancellation != null) {
      callback.onFailure(cancellation);
    } else if (isReadingEntry && pages.getFirst().output().length > 0) {
      isReadingEntry = false;
      GlobalEntry.RowLocation location =
          GlobalLookupProgram.readLocation(new ByteReader(pages.getFirst().output()));
      int shard = ShardHash.getShard(location.shardHash(), context.getShardCount());
      sendRequests(List.of(new ShardRequest(shard, program, location.primaryKey(), null)));
    } else {
      writeRows(pages);
    }
  }

  private void writeRows(List<Page> pages) {
    long rowCount = 0;
    try {
      for (int index = 0; index < pages.size() && rowCount < maxRowCount; index++) {
        byte[] row = pages.get(index).output();
        if (row.length > 0) {
          sink.writeRow(row, 0, row.length);
          rowCount++;
        }
      }
    } catch (DatabaseException e) {
      callback.onFailure(e);
      return;
    }
    callback.onSuccess(StatementResult.ofQuery(rowCount));
  }

  @Override
  public void onFailure(DatabaseException error) {
    stopMetering();
    callback.onFailure(cancellation == null ? error : cancellation);
  }

  private void stopMetering() {
    if (isMetering) {
      isMetering = false;
      context.getSession().setPageMeter(PageMeter.NONE);
      if (memory != null) {
        memory.releaseAll();
      }
    }
  }
}
