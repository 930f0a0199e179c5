package io.cellgate.core.shard;

import io.cellgate.core.error.ClusterError;
import org.jspecify.annotations.Nullable;

/**
 * One shard as a {@link ShardProgram} sees it: the snapshot, plus the transaction's own writes.
 *
 * <p>Any method can throw an unchecked exception that suspends the program, for example on a held
 * lock or an in-doubt row. The node then discards the program's output and writes, and later runs
 * it again from the start. A program must let such exceptions pass and close its cursors.
 *
 * <p>At SERIALIZABLE, {@link #get} and {@link #scan} are locking reads in shared mode.
 *
 * <p>The first byte of a key is from 0x00 to 0xFE; 0xFF is the node's own. An open cursor does not
 * see writes made after it was opened. At a cut, the locking and writing methods throw {@link
 * io.cellgate.core.error.ClusterError#READ_ONLY_TRANSACTION}.
 */
public interface ShardView extends KeyValueReader {
  /**
   * Throws {@link io.cellgate.core.error.ClusterError#SCHEMA_CHANGED} unless {@code key} holds
   * {@code expectedValue}. If the transaction writes or locks, it commits only while that is still
   * true on each shard where it does, without locking the key. Programs guard the version of each
   * table that they were planned for.
   */
  void requireValue(byte[] key, byte[] expectedValue);

  /**
   * Locks {@code key} for a write, present or not, at every level, and returns its newest value.
   * The snapshot moves forward if that is newer. Prefer this to {@link #get} followed by a write: a
   * hot row then queues writers instead of failing them.
   */
  byte @Nullable [] getForUpdate(byte[] key);

  /**
   * Returns the value that single-shard transactions last committed to {@code key}, whatever the
   * snapshot is. It takes no lock, and a later change does not affect this transaction.
   */
  default byte @Nullable [] getLatest(byte[] key) {
    return get(key);
  }

  /** Returns a number that rises whenever a forced recovery may have lost this shard's writes. */
  default long getRecoveryEpoch() {
    return 0;
  }

  /** Returns the present position of the primary's clock. */
  default long getClockPosition() {
    return 0;
  }

  /**
   * Returns the position at which the primary's process started. A restore from a backup may have
   * undone any write before it.
   */
  default long getProcessStartPosition() {
    return 0;
  }

  /** Returns the reader for locking SELECTs, UPDATE and DELETE. */
  default LockingReader getLockingReader() {
    throw ClusterError.READ_ONLY_TRANSACTION.toException(
        "Cannot execute statement in a READ ONLY transaction");
  }

  /**
   * Makes the log entry of this transaction carry the previous value of each key that starts with
   * {@code keyPrefix} and that this run of the program writes. Needs cluster version 9.
   */
  default void keepBeforeImages(byte[] keyPrefix) {}

  /** Locks and writes {@code key}. The node keeps both arrays. */
  void put(byte[] key, byte[] value);

  /** Locks and deletes {@code key}. */
  void delete(byte[] key);

  /**
   * Frees {@code range} some seconds after the commit. The same transaction must invalidate a guard
   * so that no later program reads or writes the range again.
   */
  void discardRange(KeyRange range);

  /**
   * Makes this transaction, which must have one shard and no other write, add the entries of a
   * table file in {@code range}. They have no versions, so nobody may read that range, at any cut,
   * before a later {@link #awaitIngestion} has committed. Needs cluster version 9. See
   * journal/ingestion.md.
   */
  default void ingestFile(KeyRange range, byte[] file) {
    throw ClusterError.READ_ONLY_TRANSACTION.toException(
        "Cannot execute statement in a READ ONLY transaction");
  }

  /**
   * Like {@link #ingestFile}, without entries. Each replica applies it once it has ingested all
   * earlier files and has freed the discarded parts of {@code range}, which can then be used again.
   */
  default void awaitIngestion(KeyRange range) {
    ingestFile(range, new byte[0]);
  }

  default TableFileOptions getTableFileOptions() {
    return new TableFileOptions(0, false);
  }
}
