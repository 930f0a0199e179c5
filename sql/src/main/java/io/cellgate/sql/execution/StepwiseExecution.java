package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.PageMeter;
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
  private byte @Nullable [] uncheckedGuards;
  private long pendingPageBytes;
  private boolean hasSentRequests;
  private boolean committed;
  private boolean running;
  private boolean waiting;
  private boolean waitingForIds;
  private boolean finished;

  StepwiseExecution(ExecutionContext context, Callback<StatementResult> callback) {
    this.context = context;
    this.callback = callback;
    memory =
        context
            .environment()
            .getResources()
            .createQueryMemory(context.environment()::getBudgetOwner);
    warnings = context.environment().getWarnings();
  }

  /** Starts an operation with {@link #awaitResult}, completes, or returns false to pause. */
  abstract boolean runStep();

  /**
   * Returns whether rows that are read after the source's decide the result, at the source's cut.
   */
  boolean readsRowsAfterSource() {
    return false;
  }

  /** Returns whether a {@link RouterWrite} must hold its locks before it sends its writes. */
  boolean locksBeforeWriting() {
    return false;
  }

  /** Called once before the statement fails with {@code error}. */
  void handleFailure(DatabaseException error) {}

  /** Returns the callback for the operation that the caller starts now. */
  final <T> Callback<T> awaitResult(Consumer<T> handler) {
    waiting = true;
    waitingForIds = false;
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

  /**
   * Like {@link #awaitResult}, for AUTO_INCREMENT values. They come from a transaction of their
   * own, which {@link #cancel} need not wait for.
   */
  final Callback<Long> awaitIds(Consumer<Long> handler) {
    Callback<Long> onIds = awaitResult(handler);
    waitingForIds = true;
    return onIds;
  }

  /** {@code isLast} is whether only continuations of {@code requests} can follow them. */
  final void sendBatch(List<ShardRequest> requests, boolean isLast, Consumer<List<Page>> onPages) {
    if (checkGuardsFirst(requests, () -> sendBatch(requests, isLast, onPages))) {
      return;
    }
    hasSentRequests = true;
    Consumer<List<Page>> handler = requests.size() > 1 ? meterPages(onPages) : onPages;
    if (!isLast || !context.commit()) {
      context.getSession().execute(requests, awaitResult(handler));
      return;
    }
    context
        .getTransaction()
        .executeAndCommit(
            requests,
            awaitResult(pages -> {
              committed = true;
              for (Page page : pages) {
                committed &= page.continuation() == null;
              }
              handler.accept(pages);
            }));
  }

  /**
   * Runs {@code guardProgram}, unless it is null, before the next batch. After a statement without
   * any, the router checks its catalog itself.
   */
  final void setUncheckedGuards(byte @Nullable [] guardProgram) {
    uncheckedGuards = guardProgram;
  }

  /**
   * Returns whether it has sent unchecked guards to a shard of {@code requests}, which the
   * statement needs anyway. {@code sendRequests} then runs after their reply.
   */
  private boolean checkGuardsFirst(List<ShardRequest> requests, Runnable sendRequests) {
    byte[] guardProgram = uncheckedGuards;
    if (guardProgram == null) {
      return false;
    }
    uncheckedGuards = null;
    sendBatch(
        List.of(new ShardRequest(requests.getFirst().shard(), guardProgram, new byte[0], null)),
        false,
        _ -> sendRequests.run());
    return true;
  }

  /** Charges the pages of the next batch from their arrival until {@code handler} takes them. */
  private Consumer<List<Page>> meterPages(Consumer<List<Page>> handler) {
    context.getSession().setPageMeter(this::addPendingBytes);
    return pages -> {
      context.getSession().setPageMeter(PageMeter.NONE);
      memory.addBytes(-pendingPageBytes);
      pendingPageBytes = 0;
      handler.accept(pages);
    };
  }

  private @Nullable DatabaseException addPendingBytes(long byteCount) {
    // A session keeps the meter of a failed statement, and replies can outlast their batch.
    if (finished) {
      return null;
    }
    try {
      memory.addBytes(byteCount);
    } catch (DatabaseException e) {
      return e;
    }
    pendingPageBytes += byteCount;
    return null;
  }

  /** Returns the memory of the statement's one cursor, which a worker can take over. */
  final QueryMemory createCursorMemory() {
    if (cursorMemory != null) {
      cursorMemory.releaseAll();
    }
    cursorMemory = createWorkerMemory();
    return cursorMemory;
  }

  /** The statement ends only after {@code newWorker} has. */
  final void attachWorker(QueryWorker newWorker) {
    worker = newWorker;
  }

  final void sendWorkerBatch(List<ShardRequest> requests, Callback<List<Page>> onPages) {
    hasSentRequests = true;
    context
        .getSession()
        .execute(requests, Callback.of(meterPages(onPages::onSuccess), onPages::onFailure));
  }

  /** Returns a counter that another thread can use, since it never reads the session's state. */
  final QueryMemory createWorkerMemory() {
    long owner = context.environment().getBudgetOwner();
    return context.environment().getResources().createQueryMemory(() -> owner);
  }

  /** Completes with {@code statementResult} if the commit succeeds, and otherwise goes on. */
  final void tryCommitDirectly(List<ShardRequest> requests, StatementResult statementResult) {
    if (checkGuardsFirst(requests, () -> tryCommitDirectly(requests, statementResult))) {
      return;
    }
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
    if (waitingForIds) {
      waiting = false;
    }
    if (worker != null) {
      worker.abort(error);
    }
    resume();
  }

  private BudgetReservation createValueMemory() {
    return context
        .environment()
        .getResources()
        .createValueMemory(context.environment()::getBudgetOwner);
  }

  private void runSteps() {
    while (!waiting && result == null && failure == null) {
      if (resultHandler != null) {
        Runnable handler = resultHandler;
        resultHandler = null;
        handler.run();
      } else if (cancellation != null) {
        failure = cancellation;
      } else if (!ValueBudget.callLimited(this::createValueMemory, this::runStep)
          && cancellation == null) {
        return;
      }
    }
  }
}
