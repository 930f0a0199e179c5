package io.cellgate.replication;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state machine's side of catch-up by snapshot. Callbacks run on the event loop. */
public interface SnapshotStore {
  /**
   * Returns the payload of the last {@link ShardConfiguration} entry that the stored state
   * reflects, or null. It is part of every image, and is asked for at a start and after an
   * installation.
   */
  byte @Nullable [] readStoredConfiguration();

  /** Opens a consistent image of the state at or after the last compacted entry. */
  Source openSource();

  /** Starts receiving an image. At most one sink is open. */
  Sink openSink();

  /** An image that is being sent. One read is outstanding at a time. */
  interface Source {
    /** Returns the last entry that the image reflects. */
    EntryId getLastEntry();

    /** Passes the next chunk to {@code callback}; an empty chunk marks the end. */
    void readChunk(Consumer<byte[]> callback);

    /** Sets whether the node's rate limit applies to the next reads. At first it does. */
    default void setThrottled(boolean throttled) {}

    void close();
  }

  /** An image that is being received. One operation is outstanding at a time. */
  interface Sink {
    /**
     * Runs {@code onReady} once the node has room for this transfer, unless it is aborted first.
     */
    default void waitUntilReady(Runnable onReady) {
      onReady.run();
    }

    /** Passes false to {@code onResult} if the disk is full. The caller must then abort. */
    void writeChunk(byte[] chunk, Consumer<Boolean> onResult);

    /** Writes the buffered chunks after the last one. The result is as for {@link #writeChunk}. */
    default void flushChunks(Consumer<Boolean> onResult) {
      onResult.accept(true);
    }

    /**
     * Replaces the state with the image, atomically and durably. The state machine pulls no entry
     * from this call until {@code onInstalled} has returned, then resumes after the image.
     */
    void install(Runnable onInstalled);

    /** Discards a partly received image. */
    void abort();
  }
}
