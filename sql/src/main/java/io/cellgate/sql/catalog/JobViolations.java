package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.LockMode;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.schema.Keys;
import org.jspecify.annotations.Nullable;

/**
 * How a write fails a {@link SchemaJob} instead of failing itself, if it duplicates a key of the
 * job's unique index or does not fit the pending definition. It stores the error under one key per
 * shard and index or job, in its own transaction. The transaction that completes the job locks that
 * key, so it either sees the error, or commits first and thereby fails the writer's table guard.
 */
public final class JobViolations {
  /** No index entry continues with this byte, and the key is discarded with the index. */
  private static final int KEY_SUFFIX = 0xFF;

  private static final Locking EXCLUSIVE_NOWAIT =
      new Locking(LockMode.EXCLUSIVE, Locking.WaitPolicy.NOWAIT);

  private JobViolations() {}

  /** Returns the value to store under {@link #getKey}. */
  public static byte[] encodeError(DatabaseException error) {
    ByteWriter value = CatalogKeys.startValue();
    error.writeTo(value);
    return value.toByteArray();
  }

  /**
   * Locks {@code key}, which came from {@link #getKey}, and throws the error that it holds. The
   * caller holds the lock that serializes all DDL, so it gets error 1205 instead of waiting.
   */
  static void requireNone(ShardView view, byte[] key) {
    // Overlapping writers of duplicates can hold the lock for ever.
    requireAbsent(view.get(key));
    try {
      requireAbsent(view.getLockingReader().get(key, EXCLUSIVE_NOWAIT));
    } catch (DatabaseException error) {
      throw error.hasCode(ClusterError.LOCK_NOWAIT)
          ? ClusterError.LOCK_WAIT_TIMEOUT.toException(
              "Lock wait timeout exceeded: an open transaction has written a row that the"
                  + " new definition refuses")
          : error;
    }
    requireAbsent(view.getForUpdate(key));
  }

  private static void requireAbsent(byte @Nullable [] violation) {
    if (violation != null) {
      throw DatabaseException.readFrom(CatalogKeys.openValue(violation));
    }
  }

  public static byte[] getKey(long tableId, int indexOrJobId) {
    return new ByteWriter()
        .writeRaw(Keys.getIndexPrefix(tableId, indexOrJobId))
        .writeByte(KEY_SUFFIX)
        .toByteArray();
  }
}
