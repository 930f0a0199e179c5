package io.cellgate.sql.program;

import io.cellgate.sql.catalog.IdCounter;
import io.cellgate.sql.schema.ShardHash;
import io.cellgate.sql.schema.TableDefinition;
import io.cellgate.sql.type.Row;

/** The shards that a {@link TableWriter} can reach: one on a node, and all in a router. */
public interface ShardSet {
  boolean hasAllShards();

  EntryStore getStore(long shardHash);

  /** Makes each shard of the write apply {@link IdCounter#requireCheckedRange}. */
  void requireCheckedRange(long idCheckPosition);

  default EntryStore getRowStore(TableDefinition table, Row row) {
    return getStore(ShardHash.computeHash(table, row));
  }
}
