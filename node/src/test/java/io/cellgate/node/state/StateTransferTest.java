package io.cellgate.node.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.node.service.MemoryBudget;
import io.cellgate.node.service.NodeBudgets;
import io.cellgate.node.service.ReplicaScope;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.SnapshotStore;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.storage.Eviction;
import io.cellgate.storage.MemoryEngine;
import io.cellgate.storage.RowCache;
import io.cellgate.storage.VersionStore;
import io.cellgate.storage.Write;
import io.cellgate.transport.protocol.TransactionId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateTransferTest {
  private static final byte[] KEY = {1};

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<String> importCalls = new ArrayList<>();
  private final MemoryEngine engine = new MemoryEngine();
  private final ShardState state =
      new ShardState(
          engine,
          new RowCache(0),
          new MemoryBudget(1 << 30).openAccount(),
          new EntryDecoder(Long.MAX_VALUE, (_, _) -> {}));

  @Test
  void anEvictionOfTheOldStateDoesNotReachTheInstalledOne() {
    var writeSet = new Command.WriteSet(List.of(new Write(KEY, KEY)), List.of());
    byte[] payload = new Command.Commit(new TransactionId(1, 1), writeSet, new byte[0]).encode();
    state.apply(new LogEntry(1, 1, 10, payload));
    VersionStore oldVersions = state.getVersions();
    Eviction eviction = state.startEviction(10);
    AtomicBoolean installed = new AtomicBoolean();

    loadImage(engine, EntryId.NONE).orElseThrow().install(() -> installed.set(true));
    runTasks();
    oldVersions.finishEviction(eviction, eviction.tryWrite());
    runTasks();

    assertThat(installed).isTrue();
    assertThat(engine.get(KEY)).isNull();
  }

  private Optional<SnapshotStore.LoadedImage> loadImage(Engine target, EntryId last) {
    List<Optional<SnapshotStore.LoadedImage>> results = new ArrayList<>();
    new StateTransfer(createScope(), target, state, 1, () -> {})
        .loadImage(List.of(), last, results::add);
    runTasks();
    return results.getFirst();
  }

  /** Returns an engine whose imports throw {@code error} from the method {@code failingName}. */
  private Engine createFailingEngine(String failingName, RuntimeException error) {
    Engine.Import failing =
        createProxy(
            Engine.Import.class,
            (_, method, _) -> {
              importCalls.add(method.getName());
              if (method.getName().equals(failingName)) {
                throw error;
              }
              return engine;
            });
    return createProxy(Engine.class, (_, _, _) -> failing);
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static UncheckedIOException createIoError(String message) {
    return new UncheckedIOException(new IOException(message));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importThatIsCorruptedOrFillsTheDiskIsAbortedAndKeepsTheReplica(boolean isCorrupted) {
    RuntimeException error =
        isCorrupted
            ? new EngineCorruptedException("Input/output error", null)
            : createIoError("No space left on device");

    assertThat(loadImage(createFailingEngine("loadFiles", error), EntryId.NONE)).isEmpty();
    assertThat(importCalls).containsExactly("loadFiles", "abort");
  }

  @Test
  void importThatEndsAtAnotherEntryThanTheApprovedOneIsAborted() {
    Engine target = createFailingEngine("persist", new IllegalStateException());

    assertThat(loadImage(target, new EntryId(1, 1, 10))).isEmpty();
    assertThat(importCalls).containsExactly("loadFiles", "abort");
  }

  @Test
  void installationIsRetriedOnlyOnAFullDisk() {
    SnapshotStore.LoadedImage image =
        loadImage(
                createFailingEngine("persist", createIoError("Too many open files")), EntryId.NONE)
            .orElseThrow();
    assertThatThrownBy(() -> image.install(Assertions::fail))
        .hasRootCauseMessage("Too many open files");

    loadImage(
            createFailingEngine("persist", createIoError("No space left on device")), EntryId.NONE)
        .orElseThrow()
        .install(Assertions::fail);
    runTasks();
    assertThat(tasks).isNotEmpty();
  }

  private void runTasks() {
    for (int taskCount = 0; taskCount < 10 && !tasks.isEmpty(); taskCount++) {
      tasks.remove().run();
    }
  }

  /** Runs tasks and timers in the order of their submission, and blocking work at once. */
  private ReplicaScope createScope() {
    EventLoop loop = new QueueLoop();
    return new ReplicaScope(loop, NodeBudgets.create(0, 1, loop, new Counters()), Assertions::fail);
  }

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
