package io.cellgate.sql.program;

import static java.util.Objects.requireNonNull;

import io.cellgate.core.shard.ShardView;
import io.cellgate.sql.catalog.ForeignKeyGraph;
import io.cellgate.sql.catalog.IdCounter;
import io.cellgate.sql.catalog.StatementIds;
import io.cellgate.sql.schema.ForeignKeyLink;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The shard on which a program runs, for a write that involves no other. */
final class LocalShard implements ShardSet, EntryStore {
  /** A router sizes a request by its own bytes, and small keys can name large rows. */
  private static final int MAX_READ_BYTES = 4 << 20;

  private final TableDefinition table;
  private final ShardView view;

  /** The shard's fence, or -1 until a row needs it. */
  private long fence = -1;

  private long readBytes;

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
    byte[] value = !isExclusive && view.getLatest(key) != null ? lockExistingKey(key) : null;
    return value != null ? value : countValue(view.getForUpdate(key));
  }

  /** Takes a shared lock on {@code key} if it exists, and returns its value. */
  byte @Nullable [] lockExistingKey(byte[] key) {
    return countValue(ForeignKeyLink.lockExistingEntry(view, key));
  }

  @Override
  public boolean isPageFull() {
    return readBytes >= MAX_READ_BYTES;
  }

  private byte @Nullable [] countValue(byte @Nullable [] value) {
    readBytes += value == null ? 0 : value.length;
    return value;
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
