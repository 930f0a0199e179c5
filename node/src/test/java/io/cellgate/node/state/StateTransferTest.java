package io.cellgate.node.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.runtime.Counters;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.topology.ReplicaSpec;
import io.cellgate.node.service.MemoryBudget;
import io.cellgate.node.service.NodeBudgets;
import io.cellgate.node.service.ReplicaScope;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.LogEntry;
import io.cellgate.replication.SnapshotStore;
import io.cellgate.replication.consensus.PeerTable;
import io.cellgate.replication.peer.SnapshotReceiver;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.storage.Eviction;
import io.cellgate.storage.MemoryEngine;
import io.cellgate.storage.RowCache;
import io.cellgate.storage.StateChunk;
import io.cellgate.storage.VersionStore;
import io.cellgate.storage.Write;
import io.cellgate.transport.Connection;
import io.cellgate.transport.protocol.TransactionId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateTransferTest {
  private static final byte[] KEY = {1};

  private final Queue<Runnable> tasks = new ArrayDeque<>();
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

  /** Returns a sink on an engine whose imports fail every operation with {@code error}. */
  private SnapshotStore.Sink openFailingSink(RuntimeException error) {
    Engine.Import failing =
        createProxy(
            Engine.Import.class,
            (_, _, _) -> {
              throw error;
            });
    ReplicaScope scope = createScope();
    return new StateTransfer(
            scope, createProxy(Engine.class, (_, _, _) -> failing), state, () -> {})
        .openSink();
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  @Test
  void corruptedImportFailsTheTransferAndKeepsTheReplica() {
    List<Boolean> results = new ArrayList<>();
    openFailingSink(new EngineCorruptedException("Input/output error", null))
        .writeChunk(new byte[0], results::add);
    runTasks();
    assertThat(results).containsExactly(false);
  }

  @Test
  void installationIsRetriedOnlyOnAFullDisk() {
    openFailingSink(new UncheckedIOException(new IOException("No space left on device")))
        .install(Assertions::fail);
    runTasks();
    assertThat(tasks).isNotEmpty();

    SnapshotStore.Sink sink =
        openFailingSink(new UncheckedIOException(new IOException("Too many open files")));
    assertThatThrownBy(() -> sink.install(Assertions::fail))
        .hasRootCauseMessage("Too many open files");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500})
  void transferThatFilledTheDiskIsRepeatedOnlyWithMoreFreeSpace(int initialFreeBytes) {
    byte[] chunk = createChunk();
    AtomicLong freeBytes = new AtomicLong(initialFreeBytes);
    AtomicInteger writeCount = new AtomicInteger();
    Engine.Import files =
        createProxy(
            Engine.Import.class,
            (_, _, _) -> {
              writeCount.incrementAndGet();
              if (freeBytes.get() < chunk.length) {
                throw new UncheckedIOException(new IOException("No space left on device"));
              }
              return null;
            });
    Engine target =
        createProxy(
            Engine.class,
            (_, method, _) -> method.getName().equals("startImport") ? files : freeBytes.get());
    ReplicaScope scope = createScope();
    StateTransfer transfer = new StateTransfer(scope, target, state, () -> {});
    List<Boolean> results = new ArrayList<>();
    for (int attempt = 0; attempt < 4; attempt++) {
      if (attempt == 3) {
        freeBytes.set(chunk.length);
      }
      transfer.openSink().writeChunk(chunk, results::add);
      runTasks();
    }

    assertThat(results).containsExactly(false, false, false, true);
    assertThat(writeCount).hasValue(2);
  }

  @Test
  void transferWhoseLastFlushFailsIsAborted() {
    List<String> calls = new ArrayList<>();
    Engine.Import files =
        createProxy(
            Engine.Import.class,
            (_, method, _) -> {
              calls.add(method.getName());
              if (List.of("flush", "persist").contains(method.getName())) {
                throw new UncheckedIOException(new IOException("No space left on device"));
              }
              return null;
            });
    Engine target =
        createProxy(
            Engine.class, (_, method, _) -> method.getName().equals("startImport") ? files : 500L);
    ReplicaScope scope = createScope();
    StateTransfer transfer = new StateTransfer(scope, target, state, () -> {});
    PeerTable peers = new PeerTable();
    peers.register(new ReplicaSpec("primary", "a", 0, "primary"));
    SnapshotReceiver receiver =
        new SnapshotReceiver(peers, transfer, (_, _) -> true, _ -> calls.add("done"));
    Connection connection =
        createProxy(
            Connection.class,
            (_, method, _) -> method.getName().equals("getPeerId") ? "primary" : null);
    ByteWriter offer = new ByteWriter().writeVarLong(1);
    EntryId.NONE.writeTo(offer);
    List<ByteWriter> messages =
        List.of(
            offer,
            new ByteWriter().writeBytes(createChunk()),
            new ByteWriter().writeBytes(new byte[0]));
    for (int attempt = 0; attempt < 2; attempt++) {
      Connection.Handler handler = receiver.accept(connection);
      for (ByteWriter message : messages) {
        handler.onMessage(new ByteReader(message.toByteArray()));
        runTasks();
      }
    }

    // The second attempt has no more free space than the first, so it writes nothing.
    assertThat(calls).containsExactly("add", "flush", "abort", "abort");
    assertThat(transfer.isInstalling()).isFalse();
  }

  private byte[] createChunk() {
    assertThat(engine.tryWrite(List.of(new Write(KEY, new byte[1000])), List.of())).isTrue();
    try (Engine.Snapshot snapshot = engine.createSnapshot()) {
      return StateChunk.readChunk(snapshot, KeyRange.ALL_KEYS, 1).bytes();
    }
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
