package io.cellgate.node.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.DiskErrors;
import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileSink;
import io.cellgate.core.file.FileSource;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.node.service.ReplicaScope;
import io.cellgate.replication.EntryId;
import io.cellgate.replication.SnapshotStore;
import io.cellgate.replication.copy.FileExport;
import io.cellgate.storage.Checkpoint;
import io.cellgate.storage.Engine;
import io.cellgate.storage.EngineCorruptedException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Provides the engine's files to a replica that is too far behind, and installs such files. */
public final class StateTransfer implements SnapshotStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateTransfer.class);
  private static final long INSTALL_RETRY_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long EVICTION_POLL_NANOS = MILLISECONDS.toNanos(10);

  private final ReplicaScope loop;
  private final Engine engine;
  private final ShardState state;
  private final long bufferBytes;
  private final Runnable onReplaced;
  private boolean installing;

  public StateTransfer(
      ReplicaScope loop, Engine engine, ShardState state, long bufferBytes, Runnable onReplaced) {
    this.loop = loop;
    this.engine = engine;
    this.state = state;
    this.bufferBytes = bufferBytes;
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
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public long getBufferBytes() {
    return bufferBytes;
  }

  @Override
  public void openImage(Consumer<Optional<FileExport>> callback) {
    loop.executeBlocking(this::tryCreateImage, callback);
  }

  /** The checkpoint is never completed, so a restart deletes it. */
  private Optional<FileExport> tryCreateImage() {
    Checkpoint checkpoint = null;
    try {
      checkpoint = engine.createCheckpoint();
      ByteWriter description = new ByteWriter();
      ShardState.readStoredEntry(checkpoint).writeTo(description);
      FileSource source = checkpoint.getFiles();
      return Optional.of(
          new FileExport(
              description.toByteArray(), source.listFiles(), source, new ImageOwner(checkpoint)));
    } catch (UncheckedIOException | EngineCorruptedException e) {
      // The error may concern only the checkpoint's directory, so it does not stop the replica.
      LOGGER.warn("Cannot create a checkpoint for another replica: {}", e.getMessage());
      if (checkpoint != null) {
        checkpoint.close();
      }
      return Optional.empty();
    }
  }

  @Override
  public FileSink getImageSink() {
    return engine.getImportSink();
  }

  @Override
  public void loadImage(
      List<FileInfo> files, EntryId last, Consumer<Optional<LoadedImage>> callback) {
    Engine.Import replacement = engine.startImport();
    loop.executeBlocking(() -> tryLoadImage(replacement, files, last), callback);
  }

  /** An error of the import says nothing about the state that the replica has. */
  private Optional<LoadedImage> tryLoadImage(
      Engine.Import replacement, List<FileInfo> files, EntryId last) {
    try {
      EntryId stored =
          ShardState.readStoredEntry(replacement.loadFiles(files, MetadataKey.LOCAL_KEYS));
      if (stored.equals(last)) {
        return Optional.of(new Installation(replacement));
      }
      LOGGER.warn("The received state ends at {} instead of {}", stored, last);
    } catch (UncheckedIOException | EngineCorruptedException e) {
      LOGGER.warn("Cannot open the received state", e);
    }
    replacement.abort();
    return Optional.empty();
  }

  /** Ends a copy once the files that compactions have replaced exceed the disk's free space. */
  private final class ImageOwner implements FileExport.Owner {
    private final Checkpoint checkpoint;
    private boolean measuring;
    private boolean exceedsFreeSpace;

    ImageOwner(Checkpoint checkpoint) {
      this.checkpoint = checkpoint;
    }

    @Override
    public boolean canKeepFiles() {
      if (!measuring) {
        measuring = true;
        loop.executeBlocking(
            this::isAboveFreeSpace,
            result -> {
              measuring = false;
              exceedsFreeSpace = result;
            });
      }
      return !exceedsFreeSpace;
    }

    private boolean isAboveFreeSpace() {
      try {
        return checkpoint.getRetainedBytes() > engine.getFreeDiskBytes();
      } catch (UncheckedIOException _) {
        // The next read reports what is wrong with the disk.
        return false;
      }
    }

    @Override
    public void onCorrupted(UncheckedIOException error) {
      loop.reportCorruption(
          new EngineCorruptedException(String.valueOf(error.getMessage()), error.getCause()));
    }

    @Override
    public void releaseFiles() {
      checkpoint.close();
    }
  }

  private final class Installation implements LoadedImage {
    private final Engine.Import replacement;

    Installation(Engine.Import replacement) {
      this.replacement = replacement;
    }

    @Override
    public void install(Runnable onInstalled) {
      installing = true;
      if (state.getVersions().isEvicting()) {
        // That write belongs to the old state, and must not reach the new one.
        loop.schedule(EVICTION_POLL_NANOS, () -> install(onInstalled));
        return;
      }
      loop.executeBlocking(
          this::tryPersist,
          persisted -> {
            if (!persisted) {
              // The switch may already be durable, so the only safe way on is to complete it.
              loop.schedule(INSTALL_RETRY_DELAY_NANOS, () -> install(onInstalled));
              return;
            }
            replacement.activate();
            state.load();
            onInstalled.run();
            installing = false;
            onReplaced.run();
          });
    }

    /** Returns false on a full disk. After any other error, RocksDB would fail every retry. */
    private boolean tryPersist() {
      try {
        replacement.persist();
        return true;
      } catch (UncheckedIOException e) {
        if (!DiskErrors.isDiskFull(e)) {
          throw e;
        }
        LOGGER.warn("Cannot persist the received state", e);
        return false;
      }
    }

    @Override
    public void abort() {
      replacement.abort();
    }
  }
}
