package io.cellgate.node.read;

import io.cellgate.core.error.ClusterError;
import io.cellgate.core.error.DatabaseException;
import io.cellgate.core.shard.Cursor;
import io.cellgate.core.shard.KeyRange;
import io.cellgate.core.shard.KeyValueReader;
import io.cellgate.core.shard.PriorState;
import io.cellgate.core.shard.ShardView;
import io.cellgate.node.service.ProgramRunner;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A view at a cut, which refuses locks and writes. */
record ReadOnlyView(KeyValueReader reader) implements ShardView {
  @Override
  public byte @Nullable [] get(byte[] key) {
    return reader.get(key);
  }

  @Override
  public Cursor scan(KeyRange range, boolean descending) {
    return reader.scan(range, descending);
  }

  @Override
  public @Nullable PriorState findPriorState(byte[] key) {
    return reader.findPriorState(key);
  }

  @Override
  public void requireValue(byte[] key, byte[] expectedValue) {
    if (!Arrays.equals(get(key), expectedValue)) {
      throw ProgramRunner.createGuardError();
    }
  }

  @Override
  public byte @Nullable [] getForUpdate(byte[] key) {
    throw createError();
  }

  @Override
  public void put(byte[] key, byte[] value) {
    throw createError();
  }

  @Override
  public void delete(byte[] key) {
    throw createError();
  }

  @Override
  public void discardRange(KeyRange range) {
    throw createError();
  }

  private static DatabaseException createError() {
    return ClusterError.READ_ONLY_TRANSACTION.toException(
        "Cannot execute statement in a READ ONLY transaction");
  }
}
