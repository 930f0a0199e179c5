package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.LockMode;
import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.SqlError;
import io.cellgate.sql.schema.IndexDefinition;
import io.cellgate.sql.schema.Keys;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import org.jspecify.annotations.Nullable;

/**
 * How a write that creates a duplicate fails the build of a unique index, instead of failing
 * itself. It stores the error under one key per shard and index, in its own transaction. The
 * transaction that completes the build locks that key, so it either sees the error, or commits
 * first and thereby fails the writer's table guard.
 */
public final class UniqueViolations {
  /** No index entry continues with this byte, and the key is discarded with the index. */
  private static final int KEY_SUFFIX = 0xFF;

  private static final Locking EXCLUSIVE_NOWAIT =
      new Locking(LockMode.EXCLUSIVE, Locking.WaitPolicy.NOWAIT);

  private UniqueViolations() {}

  /** Returns the value to store under {@link #getKey}. */
  public static byte[] encodeViolation(TableDefinition table, IndexDefinition index, Row row) {
    return CatalogKeys.startValue()
        .writeString(DuplicateKeyError.create(table, index, row).getMessage())
        .toByteArray();
  }

  /**
   * Locks {@code key}, which came from {@link #getKey}, and throws error 1062 if it is present. The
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
              "Lock wait timeout exceeded: an open transaction has written a duplicate of the new"
                  + " unique key")
          : error;
    }
    requireAbsent(view.getForUpdate(key));
  }

  private static void requireAbsent(byte @Nullable [] violation) {
    if (violation != null) {
      throw SqlError.DUPLICATE_KEY.toException(CatalogKeys.openValue(violation).readString());
    }
  }

  public static byte[] getKey(TableDefinition table, IndexDefinition index) {
    return new ByteWriter()
        .writeRaw(Keys.getIndexPrefix(table.id(), index.id()))
        .writeByte(KEY_SUFFIX)
        .toByteArray();
  }
}
