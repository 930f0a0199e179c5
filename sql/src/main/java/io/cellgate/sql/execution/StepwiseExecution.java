package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.spill.QueryMemory;
import io.cellgate.sql.type.ValueBudget;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An execution that alternates between computing and waiting for one asynchronous operation. A loop
 * runs the steps, so operations that complete at once do not deepen the stack.
 */
abstract class StepwiseExecution implements Execution {
  final ExecutionContext context;
  final QueryMemory memory;
  final Warnings warnings;
  private final Callback<StatementResult> callback;

  /** Handles the result of the last operation, as the next step. */
  private @Nullable Runnable resultHandler;

  private @Nullable StatementResult result;
  private @Nullable DatabaseException failure;
  private @Nullable DatabaseException cancellation;
  private @Nullable QueryWorker worker;
  private @Nullable QueryMemory cursorMemory;
  private boolean hasSentRequests;
  private boolean committed;
  private boolean running;
  private boolean waiting;
  private boolean finished;

  StepwiseExecution(ExecutionContext context, Callback<StatementResult> callback) {
    this.context = context;
    this.callback = callback;
    memory = new QueryMemory(context.environment().getResources());
    warnings = context.environment().getWarnings();
  }

  /** Starts an operation with {@link #awaitResult}, completes, or returns false to pause. */
  abstract boolean runStep();

  /** Called once before the statement fails with {@code error}. */
  void handleFailure(DatabaseException error) {}

  /** Returns the callback for the operation that the caller starts now. */
  final <T> Callback<T> awaitResult(Consumer<T> handler) {
    waiting = true;
    return new Callback<>() {
      @Override
      public void onSuccess(T operationResult) {
        resultHandler = () -> handler.accept(operationResult);
        waiting = false;
        resume();
      }

      @Override
      public void onFailure(DatabaseException error) {
        boolean isCancelled = cancellation != null && error.hasCode(ClusterError.INTERRUPTED);
        failure = isCancelled ? cancellation : error;
        waiting = false;
        resume();
      }
    };
  }

  /** {@code isLast} is whether only continuations of {@code requests} can follow them. */
  final void sendBatch(List<ShardRequest> requests, boolean isLast, Consumer<List<Page>> handler) {
    hasSentRequests = true;
    if (!isLast || !context.commit()) {
      context.getSession().execute(requests, awaitResult(handler));
      return;
    }
    context
        .getTransaction()
        .executeAndCommit(
            requests,
            awaitResult(pages -> {
              committed = pages.stream().allMatch(page -> page.continuation() == null);
              handler.accept(pages);
            }));
  }

  /** Returns the memory of the statement's one cursor, which a worker can take over. */
  final QueryMemory createCursorMemory() {
    if (cursorMemory != null) {
      cursorMemory.releaseAll();
    }
    cursorMemory = new QueryMemory(context.environment().getResources());
    return cursorMemory;
  }

  /** The statement ends only after {@code newWorker} has. */
  final void attachWorker(QueryWorker newWorker) {
    worker = newWorker;
  }

  final void sendWorkerBatch(List<ShardRequest> requests, Callback<List<Page>> onPages) {
    hasSentRequests = true;
    context.getSession().execute(requests, onPages);
  }

  /** Completes with {@code statementResult} if the commit succeeds, and otherwise goes on. */
  final void tryCommitDirectly(List<ShardRequest> requests, StatementResult statementResult) {
    hasSentRequests = true;
    context
        .getTransaction()
        .tryCommitDirectly(
            requests, awaitResult(succeeded -> result = succeeded ? statementResult : null));
  }

  @Override
  public final boolean hasSentRequests() {
    return hasSentRequests;
  }

  final boolean isCommitted() {
    return committed;
  }

  /** Completes after it has committed the transaction, if the context asks for that. */
  final void complete(StatementResult statementResult) {
    if (context.commit() && !committed) {
      context.getTransaction().commit(awaitResult(_ -> result = statementResult));
    } else {
      result = statementResult;
    }
  }

  @Override
  public final void resume() {
    if (running || finished) {
      return;
    }
    running = true;
    try {
      warnings.runCollecting(this::runSteps);
    } catch (RuntimeException e) {
      failure = ExecutionErrors.translateException(e);
    } finally {
      running = false;
    }
    finished = result != null || failure != null;
    if (finished && worker != null) {
      worker.stop(this::reportOutcome);
    } else if (finished) {
      reportOutcome();
    }
  }

  private void reportOutcome() {
    memory.releaseAll();
    if (cursorMemory != null) {
      cursorMemory.releaseAll();
    }
    if (failure == null) {
      callback.onSuccess(requireNonNull(result));
    } else {
      handleFailure(failure);
      callback.onFailure(failure);
    }
  }

  @Override
  public final void cancel(DatabaseException error) {
    cancellation = error;
    if (worker != null) {
      worker.abort(error);
    }
    resume();
  }

  private void runSteps() {
    while (!waiting && result == null && failure == null) {
      if (resultHandler != null) {
        Runnable handler = resultHandler;
        resultHandler = null;
        handler.run();
      } else if (cancellation != null) {
        failure = cancellation;
      } else if (!ValueBudget.callLimited(this::runStep) && cancellation == null) {
        return;
      }
    }
  }
}
