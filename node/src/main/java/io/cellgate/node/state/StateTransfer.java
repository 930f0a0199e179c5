package io.cellgate.node.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.runtime.Cancellable;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.node.service.ReplicaScope;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.SnapshotStore;
import io.cellgate.replication.consensus.RateLimiter;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineCorruptedException;
import io.cellgate.storage.StateChunk;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the engine's whole state to a replica that is too far behind, and installs such a state.
 */
public final class StateTransfer implements SnapshotStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateTransfer.class);
  private static final long INSTALL_RETRY_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long EVICTION_POLL_NANOS = MILLISECONDS.toNanos(10);
  private static final long THROTTLE_DELAY_NANOS = MILLISECONDS.toNanos(20);
  private static final int CHUNK_BYTES = 256 << 10;
  private static final byte[] END_OF_KEYS = {(byte) 0xFF, (byte) 0xFF};

  private final ReplicaScope loop;
  private final Engine engine;
  private final ShardState state;
  private final Runnable onReplaced;
  private boolean installing;

  public StateTransfer(ReplicaScope loop, Engine engine, ShardState state, Runnable onReplaced) {
    this.loop = loop;
    this.engine = engine;
    this.state = state;
    this.onReplaced = onReplaced;
  }

  /** Returns whether the state is about to be replaced, so that no entry may be applied. */
  public boolean isInstalling() {
    return installing;
  }

  @Override
  public byte @Nullable [] readStoredConfiguration() {
    return engine.get(MetadataKey.CONFIGURATION.getKey());
  }

  @Override
  public Source openSource() {
    return new ImageSource(engine.createSnapshot());
  }

  @Override
  public Sink openSink() {
    return new ImageSink(engine.startImport());
  }

  private static boolean tryWriteFiles(Runnable write) {
    try {
      write.run();
      return true;
    } catch (UncheckedIOException e) {
      LOGGER.warn("Cannot write the state that the primary sent", e);
      return false;
    }
  }

  /** Runs blocking steps one at a time, and defers cleanup until no step uses the resource. */
  private class Steps {
    private boolean running;
    private @Nullable Runnable cleanup;

    <T> void runStep(Callable<T> work, Consumer<T> callback) {
      running = true;
      loop.executeBlocking(
          work,
          result -> {
            running = false;
            if (cleanup == null) {
              callback.accept(result);
            } else {
              cleanup.run();
            }
          });
    }

    void cleanUp(Runnable action) {
      if (cleanup == null) {
        cleanup = action;
        if (!running) {
          action.run();
        }
      }
    }
  }

  private final class ImageSource extends Steps implements Source {
    private final Engine.Snapshot snapshot;
    private EntryId lastEntry = EntryId.NONE;
    private byte[] nextKey = {};

    ImageSource(Engine.Snapshot snapshot) {
      this.snapshot = snapshot;
      try {
        lastEntry = ShardState.readStoredEntry(snapshot);
      } catch (EngineCorruptedException e) {
        // The caller is the log, outside the scope. No chunk follows, since the replica stops.
        loop.reportCorruption(e);
      }
    }

    @Override
    public EntryId getLastEntry() {
      return lastEntry;
    }

    @Override
    public void readChunk(Consumer<byte[]> callback) {
      RateLimiter rate = loop.getBudgets().stateSendRate();
      if (!rate.hasCapacity(loop.nanoTime())) {
        loop.schedule(THROTTLE_DELAY_NANOS, () -> readChunk(callback));
        return;
      }
      runStep(
          this::scanChunk,
          chunk -> {
            rate.consume(chunk.length);
            callback.accept(chunk);
          });
    }

    private byte[] scanChunk() {
      StateChunk chunk =
          StateChunk.readChunk(snapshot, new KeyRange(nextKey, END_OF_KEYS), CHUNK_BYTES);
      nextKey = chunk.nextKey();
      return chunk.bytes();
    }

    @Override
    public void close() {
      cleanUp(snapshot::close);
    }
  }

  private final class ImageSink extends Steps implements Sink {
    private final Engine.Import replacement;
    private Cancellable permit = Cancellable.NONE;

    ImageSink(Engine.Import replacement) {
      this.replacement = replacement;
    }

    @Override
    public void waitUntilReady(Runnable onReady) {
      permit = loop.acquirePermit(loop.getBudgets().stateImports(), _ -> onReady.run());
    }

    @Override
    public void writeChunk(byte[] chunk, Consumer<Boolean> onResult) {
      runStep(() -> tryWriteFiles(() -> replacement.add(StateChunk.decodeWrites(chunk))), onResult);
    }

    @Override
    public void install(Runnable onInstalled) {
      installing = true;
      if (state.getVersions().isEvicting()) {
        // That write belongs to the old state, and must not reach the new one.
        loop.schedule(EVICTION_POLL_NANOS, () -> install(onInstalled));
        return;
      }
      runStep(
          () -> tryWriteFiles(replacement::persist),
          persisted -> {
            if (!persisted) {
              // The switch may already be durable, so the only safe way on is to complete it.
              loop.schedule(INSTALL_RETRY_DELAY_NANOS, () -> install(onInstalled));
              return;
            }
            permit.cancel();
            replacement.activate();
            state.load();
            onInstalled.run();
            installing = false;
            onReplaced.run();
          });
    }

    @Override
    public void abort() {
      permit.cancel();
      cleanUp(replacement::abort);
    }
  }
}
