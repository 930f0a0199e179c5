package io.cellgate.sql.program;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.shard.Locking;
import io.cellgate.core.shard.LockingReader;
import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.catalog.IdCounter;
import io.cellgate.sql.catalog.StatementIds;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shard on which a program runs, for a write that involves no other. */
final class LocalShard implements ShardSet, EntryStore {
  private final TableDefinition table;
  private final ShardView view;

  /** The shard's fence, or -1 until a row needs it. */
  private long fence = -1;

  LocalShard(TableDefinition table, ShardView view) {
    this.table = table;
    this.view = view;
  }

  @Override
  public boolean hasAllShards() {
    return false;
  }

  @Override
  public ForeignKeyGraph getForeignKeys() {
    return ForeignKeyGraph.EMPTY;
  }

  @Override
  public List<RemoteStore> getAllStores() {
    throw new IllegalStateException("a referential action was planned for one shard");
  }

  @Override
  public RemoteStore getStore(long shardHash) {
    throw new IllegalStateException("a write to a global index was planned for one shard");
  }

  @Override
  public void requireCheckedRange(long idCheckPosition) {
    IdCounter.requireCheckedRange(view, idCheckPosition);
  }

  @Override
  public EntryStore getRowStore(TableDefinition rowTable, Row row) {
    return this;
  }

  @Override
  public byte @Nullable [] lockKey(byte[] key, boolean isExclusive) {
    if (!isExclusive && view.getLatest(key) != null) {
      LockingReader reader = view.getLockingReader();
      byte[] value = reader.get(key, Locking.SHARED);
      if (value != null && reader.lockRow(key, Locking.SHARED)) {
        return value;
      }
    }
    return view.getForUpdate(key);
  }

  @Override
  public byte[] lockIndexedRow(byte[] primaryKey, boolean isExclusive) {
    return requireNonNull(lockKey(primaryKey, isExclusive));
  }

  @Override
  public void put(byte[] key, byte[] value) {
    view.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    view.delete(key);
  }

  @Override
  public void requireUnfencedId(long id) {
    if (fence < 0) {
      fence = IdCounter.readFence(view, table.id());
    }
    if (id <= fence) {
      throw StatementIds.createRefusal(id);
    }
  }
}
