package io.cellgate.replication;

import io.cellgate.core.file.FileInfo;
import io.cellgate.core.file.FileSink;
import io.cellgate.core.runtime.EventLoop;
import io.cellgate.replication.copy.FileExport;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine's side of catch-up by snapshot. An image is the set of files of a consistent
 * state. Callbacks run on the event loop.
 */
public interface SnapshotStore {
  /**
   * Returns the payload of the last {@link ShardConfiguration} entry that the stored state
   * reflects, or null. It is part of every image, and is asked for at a start and after an
   * installation.
   */
  byte @Nullable [] readStoredConfiguration();

  /** Returns the loop whose blocking tasks may use the state machine's files. */
  EventLoop getLoop();

  /** Returns the bytes that all copies to this node may have in flight and in memory. */
  long getBufferBytes();

  /**
   * Passes a new image to {@code callback}, or nothing after an I/O error. Its description is the
   * {@link EntryId} of the last entry that it reflects.
   */
  void openImage(Consumer<Optional<FileExport>> callback);

  /** Returns where the files of an image are received. They survive a restart. */
  FileSink getImageSink();

  /**
   * Opens the complete {@code files} of {@link #getImageSink}. Passes nothing to {@code callback}
   * if that fails, or if their state does not end at {@code last}.
   */
  void loadImage(List<FileInfo> files, EntryId last, Consumer<Optional<LoadedImage>> callback);

  /** A received image. Exactly one of its methods must be called. */
  interface LoadedImage {
    /**
     * Replaces the state with the image, atomically and durably. The state machine pulls no entry
     * from this call until {@code onInstalled} has returned, then resumes after the image.
     */
    void install(Runnable onInstalled);

    void abort();
  }
}
