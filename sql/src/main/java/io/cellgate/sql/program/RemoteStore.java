package io.cellgate.sql.program;

import java.util.NavigableMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One shard as the router reaches it, with the reads that foreign keys need. */
public interface RemoteStore extends EntryStore {
  /** Makes the write fail unless the shard has this version of {@code table}. */
  void requireVersion(GuardedTable table);

  /**
   * Takes a shared lock on {@code key}, and returns null if it is absent. The value can be empty
   * unless {@code needsValue}, or if the write will be computed again.
   */
  byte @Nullable [] lockParentEntry(byte[] key, boolean needsValue);

  /**
   * Returns whether {@code key} is already locked exclusively. If not, it will be when the write is
   * computed again.
   */
  boolean ensureExclusiveLock(byte[] key);

  /**
   * Returns the current entries that {@code read} selects, by key. It can omit some if the write
   * will be computed again.
   *
   * @param isOrphaned true for the key of a stored entry that belongs to no row
   */
  NavigableMap<byte[], byte[]> readRange(EntryProgram.RangeRead read, Predicate<byte[]> isOrphaned);
}
