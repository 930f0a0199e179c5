package io.cellgate.storage;

import io.cellgate.core.file.FileSource;
import io.cellgate.core.shard.KeyRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A state of an {@link Engine} that has its own files, and so survives a restart once it is
 * complete. It shares unchanged files with the engine. Every method can block.
 */
public interface Checkpoint extends Engine.Snapshot {
  void addWrites(List<Write> writes);

  /** Durably stores the writes and {@code description}. No key changes afterwards. */
  void complete(byte[] description);

  /** Atomically and durably replaces the description of a complete checkpoint. */
  void replaceDescription(byte[] description);

  byte[] getDescription();

  /** Returns the key that the owner writes last, to detect the loss of earlier writes. */
  static byte[] getEndMarkerKey() {
    return new byte[] {(byte) 0xFF, 'C'};
  }

  /** Returns the value of {@link #getEndMarkerKey} in a complete checkpoint, without blocking. */
  default byte @Nullable [] getEndMarker() {
    return get(getEndMarkerKey());
  }

  /**
   * Returns the files of this state, for another engine. They lack the added writes until {@link
   * #complete}. A read of them may overlap {@link #close}, and may then fail.
   */
  FileSource getFiles();

  /**
   * Returns whether a restart found table files that are not part of this state, as a damaged
   * MANIFEST or an interrupted compaction leaves them.
   */
  default boolean hasUnlistedTables() {
    return false;
  }

  /** Returns the size of the files that the engine itself no longer uses. */
  long getRetainedBytes();

  /** Returns an estimate of the bytes that {@code range} occupies on disk. */
  long estimateBytes(KeyRange range);

  /** Deletes the checkpoint in the background. Only {@link #getRetainedBytes} may overlap this. */
  @Override
  void close();
}
