package io.cellgate.simulation.workload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Callback;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.IsolationLevel;
import io.cellgate.core.shard.Page;
import io.cellgate.core.shard.ShardRequest;
import io.cellgate.core.shard.Transaction;
import io.cellgate.simulation.runtime.Scheduler;
import io.cellgate.sql.execution.ExecutionContext;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Runs one statement of a transaction, and calls a hook before each batch. The plan can have a
 * worker thread: simulated time stands still while the statement waits for that thread.
 */
final class SteppedStatement {
  private static final long WORKER_TIMEOUT_SECONDS = 60;
  private static final long STEP_NANOS = MILLISECONDS.toNanos(1);

  private record PendingBatch(List<ShardRequest> requests, Callback<List<Page>> callback) {}

  private final Scheduler scheduler;
  private final Gateway gateway;
  private final Supplier<Transaction> transaction;
  private final BlockingQueue<Runnable> loopTasks = new LinkedBlockingQueue<>();
  private PendingBatch pendingBatch;
  private boolean isTaskRunning;

  SteppedStatement(Scheduler scheduler, Gateway gateway, Supplier<Transaction> transaction) {
    this.scheduler = scheduler;
    this.gateway = gateway;
    this.transaction = transaction;
  }

  @SuppressWarnings("unchecked")
  ExecutionContext createContext(IsolationLevel level, Object[] parameters) {
    EventLoop loop =
        createProxy(
            EventLoop.class,
            (_, method, arguments) ->
                method.getName().startsWith("execute")
                    ? loopTasks.add((Runnable) arguments[0])
                    : method.invoke(gateway.process(), arguments));
    Transaction session =
        createProxy(
            Transaction.class,
            (_, method, arguments) -> {
              if (!method.getName().equals("execute")) {
                return method.invoke(transaction.get(), arguments);
              }
              pendingBatch =
                  new PendingBatch(
                      (List<ShardRequest>) arguments[0], (Callback<List<Page>>) arguments[1]);
              return null;
            });
    SqlEnvironment environment =
        new SqlEnvironment(gateway, 100) {
          @Override
          public EventLoop getLoop() {
            return loop;
          }

          @Override
          public boolean isReadCommitted() {
            return level == IsolationLevel.READ_COMMITTED;
          }
        };
    return new ExecutionContext(environment, session, false, parameters);
  }

  /** Runs {@code start}, and then the statement. {@code beforeBatch} gets each batch's index. */
  void run(Runnable start, BooleanSupplier isFinished, IntConsumer beforeBatch)
      throws InterruptedException {
    loopTasks.add(start);
    int batchIndex = 0;
    while (!isFinished.getAsBoolean()) {
      if (pendingBatch != null) {
        beforeBatch.accept(batchIndex++);
        runOnLoop(this::sendPendingBatch);
        continue;
      }
      Runnable task = loopTasks.poll(WORKER_TIMEOUT_SECONDS, SECONDS);
      if (task == null) {
        throw new IllegalStateException("The statement's worker thread submits no task");
      }
      runOnLoop(() -> finishTask(task));
    }
  }

  private void sendPendingBatch() {
    PendingBatch batch = pendingBatch;
    pendingBatch = null;
    transaction
        .get()
        .execute(
            batch.requests,
            Callback.of(
                pages -> finishTask(() -> batch.callback.onSuccess(pages)),
                error -> finishTask(() -> batch.callback.onFailure(error))));
  }

  private void finishTask(Runnable lastStep) {
    lastStep.run();
    isTaskRunning = false;
  }

  private void runOnLoop(Runnable task) {
    isTaskRunning = true;
    gateway.process().execute(task);
    while (isTaskRunning) {
      scheduler.runFor(STEP_NANOS);
    }
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
