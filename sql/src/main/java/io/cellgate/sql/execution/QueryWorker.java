package io.cellgate.sql.execution;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.runtime.BudgetReservation;
import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.Warnings;
import io.cellgate.sql.plan.Route;
import io.cellgate.sql.program.EncodedRow;
import io.cellgate.sql.program.KeySpan;
import io.cellgate.sql.spill.QueryMemory;
import io.cellgate.sql.type.ValueBudget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the router's part of a query on a virtual thread, where it can compute at length and use the
 * disk. The event loop sends its batches, one at a time, and passes its rows on.
 */
public final class QueryWorker {
  private static final int OUTPUT_BATCH_BYTES = 64 << 10;
  private static final int STEPS_PER_ROW = 512;

  /** An encoded row is in a buffer that grows by doubling, and in the copies of its consumer. */
  private static final int ROW_COPY_COUNT = 4;

  private record PendingBatch(List<ShardRequest> requests, CompletableFuture<List<Page>> pages) {}

  private record Output(ByteReader rows, CompletableFuture<Boolean> isConsumed) {}

  private final StepwiseExecution execution;
  private final EventLoop loop;
  private final QueryMemory memory;
  private final long budgetOwner;

  /** Whether nodes take shared locks for the reads that ask for none. */
  private final boolean isSerializable;

  /** Counts the pages that have arrived until the worker takes them. Both threads lock it. */
  private final QueryMemory receivedPages;

  private volatile @Nullable DatabaseException abortError;

  // The worker's state.
  private final Warnings warnings = new Warnings();
  private final ByteWriter outputRows = new ByteWriter(256);
  private CompletableFuture<Boolean> isOutputConsumed = CompletableFuture.completedFuture(true);
  private byte @Nullable [] uncheckedGuards;
  private Runnable resetValueBudget = () -> {};
  private long stepsSinceYield;
  private long lockingReadCount;
  private boolean defersGuards;

  // The event loop's state.
  private final Deque<PendingBatch> batches = new ArrayDeque<>();
  private final Deque<Output> outputs = new ArrayDeque<>();
  private boolean isBatchInFlight;
  private boolean hasThreadEnded;
  private boolean isFinished;
  private @Nullable Runnable onProgress;

  /**
   * Starts {@code task}, which takes {@code memory} over.
   *
   * @param guardProgram a {@link GuardProgram} for the first batch, or null
   */
  QueryWorker(
      StepwiseExecution execution,
      QueryMemory memory,
      byte @Nullable [] guardProgram,
      Consumer<QueryWorker> task) {
    this.execution = execution;
    this.memory = memory;
    loop = execution.context.environment().getLoop();
    budgetOwner = execution.context.environment().getBudgetOwner();
    isSerializable = execution.context.environment().isSerializable();
    receivedPages = execution.createWorkerMemory();
    uncheckedGuards = guardProgram;
    execution.attachWorker(this);
    Thread.ofVirtual().name("query-worker").start(() -> runTask(task));
  }

  public ExecutionContext getContext() {
    return execution.context;
  }

  public QueryMemory getMemory() {
    return memory;
  }

  /** Returns the shards and spans of {@code route} for all {@code parameterSets}. */
  public NavigableMap<Integer, List<KeySpan>> findSpans(
      Route route, List<@Nullable Object[]> parameterSets) {
    return GlobalLookup.readSpans(
        route,
        parameterSets,
        getContext().getShardCount(),
        requests -> awaitPages(submitBatch(requests)).subList(0, requests.size()));
  }

  /** The worker calls this for each row. It throws if the statement was stopped. */
  public void startRow() {
    stepsSinceYield += STEPS_PER_ROW + ValueBudget.getStepCount();
    resetValueBudget.run();
    checkNotAborted();
    if (stepsSinceYield >= ValueBudget.PAGE_STEPS) {
      yieldThread();
    }
  }

  /** Virtual threads are not preempted, and short statements share the carriers. */
  @SuppressWarnings("ThreadPriorityCheck") // Only fairness depends on the yield.
  private void yieldThread() {
    stepsSinceYield = 0;
    Thread.yield();
    checkNotAborted();
  }

  /**
   * Passes the rows of {@code stages} to {@code consumer}, and returns false if that stopped them.
   *
   * @param prefetches whether shards compute the next pages while {@code consumer} runs
   */
  public boolean readRows(QueryStages stages, boolean prefetches, Predicate<EncodedRow> consumer) {
    if (stages.isLocking() || isSerializable) {
      lockingReadCount++;
    }
    QueryStages.Batch batch = null;
    CompletableFuture<List<Page>> pages = null;
    for (int batchCount = 0; ; batchCount++) {
      for (EncodedRow row = stages.pollRow(); row != null; row = stages.pollRow()) {
        startRow();
        if (!consumer.test(row)) {
          if (pages != null) {
            var _ = pages.thenAccept(unused -> countPages(unused, -1));
          }
          return false;
        }
      }
      if (stages.isFinished()) {
        return true;
      }
      if (stages.isPaused()) {
        yieldThread();
        stages.resume();
        continue;
      }
      if (batch == null || pages == null) {
        batch = stages.createBatch();
        pages = submitBatch(batch.getRequests());
      }
      batch.addPages(awaitPages(pages), warnings);
      resetValueBudget.run();
      // A consumer that stops early usually does so in the first pages.
      batch = prefetches && batchCount > 0 ? stages.createBatch() : null;
      pages =
          batch == null || batch.getRequests().isEmpty() ? null : submitBatch(batch.getRequests());
    }
  }

  /**
   * Like {@link #readRows}, and releases the locks of the rows that {@code consumer} did not need.
   */
  public boolean readLockedRows(QueryStages stages, Predicate<EncodedRow> consumer) {
    boolean isComplete = readRows(stages, false, consumer);
    // A shard does not know which scan of a statement took a lock.
    List<ShardRequest> requests =
        lockingReadCount == 1 ? stages.createUnlockRequests(!isComplete) : List.of();
    if (!requests.isEmpty()) {
      awaitPages(submitBatch(requests));
    }
    return isComplete;
  }

  /** Reserves the memory for encoding and passing on a row, until the statement ends. */
  public void reserveRowCopies(long rowBytes) {
    ValueBudget.reserveBytes(ROW_COPY_COUNT * rowBytes);
  }

  /** Has a shard check the versions of the tables and views, unless a batch has done so. */
  private void checkGuards() {
    if (uncheckedGuards != null && !defersGuards) {
      awaitPages(submitBatch(List.of()));
    }
  }

  /** Sends no batch for the guards alone, since the rows go to a write that has batches itself. */
  void deferGuards() {
    defersGuards = true;
  }

  /** The event loop may call this once the worker {@link #isFinished}. */
  byte @Nullable [] findUncheckedGuards() {
    return uncheckedGuards;
  }

  /** Takes a row from the worker, and blocks it while the client is behind. */
  void writeRow(byte[] buffer, int offset, int length) {
    reserveRowCopies(length);
    outputRows.writeVarInt(length).writeRaw(buffer, offset, length);
    if (outputRows.getSize() >= OUTPUT_BATCH_BYTES) {
      checkGuards();
      awaitResult(isOutputConsumed);
      Output output = takeOutput();
      isOutputConsumed = output.isConsumed;
      loop.execute(() -> addOutput(output));
    }
  }

  /** Like {@link QueryCursor#transferRows}. */
  boolean transferRows(RowSink sink) {
    DatabaseException error = abortError;
    if (error != null) {
      throw error;
    }
    for (Output output = outputs.peek(); output != null; output = outputs.peek()) {
      while (output.rows.getRemaining() > 0) {
        if (sink.isFull()) {
          return false;
        }
        int length = output.rows.readVarInt();
        sink.writeRow(output.rows.getBuffer(), output.rows.skip(length), length);
      }
      outputs.remove().isConsumed.complete(true);
    }
    if (isIdle()) {
      ByteWriter trailer = new ByteWriter();
      warnings.writeTrailer(trailer);
      execution.warnings.addFromPage(trailer.toByteArray());
      isFinished = true;
    } else {
      Callback<Boolean> resume = execution.awaitResult(_ -> {});
      onProgress = () -> resume.onSuccess(true);
    }
    return true;
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Makes the worker fail with {@code error} at its next row or wait. */
  void abort(DatabaseException error) {
    if (abortError == null) {
      abortError = error;
    }
    batches.forEach(batch -> batch.pages.completeExceptionally(error));
    batches.clear();
    outputs.forEach(output -> output.isConsumed.completeExceptionally(error));
  }

  /** Aborts, and runs {@code onStopped} once the worker holds nothing and no batch is in flight. */
  void stop(Runnable onStopped) {
    if (isIdle()) {
      receivedPages.releaseAll();
      onStopped.run();
    } else {
      abort(ClusterError.INTERRUPTED.toException("Query execution was interrupted"));
      onProgress = () -> stop(onStopped);
    }
  }

  private void runTask(Consumer<QueryWorker> task) {
    DatabaseException failure = null;
    try {
      try {
        memory.enableSpilling(this::checkNotAborted);
        warnings.runCollecting(() ->
            ValueBudget.runLimited(
                this::createValueMemory,
                () -> {
                  resetValueBudget = ValueBudget.getResetAction();
                  task.accept(this);
                }));
      } finally {
        memory.releaseAll();
      }
    } catch (RuntimeException e) {
      failure = ExecutionErrors.translateException(e);
    } catch (StackOverflowError | OutOfMemoryError e) {
      failure = SqlError.QUERY_MEMORY_EXCEEDED.toException("The statement caused " + e);
    }
    DatabaseException error = failure;
    Output output = takeOutput();
    loop.execute(() -> {
      hasThreadEnded = true;
      if (error != null) {
        abort(error);
      }
      addOutput(output);
    });
  }

  private BudgetReservation createValueMemory() {
    return getContext().environment().getResources().createValueMemory(() -> budgetOwner);
  }

  private Output takeOutput() {
    Output output = new Output(new ByteReader(outputRows.toByteArray()), new CompletableFuture<>());
    outputRows.truncate(0);
    return output;
  }

  private CompletableFuture<List<Page>> submitBatch(List<ShardRequest> requests) {
    List<ShardRequest> allRequests = new ArrayList<>(requests);
    if (uncheckedGuards != null) {
      int shard = requests.isEmpty() ? 0 : requests.getFirst().shard();
      allRequests.add(new ShardRequest(shard, uncheckedGuards, new byte[0], null));
      uncheckedGuards = null;
    }
    PendingBatch batch = new PendingBatch(allRequests, new CompletableFuture<>());
    loop.execute(() -> {
      batches.add(batch);
      sendNextBatch();
    });
    return batch.pages;
  }

  private List<Page> awaitPages(CompletableFuture<List<Page>> future) {
    List<Page> pages = awaitResult(future);
    countPages(pages, -1);
    return pages;
  }

  /** {@code sign} is 1 when {@code pages} arrive, and -1 when the worker takes them. */
  private void countPages(List<Page> pages, int sign) {
    synchronized (receivedPages) {
      for (Page page : pages) {
        receivedPages.addBytes((long) sign * page.output().length);
      }
    }
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw (DatabaseException) requireNonNull(e.getCause());
    }
  }

  private void checkNotAborted() {
    DatabaseException error = abortError;
    if (error != null) {
      throw error;
    }
  }

  private void sendNextBatch() {
    DatabaseException error = abortError;
    if (error != null) {
      abort(error);
    }
    PendingBatch batch = isBatchInFlight ? null : batches.peek();
    if (batch == null) {
      return;
    }
    isBatchInFlight = true;

    Consumer<DatabaseException> onFailure =
        failure -> {
          // The failure of a batch can end the transaction, so it takes precedence.
          if (!failure.hasCode(ClusterError.INTERRUPTED)) {
            abortError = failure;
          }
          abort(failure);
          finishBatch();
        };
    Consumer<List<Page>> onPages =
        pages -> {
          try {
            countPages(pages, 1);
            batch.pages.complete(pages);
          } catch (DatabaseException e) {
            abort(e);
          }
          finishBatch();
        };
    execution.sendWorkerBatch(batch.requests, Callback.of(onPages, onFailure));
  }

  private void finishBatch() {
    isBatchInFlight = false;
    batches.poll();
    sendNextBatch();
    if (isIdle()) {
      reportProgress();
    }
  }

  private void addOutput(Output output) {
    outputs.add(output);
    DatabaseException error = abortError;
    if (error != null) {
      abort(error);
    }
    if (error == null || isIdle()) {
      reportProgress();
    }
  }

  private void reportProgress() {
    Runnable listener = onProgress;
    onProgress = null;
    if (listener != null) {
      listener.run();
    }
  }

  private boolean isIdle() {
    return hasThreadEnded && !isBatchInFlight;
  }
}
