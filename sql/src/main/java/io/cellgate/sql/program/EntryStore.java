package io.cellgate.sql.program;

import org.jspecify.annotations.Nullable;

/** The keys of one shard, as a {@link TableWriter} locks and changes them. */
public interface EntryStore {
  /** Locks {@code key} and returns its value. An absent key is always locked exclusively. */
  byte @Nullable [] lockKey(byte[] key, boolean isExclusive);

  /** Locks a row that an index entry names. Returns null if the write will be computed again. */
  byte @Nullable [] lockIndexedRow(byte[] primaryKey, boolean isExclusive);

  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /** Makes the write fail unless the generated {@code id} is above the shard's fence. */
  void requireUnfencedId(long id);
}
