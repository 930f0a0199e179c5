package io.cellgate.node.service;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.transport.Connection;
import io.cellgate.transport.Network;
import io.cellgate.transport.Service;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The node's event loop and budgets as one replica uses them. All of the replica's code runs
 * through it. So an {@link EngineCorruptedException} ends this replica alone, and one that has
 * stopped runs no more code and holds no part of a budget.
 */
public final class ReplicaScope implements EventLoop {
  private final EventLoop loop;
  private final NodeBudgets budgets;
  private final Consumer<EngineCorruptedException> onCorrupted;
  private final List<MemoryBudget.Account> accounts = new ArrayList<>();
  private final Set<Cancellable> permits = new LinkedHashSet<>();
  private boolean stopped;
  private int blockingTaskCount;
  private @Nullable Runnable onIdle;

  /** {@code onCorrupted} runs in a task of its own, and must call {@link #stop}. */
  public ReplicaScope(
      EventLoop loop, NodeBudgets budgets, Consumer<EngineCorruptedException> onCorrupted) {
    this.loop = loop;
    this.budgets = budgets;
    this.onCorrupted = onCorrupted;
  }

  public NodeBudgets getBudgets() {
    return budgets;
  }

  public MemoryBudget.Account openAccount(MemoryBudget budget) {
    accounts.add(budget.openAccount());
    return accounts.getLast();
  }

  /** Passes a permit to {@code onGranted}, now or later. It is also returned, to end the wait. */
  public Cancellable acquirePermit(ConcurrencyLimit limit, Consumer<Cancellable> onGranted) {
    if (stopped) {
      return Cancellable.NONE;
    }
    ConcurrencyLimit.Permit permit =
        limit
        .new Permit(loop, granted -> runTask(() -> onGranted.accept(granted)), permits::remove);
    permits.add(permit);
    permit.request();
    return permit;
  }

  /**
   * Returns a handle that cancels {@code reservation} once, at the latest when the replica stops.
   */
  public Cancellable holdReservation(Cancellable reservation) {
    permits.add(reservation);
    return () -> {
      if (permits.remove(reservation)) {
        reservation.cancel();
      }
    };
  }

  /** Runs {@code task} of the replica, unless it has stopped. */
  public void runTask(Runnable task) {
    try {
      if (!stopped) {
        task.run();
      }
    } catch (EngineCorruptedException e) {
      reportCorruption(e);
    }
  }

  /** Returns {@code task} in the form in which it can wait in a queue of the node. */
  public Runnable guardTask(Runnable task) {
    return () -> runTask(task);
  }

  public void reportCorruption(EngineCorruptedException error) {
    if (!stopped) {
      stopped = true;
      loop.execute(() -> onCorrupted.accept(error));
    }
  }

  /** Runs {@code onStopped} once no other thread uses the replica's engine. */
  public void stop(Runnable onStopped) {
    stopped = true;
    List.copyOf(permits).reversed().forEach(Cancellable::cancel);
    permits.clear();
    accounts.forEach(MemoryBudget.Account::close);
    accounts.clear();
    onIdle = onStopped;
    notifyIfIdle();
  }

  private void notifyIfIdle() {
    if (onIdle != null && blockingTaskCount == 0) {
      loop.execute(onIdle);
      onIdle = null;
    }
  }

  @Override
  public long nanoTime() {
    return loop.nanoTime();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(guardTask(task));
  }

  @Override
  public void executeAfterIo(Runnable task) {
    loop.executeAfterIo(guardTask(task));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, guardTask(task));
  }

  @Override
  public <T> void executeBlocking(Callable<T> work, Consumer<T> callback) {
    acquirePermit(
        budgets.blockingTasks(),
        permit -> {
          blockingTaskCount++;
          loop.executeBlocking(
              () -> runBlockingWork(work, callback),
              continuation -> {
                permit.cancel();
                finishBlockingTask(continuation);
              });
        });
  }

  /** Like {@link #executeBlocking(Callable, Consumer)}, with a permit of {@code limit}. */
  public <T> void executeBlocking(ConcurrencyLimit limit, Callable<T> work, Consumer<T> callback) {
    acquirePermit(
        limit,
        permit ->
            executeBlocking(
                work,
                result -> {
                  permit.cancel();
                  callback.accept(result);
                }));
  }

  /** Like {@link #executeBlocking}, in turn with the other reads of {@code queue}. */
  public <T> void readDisk(
      DiskQueue queue,
      long maxWaitNanos,
      Callable<T> work,
      Consumer<T> callback,
      Runnable onRefused) {
    readDisk(queue, maxWaitNanos, work, () -> DiskQueue.UNMEASURED, callback, onRefused);
  }

  /** After {@code work}, {@code latencyNanos} returns the time of its slowest disk read. */
  <T> void readDisk(
      DiskQueue queue,
      long maxWaitNanos,
      Callable<T> work,
      LongSupplier latencyNanos,
      Consumer<T> callback,
      Runnable onRefused) {
    if (stopped) {
      return;
    }
    blockingTaskCount++;
    Callable<Runnable> read =
        () -> {
          Runnable continuation = runBlockingWork(work, callback);
          return () -> finishBlockingTask(continuation);
        };
    loop.runExclusively(
        () -> queue.submit(read, latencyNanos, maxWaitNanos, () -> finishBlockingTask(onRefused)));
  }

  private void finishBlockingTask(Runnable continuation) {
    blockingTaskCount--;
    runTask(continuation);
    notifyIfIdle();
  }

  private <T> Runnable runBlockingWork(Callable<T> work, Consumer<T> callback) throws Exception {
    try {
      T result = work.call();
      return () -> callback.accept(result);
    } catch (EngineCorruptedException e) {
      return () -> reportCorruption(e);
    }
  }

  @Override
  public boolean isParallel() {
    return loop.isParallel();
  }

  @Override
  public void runExclusively(Runnable task) {
    loop.runExclusively(guardTask(task));
  }

  @Override
  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  /** Returns {@code network} with handlers that run in this scope. */
  public Network guardNetwork(Network network) {
    return new Network() {
      @Override
      public void listen(Service service, Function<Connection, Connection.Handler> acceptor) {
        network.listen(service, connection -> new GuardedHandler(acceptor.apply(connection)));
      }

      @Override
      public Connection connect(String peerId, Service service, Connection.Handler handler) {
        return network.connect(peerId, service, new GuardedHandler(handler));
      }
    };
  }

  private final class GuardedHandler implements Connection.Handler {
    private final Connection.Handler handler;

    GuardedHandler(Connection.Handler handler) {
      this.handler = handler;
    }

    @Override
    public void onMessage(ByteReader message) {
      runTask(() -> handler.onMessage(message));
    }

    @Override
    public void onClose() {
      runTask(handler::onClose);
    }

    @Override
    public boolean isIdle() {
      return handler.isIdle();
    }
  }
}
