package io.cellgate.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.node.service.NodeBudgets;
import io.cellgate.node.service.ReplicaScope;
import io.cellgate.replication.LogEntry;
import io.cellgate.storage.Eviction;
import io.cellgate.storage.MemoryEngine;
import io.cellgate.storage.RowCache;
import io.cellgate.storage.VersionStore;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.TransactionId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class StateTransferTest {
  private static final byte[] KEY = {1};

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final MemoryEngine engine = new MemoryEngine();
  private final ShardState state =
      new ShardState(engine, new RowCache(0), new EntryDecoder(Long.MAX_VALUE, (_, _) -> {}));

  @Test
  void anEvictionOfTheOldStateDoesNotReachTheInstalledOne() {
    var writeSet = new Command.WriteSet(List.of(new Write(KEY, KEY)), List.of());
    byte[] payload = new Command.Commit(new TransactionId(1, 1), writeSet, new byte[0]).encode();
    state.apply(new LogEntry(1, 1, 10, payload));
    VersionStore oldVersions = state.getVersions();
    Eviction eviction = state.startEviction(10);
    AtomicBoolean installed = new AtomicBoolean();

    new StateTransfer(
            new ReplicaScope(
                new QueueLoop(),
                NodeBudgets.create(0, 1, new QueueLoop(), new Counters()),
                _ -> {}),
            engine,
            state,
            () -> {})
        .openSink()
        .install(() -> installed.set(true));
    runTasks();
    oldVersions.finishEviction(eviction, eviction.tryWrite());
    runTasks();

    assertThat(installed).isTrue();
    assertThat(engine.get(KEY)).isNull();
  }

  private void runTasks() {
    for (int taskCount = 0; taskCount < 10 && !tasks.isEmpty(); taskCount++) {
      tasks.remove().run();
    }
  }

  /** Runs tasks and timers in the order of their submission, and blocking work at once. */
  private final class QueueLoop implements EventLoop {
    @Override
    public long nanoTime() {
      return 0;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      tasks.add(task);
      return () -> tasks.remove(task);
    }

    @Override
    public <T> void executeBlocking(Callable<T> work, Consumer<T> callback) {
      try {
        T result = work.call();
        tasks.add(() -> callback.accept(result));
      } catch (Exception e) {
        throw new AssertionError(e);
      }
    }

    @Override
    public RandomGenerator getRandom() {
      return new SplittableRandom(1);
    }
  }
}
