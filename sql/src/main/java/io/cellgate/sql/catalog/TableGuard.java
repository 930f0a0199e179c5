package io.cellgate.sql.catalog;

import io.cellgate.core.codec.ByteReader;
import io.cellgate.core.codec.ByteWriter;
import io.cellgate.core.shard.ShardView;

/** The version of a table that a program was planned for. */
public final class TableGuard {
  private final long tableId;
  private final long version;
  private final byte[] key;
  private final byte[] value;

  public TableGuard(long tableId, long version) {
    this.tableId = tableId;
    this.version = version;
    this.key = CatalogKeys.getVersionKey(tableId);
    this.value = CatalogKeys.encodeNumber(version);
  }

  /** Fails with SCHEMA_CHANGED unless the table has this version in {@code view}. */
  public void require(ShardView view) {
    view.requireValue(key, value);
  }

  public boolean isSameVersion(TableGuard other) {
    return tableId == other.tableId && version == other.version;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(tableId).writeVarLong(version);
  }

  public static TableGuard readFrom(ByteReader reader) {
    return new TableGuard(reader.readVarLong(), reader.readVarLong());
  }
}
