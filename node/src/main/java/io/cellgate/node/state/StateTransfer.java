package io.cellgate.node.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.error.DiskErrors;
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

  /** A transfer that does not fit fills the disk, which stops the log of all replicas. */
  private static final long FULL_DISK_RETRY_NANOS = MINUTES.toNanos(10);

  private static final double FREE_SPACE_MARGIN = 1.1;
  private static final int CHUNK_BYTES = 256 << 10;
  private static final byte[] END_OF_KEYS = {(byte) 0xFF, (byte) 0xFF};

  private final ReplicaScope loop;
  private final Engine engine;
  private final ShardState state;
  private final Runnable onReplaced;
  private boolean installing;

  /** Until {@link #retryNanoTime}, a transfer starts only with more space than the last one had. */
  private long requiredFreeBytes;

  private long retryNanoTime;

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

  /** An error of the import says nothing about the state that the replica has. */
  private static boolean tryWrite(Runnable write) {
    try {
      write.run();
      return true;
    } catch (UncheckedIOException | EngineCorruptedException e) {
      LOGGER.warn("Cannot write the state that the primary sent", e);
      return false;
    }
  }

  /** Returns false on a full disk. After any other error, RocksDB would fail every retry. */
  private static boolean tryPersist(Engine.Import replacement) {
    try {
      replacement.persist();
      return true;
    } catch (UncheckedIOException e) {
      if (!DiskErrors.isDiskFull(e)) {
        throw e;
      }
      LOGGER.warn("Cannot persist the state that the primary sent", e);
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
    private boolean throttled = true;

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
      if (throttled && !rate.hasCapacity(loop.nanoTime())) {
        loop.schedule(THROTTLE_DELAY_NANOS, () -> readChunk(callback));
        return;
      }
      runStep(
          this::scanChunk,
          chunk -> {
            rate.consume(throttled ? chunk.length : 0);
            callback.accept(chunk);
          });
    }

    @Override
    public void setThrottled(boolean newThrottled) {
      throttled = newThrottled;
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
    private long writtenBytes;

    /** Both are written by the first step, and read on the event loop only after it has ended. */
    private long initialFreeBytes;

    private boolean lackedSpace;

    ImageSink(Engine.Import replacement) {
      this.replacement = replacement;
    }

    @Override
    public void waitUntilReady(Runnable onReady) {
      permit = loop.acquirePermit(loop.getBudgets().stateImports(), _ -> onReady.run());
    }

    @Override
    public void writeChunk(byte[] chunk, Consumer<Boolean> onResult) {
      boolean isFirst = writtenBytes == 0;
      long requiredBytes = loop.nanoTime() - retryNanoTime < 0 ? requiredFreeBytes : 0;
      writtenBytes += chunk.length;
      runStep(
          () -> {
            if (isFirst && chunk.length > 0) {
              initialFreeBytes = findFreeBytes();
              lackedSpace = initialFreeBytes < requiredBytes;
            }
            return !lackedSpace && tryWrite(() -> replacement.add(StateChunk.decodeWrites(chunk)));
          },
          written -> finishWrite(written, onResult));
    }

    @Override
    public void flushChunks(Consumer<Boolean> onResult) {
      runStep(() -> tryWrite(replacement::flush), written -> finishWrite(written, onResult));
    }

    private void finishWrite(boolean written, Consumer<Boolean> onResult) {
      if (!written && !lackedSpace) {
        // The lower bound applies to a disk that was already full.
        requiredFreeBytes =
            Math.max(
                (long) (Math.min(initialFreeBytes, writtenBytes) * FREE_SPACE_MARGIN),
                Math.min(writtenBytes, CHUNK_BYTES));
        retryNanoTime = loop.nanoTime() + FULL_DISK_RETRY_NANOS;
      }
      onResult.accept(written);
    }

    private long findFreeBytes() {
      try {
        return engine.getFreeDiskBytes();
      } catch (UncheckedIOException _) {
        // The write reports what is wrong with the disk.
        return Long.MAX_VALUE;
      }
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
          () -> tryPersist(replacement),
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
